#include "tree/indexes.h"

#include <gtest/gtest.h>

#include <random>

#include "base/test_seed.h"
#include "tree/backlog.h"
#include "tree/keys.h"
#include "tree/tree.h"

namespace coppice::tree {
namespace {

using Ids = std::set<ClusterId>;

void Put(Tree& tree, const Node& node) {
  tree.Put(keys::Of(keys::kNodes, node.id()), node.SerializeAsString(), 1);
}

LabelIndex::Labels LabelsOf(const std::map<std::string, std::string>& labels) {
  return {labels.begin(), labels.end()};
}

Ids Select(const Tree& tree, const std::function<bool(const Node&)>& wanted) {
  Ids ids;
  for (const auto& [id, node] : tree.nodes()) {
    if (wanted(node)) ids.insert(id);
  }
  return ids;
}

Node AnyChild(std::mt19937_64& random) {
  Node node;
  node.set_id(fmt::format("c{}", random() % 60));
  node.set_parent_id(fmt::format("p{}", random() % 2));
  node.set_owner(fmt::format("h{}", random() % 3));
  node.set_pruned(random() % 4 == 0);
  node.mutable_origin()->set_instant_ns(random() % 4);
  node.mutable_origin()->set_inputs(random() % 2);
  for (const char* key : {"a", "b", "c"}) {
    if (random() % 4 == 0) continue;
    (*node.mutable_settings()->mutable_labels())[key] = std::to_string(random() % 2);
  }
  return node;
}

TEST(Indexes, AgreeWithTheNodesThroughAnyChanges) {
  std::mt19937_64 random(TestSeed());
  Tree tree;
  for (int round = 0; round < 3000; ++round) {
    const Node changed = AnyChild(random);
    random() % 3 == 0 ? tree.Delete(keys::Of(keys::kNodes, changed.id())) : Put(tree, changed);

    const Node like = AnyChild(random);
    const PositionKey cut = KeyOf(like.origin());
    const Brood& brood = tree.BroodOf(like.parent_id());
    Ids later;
    brood.VisitFrom(cut, [&](const Node& child) { return later.insert(child.id()).second; });
    std::set<PositionKey> cuts;
    std::set<std::string> owners;
    bool has_owner = false;
    const Ids expected = Select(tree, [&](const Node& node) {
      if (node.parent_id() != like.parent_id()) return false;
      const PositionKey origin = KeyOf(node.origin());
      if (origin > cut && origin <= PositionKey(3, 0)) cuts.insert(origin);
      if (!node.pruned()) owners.insert(node.owner());
      has_owner |= !node.pruned() && node.owner() == like.owner() && origin == cut;
      return origin >= cut;
    });
    ASSERT_EQ(later, expected);
    ASSERT_EQ(brood.ListOwners(), std::vector(owners.begin(), owners.end()));
    ASSERT_EQ(brood.HasOwnerAt(like.owner(), cut), has_owner);
    ASSERT_TRUE(std::ranges::equal(brood.ListCuts(cut, {3, 0}), cuts, {}, KeyOf));

    const LabelIndex::Labels& labels = like.settings().labels();
    if (labels.empty()) continue;
    Ids labelled;
    tree.labels().Visit(labels,
                        [&](const Node& node) { return labelled.insert(node.id()).second; });
    ASSERT_EQ(labelled, Select(tree, [&](const Node& node) {
                return !node.pruned() && HasLabels(node, labels);
              }));
  }
}

TEST(Indexes, ASearchByLabelsTakesStepsInProportionToTheRarest) {
  Tree tree;
  for (int i = 0; i < 10'000; ++i) {
    Node node;
    node.set_id(std::to_string(i));
    *node.mutable_settings()->mutable_labels() =
        LabelsOf({{"kind", "winner"}, {"step", std::to_string(i / 5)}});
    Put(tree, node);
  }
  size_t found = 0;
  const size_t steps = tree.labels().Visit(LabelsOf({{"kind", "winner"}, {"step", "7"}}),
                                           [&](const Node&) { return ++found > 0; });
  EXPECT_EQ(found, 5);
  EXPECT_LE(steps, 4 * (found + 1));
}

TEST(Indexes, ANodeNeedsOneStretchForEachCheckpointHoweverManyChildrenItHas) {
  Tree tree;
  Backlog backlog;
  const auto put = [&](const std::string& key, const google::protobuf::Message& record) {
    backlog.BeforeChange(tree, key);
    tree.Put(key, record.SerializeAsString(), 1);
    backlog.AfterChange(tree, key);
  };
  Node node;
  node.set_id("base");
  node.set_pruned(true);
  put(keys::Of(keys::kNodes, "base"), node);
  for (const uint64_t instant_ns : {0, 5000}) {
    Checkpoint checkpoint;
    checkpoint.mutable_position()->set_instant_ns(instant_ns);
    put(keys::Checkpoint("base", {instant_ns, 0}), checkpoint);
  }
  for (int i = 0; i < 10'000; ++i) {
    Node child;
    child.set_id(std::to_string(i));
    child.set_parent_id("base");
    child.mutable_origin()->set_instant_ns(i);
    put(keys::Of(keys::kNodes, child.id()), child);
  }
  backlog.SetDemand(*tree.Find("9999"), {});

  const Needs needs(tree, *tree.Find("base"), backlog.DemandsOn("base"));
  ASSERT_EQ(needs.stretches().size(), 2);
  EXPECT_EQ(needs.stretches()[0].to, PositionKey(4999, 0));
  EXPECT_EQ(needs.stretches()[1].from, PositionKey(5000, 0));
  EXPECT_EQ(needs.stretches()[1].to, PositionKey(9998, 0));
}

}  // namespace
}  // namespace coppice::tree
