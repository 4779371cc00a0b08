#include "tree/store_roots.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "tree/keys.h"
#include "tree/tree.h"

namespace coppice::tree {
namespace {

using Roots = std::set<std::string>;

// Writes, rewrites or deletes one record of any kind that bears on the roots.
void ChangeAtRandom(Tree& tree, std::mt19937_64& random) {
  const auto any = [&](const char* prefix, int count) {
    return fmt::format("{}{}", prefix, random() % count);
  };
  const ClusterId id = any("c", 40);
  Environment environment;
  Checkpoint& checkpoint = *environment.mutable_checkpoint();
  checkpoint.set_manifest(any("root", 200));
  if (random() % 2 == 0) checkpoint.set_tasks(any("root", 200));
  Node node;
  node.set_id(id);
  node.set_owner(any("h", 3));
  node.set_pruned(random() % 2 == 0);
  Standby standby;
  standby.set_host(any("h", 3));
  const std::pair<std::string, std::string> records[] = {
      {keys::Of(keys::kNodes, id), node.SerializeAsString()},
      {keys::Of(keys::kStandbys, id), standby.SerializeAsString()},
      {keys::Checkpoint(id, {random() % 2, 0}), checkpoint.SerializeAsString()},
      {keys::Numbered(keys::kBlobs, id, random() % 2), checkpoint.manifest()},
      {keys::Of(keys::kEnvironments, any("e", 3)), environment.SerializeAsString()}};
  const auto& [key, value] = records[random() % std::size(records)];
  random() % 2 == 0 ? tree.Put(key, value, 1) : tree.Delete(key);
}

// By the owner of the cluster that names each.
std::map<std::string, Roots> ReadEveryRecord(const Tree& tree) {
  std::map<std::string, Roots> roots;
  const auto add = [&](const ClusterId& id, const std::vector<std::string>& named) {
    const Node* node = tree.Find(id);
    roots[node != nullptr ? node->owner() : ""].insert(named.begin(), named.end());
  };
  for (const auto& [id, all] : tree.checkpoints()) {
    for (const auto& [position, checkpoint] : all) add(id, RootsOf(checkpoint));
  }
  for (const auto& [key, environment] : tree.environments()) {
    add("", RootsOf(environment.checkpoint()));
  }
  for (const auto& [key, hash] : tree.blobs()) add(keys::Parse(keys::kBlobs, key).id, {hash});
  return roots;
}

TEST(StoreRoots, TheIndexesAgreeWithTheRecords) {
  std::mt19937_64 random(TestSeed());
  Tree tree;
  Roots before;
  for (int round = 0; round < 300; ++round) {
    const uint64_t releases = tree.store_roots().released().end();
    for (int i = round % 50 == 49 ? 10'000 : 10; i > 0; --i) ChangeAtRandom(tree, random);

    std::map<std::string, Roots> indexed;
    Tree::NamersPlace place;
    const auto visit = [&](auto& root, auto& owner) { indexed[owner].insert(root); };
    while (tree.VisitSomeStoreRoots(
        place, [](auto&) { return true; }, visit))
      continue;
    ASSERT_EQ(indexed, ReadEveryRecord(tree));
    Roots now;
    for (const auto& [owner, roots] : indexed) now.insert(roots.begin(), roots.end());
    std::vector<std::string> listed;
    while (tree.store_roots().AppendSlice(listed)) continue;
    ASSERT_EQ(listed, std::vector(now.begin(), now.end()));
    ASSERT_EQ(tree.store_roots().size(), now.size());
    if (const ChangeLog& released = tree.store_roots().released(); releases >= released.first()) {
      for (uint64_t i = releases; i < released.end(); ++i) before.erase(released.at(i));
      ASSERT_TRUE(std::ranges::includes(now, before));
    }
    before = now;

    std::set<const Standby*> standbys;
    for (const auto& [id, standby] : tree.standbys()) {
      if (standby.host() == "h0") standbys.insert(&standby);
    }
    ASSERT_EQ(std::set(tree.StandbysOn("h0").begin(), tree.StandbysOn("h0").end()), standbys);
  }
}

}  // namespace
}  // namespace coppice::tree
