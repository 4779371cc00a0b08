#include "host/blobs/holders.h"

#include <algorithm>

#include "base/units.h"
#include "host/blobs/racks.h"
#include "host/rpc/loop.h"
#include "pages/hash.h"

namespace coppice::holders {

size_t Wanted(const tree::Tree& tree) {
  const size_t members = std::ranges::count_if(
      tree.hosts(), [&](const auto& host) { return tree.KeepsCopies(host.first); });
  return std::min(kCopies, members);
}

bool Stays(const tree::Tree& tree, const std::string& host) {
  return tree.KeepsCopies(host) && !tree.IsLeaving(host);
}

size_t CountStaying(const tree::Tree& tree, const std::vector<std::string>& hosts) {
  return std::ranges::count_if(hosts, [&](const std::string& host) { return Stays(tree, host); });
}

std::vector<std::string> From(const tree::Tree& tree, const std::string& host) {
  std::vector<std::string> hosts;
  for (const auto& [name, record] : tree.hosts()) {
    if (tree.IsAlive(name) && !tree.IsDrained(name)) hosts.push_back(name);
  }
  std::ranges::rotate(hosts, std::ranges::lower_bound(hosts, host));
  return hosts;
}

std::vector<std::string> Keepers(const tree::Tree& tree, const std::string& host) {
  std::vector<std::string> hosts = From(tree, host);
  std::erase_if(hosts, [&](const std::string& name) { return !Stays(tree, name); });
  return hosts;
}

std::vector<std::string> ForCopiesOf(const tree::Tree& tree, const std::string& host) {
  std::vector<std::string> hosts = Keepers(tree, host);
  Racks(tree).Interleave(hosts, host);
  return hosts;
}

std::vector<std::string> LeavingKeepers(const tree::Tree& tree, const std::string& host) {
  std::vector<std::string> hosts = From(tree, host);
  std::erase_if(hosts, [&](const std::string& name) {
    return !tree.KeepsCopies(name) || !tree.IsLeaving(name);
  });
  Racks(tree).Interleave(hosts, host);
  return hosts;
}

std::string StateOfHosts(const tree::Tree& tree) {
  std::string state = std::to_string(Wanted(tree));
  for (const std::string& name : Keepers(tree)) {
    state += fmt::format(" {}:{}", name, tree.hosts().at(name).epoch());
  }
  return std::string(HashBytes(Sha256(AsBytes(state))));
}

std::vector<std::string> Of(const tree::Tree& tree, const tree::ClusterId& id) {
  std::vector<std::string> hosts;
  const tree::Node* node = tree.Find(id);
  if (node == nullptr) return hosts;
  if (const tree::Standby* standby = tree.FindStandby(id)) hosts.push_back(standby->host());
  // A root starts out with its environment's, which every host has.
  const tree::Checkpoint* latest = tree.LatestCheckpoint(id);
  if (latest != nullptr && tree::KeyOf(latest->position()) > tree::KeyOf(node->origin())) {
    hosts.insert(hosts.end(), latest->hosts().begin(), latest->hosts().end());
  }
  return hosts;
}

std::vector<std::string> Nearest(const tree::Tree& tree, const tree::ClusterId& id,
                                 const tree::Position& position) {
  std::vector<std::string> hosts;
  const auto add_children = [&](const tree::ClusterId& parent, const tree::Position& origin) {
    // Ids are random, so the first few are a fair sample of a large group.
    constexpr int kSampled = 512;
    int sampled = 0;
    tree.BroodOf(parent).HasChildAt(tree::KeyOf(origin), [&](const tree::Node& child) {
      hosts.push_back(child.owner());
      return ++sampled == kSampled;
    });
  };
  add_children(id, position);
  std::ranges::copy(Of(tree, id), std::back_inserter(hosts));
  if (const tree::Node* node = tree.Find(id); node != nullptr && !node->parent_id().empty()) {
    add_children(node->parent_id(), node->origin());
    std::ranges::copy(Of(tree, node->parent_id()), std::back_inserter(hosts));
  }
  return hosts;
}

void Rank(const std::string& root, std::vector<std::string>& hosts) {
  std::map<Hash, std::string> ranked;
  for (std::string& host : hosts) {
    const Hash score = Sha256(AsBytes(root + host));
    ranked[score] = std::move(host);
  }
  hosts.clear();
  for (auto& [score, host] : ranked) hosts.push_back(std::move(host));
}

std::vector<std::string> InCareOf(const tree::TreeView& journal) {
  const std::string& host = journal.host().name();
  const std::vector<std::string> usable =
      journal.Read([](const tree::Tree& tree) { return Keepers(tree); });
  std::vector<std::string> roots;
  const auto is_usable = [&](const std::string& it) {
    return std::ranges::binary_search(usable, it);
  };
  const auto may_care = [&](const std::string& owner) {
    return owner == host || !is_usable(owner);
  };
  const auto visit = [&](const std::string& root, const std::string& owner) {
    // Hashes are spread evenly, so any two bytes of one will share the work out.
    const size_t share = root.size() < 2 ? 0 : uint8_t(root[0]) << 8 | uint8_t(root[1]);
    if (is_usable(owner) || (!usable.empty() && usable[share % usable.size()] == host)) {
      roots.push_back(root);
    }
  };
  tree::Tree::NamersPlace place;
  journal.ReadInSteps(
      [&](const tree::Tree& tree) { return tree.VisitSomeStoreRoots(place, may_care, visit); },
      Sleep);
  const auto sorted = [&] {
    std::ranges::sort(roots);
    roots.erase(std::ranges::unique(roots).begin(), roots.end());
    return std::move(roots);
  };
  return roots.size() <= tree::Tree::kSlice ? sorted() : WithEtcd(sorted);
}

std::string Describe(const tree::Tree& tree, const std::string& root) {
  for (const auto& [key, environment] : tree.environments()) {
    if (environment.checkpoint().manifest() == root) return "environment " + environment.name();
  }
  for (const tree::ClusterId& id : tree.store_roots().ListNamers(root, 1)) {
    if (const auto own = tree.checkpoints().find(id); own != tree.checkpoints().end()) {
      for (const auto& [position, checkpoint] : own->second) {
        const auto names_it = [&](const tree::Checkpoint& it) {
          return it.manifest() == root || it.tasks() == root;
        };
        if (!names_it(checkpoint) && !names_it(checkpoint.replaced())) continue;
        return fmt::format("the checkpoint of cluster {} at {} ns", id, position.first);
      }
    }
    return "an input of cluster " + id;
  }
  for (const auto& [name, answer] : tree.recorded()) {
    if (std::ranges::count(answer.pieces(), root) == 0) continue;
    return fmt::format("a download in the recording '{}'", name.substr(0, name.find('/')));
  }
  return "an object that is no longer needed";
}

}  // namespace coppice::holders
