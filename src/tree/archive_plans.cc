#include "tree/archive_plans.h"

#include <absl/strings/escaping.h>

#include "base/units.h"
#include "tree/keys.h"

namespace coppice::tree {

bool IsFullBatch(const Writes& writes) {
  return writes.operations() >= 256 || writes.bytes() >= 256_KiB;
}

std::string ArchiveKey(std::string_view prefix, const std::string& root) {
  return keys::Of(prefix, absl::BytesToHexString(root));
}

std::string RootOfArchiveKey(std::string_view prefix, std::string_view key) {
  return absl::HexStringToBytes(keys::Parse(prefix, key).id);
}

std::string UseKey(const std::string& root, const std::string& user) {
  return ArchiveKey(keys::kArchiveUses, root) + "/" + user;
}

void ReleaseUse(const std::string& root, const std::string& user, Writes& writes) {
  writes.deletes.push_back({UseKey(root, user)});
  writes.puts[ArchiveKey(keys::kArchiveReleased, root)];
}

std::set<std::string> HeldBy(const Tree& tree, const std::string& holder) {
  const auto found = tree.holdings().find(holder);
  if (found == tree.holdings().end()) return {};
  return {found->second.roots().begin(), found->second.roots().end()};
}

bool IsWholeIn(const ArchivedObjects& objects, const std::string& root) {
  const auto found = objects.find(root);
  return found != objects.end() && found->second.is_whole();
}

}  // namespace coppice::tree
