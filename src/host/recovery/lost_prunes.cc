#include "host/recovery/lost_prunes.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/file.h"
#include "host/rpc/loop.h"
#include "tree/former_roots.h"

namespace coppice {

// Damage to the file only leaves a lost cluster listed.
LostPrunes::LostPrunes(tree::TreeStore& journal, std::filesystem::path file, FindData find_data)
    : journal_(journal), file_(std::move(file)), find_data_(std::move(find_data)) {
  std::istringstream words(ReadFile(file_).value_or(""));
  for (tree::Life life; words >> life.id >> life.number;) saved_.insert(life);
  undecided_ = saved_;
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(undecided_, [&](const tree::Life& it) { return Find(tree, it) == nullptr; });
  });
}

absl::Status LostPrunes::Save() {
  const auto turn = turns_.Take("save");
  std::set<tree::Life> lives = journal_.Read(tree::ListFormerClusters);
  lives.insert(undecided_.begin(), undecided_.end());
  if (lives == saved_) return absl::OkStatus();
  std::string text;
  for (const tree::Life& life : lives) text += fmt::format("{} {}\n", life.id, life.number);
  RETURN_IF_ERROR(Blocking([&] { return WriteFileAtomically(file_, text); }));
  saved_ = std::move(lives);
  return absl::OkStatus();
}

absl::Status LostPrunes::Repeat() {
  for (const tree::Life& life : std::set(undecided_)) {
    ASSIGN_OR_RETURN(const bool is_decided, RepeatWithDescendants(life));
    if (is_decided) undecided_.erase(life);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> LostPrunes::RepeatWithDescendants(const tree::Life& life) {
  std::vector<tree::ClusterId> live;
  journal_.Read([&](const tree::Tree& tree) {
    if (Find(tree, life) == nullptr) return;
    for (const tree::Node* node : tree.Subtree(life.id)) {
      if (!node->pruned()) live.push_back(node->id());
    }
  });
  bool is_decided = true;
  for (const tree::ClusterId& id : live) {
    const Presence data = find_data_(id);
    is_decided &= data.is_found() || data.is_absent();
    if (!data.is_absent()) continue;
    RETURN_IF_ERROR(WithEtcd([&] { return journal_.Prune({&id, 1}, {.force = true}); }).status());
    spdlog::warn("cluster {} is pruned again, since etcd has lost its prune", id);
  }
  return is_decided;
}

}  // namespace coppice
