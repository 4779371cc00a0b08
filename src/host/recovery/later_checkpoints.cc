#include "host/recovery/later_checkpoints.h"

#include <absl/strings/escaping.h>

#include <sstream>

#include "base/file.h"
#include "host/rpc/loop.h"

namespace coppice {
namespace {

tree::PositionKey LatestPositionOf(const tree::Tree& tree, const tree::Node& node) {
  const tree::Checkpoint* latest = tree.LatestCheckpoint(node.id());
  return tree::KeyOf(latest != nullptr ? latest->position() : node.origin());
}

}  // namespace

// Each line has a cluster, its life, and a Checkpoint in base64. A damaged one names no object.
LaterCheckpoints::LaterCheckpoints(tree::TreeView& journal, AsyncStore& storage,
                                   std::filesystem::path file, LostPrunes::FindData find_data,
                                   Export export_checkpoint)
    : journal_(journal),
      storage_(storage),
      file_(std::move(file)),
      find_data_(std::move(find_data)),
      export_(std::move(export_checkpoint)),
      saved_(ReadFile(file_).value_or("")) {
  std::istringstream words(saved_);
  tree::Life life;
  for (std::string text, bytes; words >> life.id >> life.number >> text;) {
    tree::Checkpoint noted;
    if (!absl::Base64Unescape(text, &bytes) || !noted.ParseFromString(bytes)) continue;
    const auto is_later = [&](const tree::Tree& tree) {
      const tree::Node* node = Find(tree, life);
      return node != nullptr && LatestPositionOf(tree, *node) < tree::KeyOf(noted.position());
    };
    if (journal_.Read(is_later) && IsHere(noted)) undecided_[life] = noted;
  }
}

bool LaterCheckpoints::IsHere(const tree::Checkpoint& checkpoint) const {
  const std::optional<Hash> hash = HashFromBytes(checkpoint.manifest());
  return hash && storage_.store().Lists(*hash);
}

absl::Status LaterCheckpoints::Save() {
  const auto turn = turns_.Take("save");
  ByLife all = undecided_;
  journal_.Read([&](const tree::Tree& tree) {
    for (const auto& [id, checkpoints] : tree.checkpoints()) {
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || node->pruned()) continue;
      if (LatestPositionOf(tree, *node) <= tree::KeyOf(node->origin())) continue;
      all.try_emplace(tree::LifeOf(*node), *tree.LatestCheckpoint(id));
    }
  });
  std::string text;
  for (const auto& [life, checkpoint] : all) {
    if (!IsHere(checkpoint)) continue;
    text += fmt::format("{} {} {}\n", life.id, life.number,
                        absl::Base64Escape(checkpoint.SerializeAsString()));
  }
  if (text == saved_) return absl::OkStatus();
  RETURN_IF_ERROR(Blocking([&] { return WriteFileAtomically(file_, text); }));
  saved_ = std::move(text);
  return absl::OkStatus();
}

absl::Status LaterCheckpoints::Rescue() {
  absl::Status status;
  for (const auto& [life, checkpoint] : ByLife(undecided_)) {
    const auto is_live = [&life = life](const tree::Tree& tree) {
      return FindLive(tree, life).ok();
    };
    if (journal_.Read(is_live)) {
      const Presence data = find_data_(life.id);
      if (!data.is_found() && !data.is_absent()) continue;
      absl::Status exported = data.is_absent() ? export_(life.id, checkpoint) : absl::OkStatus();
      if (absl::IsResourceExhausted(exported)) return exported;
      status.Update(exported);
      if (!exported.ok() && !absl::IsDataLoss(exported)) continue;
    }
    undecided_.erase(life);
  }
  return status;
}

std::set<std::string> LaterCheckpoints::Roots() const {
  std::set<std::string> roots;
  for (const auto& [life, checkpoint] : undecided_) {
    for (const std::string& root : tree::RootsOf(checkpoint)) {
      if (HashFromBytes(root)) roots.insert(root);
    }
  }
  return roots;
}

}  // namespace coppice
