#include "tree/versions.h"

#include <algorithm>
#include <cstdlib>

namespace coppice::tree {
namespace {

// Hosts that run only this version do not say so in their records.
constexpr uint32_t kUnstatedVersion = 2;
// Those hosts compare tags as text, and write "2001".
constexpr uint32_t kTagScale = 1000;

}  // namespace

std::string VersionTag(uint32_t machine_version) {
  return std::to_string(machine_version * kTagScale + 1);
}

uint32_t VersionInTag(const std::string& tag) {
  return tag.empty() ? kUnstatedVersion : std::strtoul(tag.c_str(), nullptr, 10) / kTagScale;
}

uint32_t NewestMachineVersionOf(const Host& host) {
  return std::max(host.newest_machine_version(), kUnstatedVersion);
}

bool CanRun(const Host& host, uint32_t machine_version) {
  return machine_version <= NewestMachineVersionOf(host);
}

bool IsStranded(const Tree& tree, const Node& node) {
  const auto owner = tree.hosts().find(node.owner());
  return !node.pruned() && owner != tree.hosts().end() &&
         !CanRun(owner->second, MachineVersionOf(node));
}

absl::Status CheckNotStranded(const Tree& tree, const ClusterId& id) {
  const Node* node = tree.Find(id);
  if (node == nullptr || !IsStranded(tree, *node)) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("Cluster {} has machine version {}, which its host {} is too old to run. It "
                  "moves to a newer host as soon as one has room. If there is none, upgrade {}.",
                  id, MachineVersionOf(*node), node->owner(), node->owner()));
}

bool KnowsMoves(const Tree& tree, const std::string& host) {
  const auto found = tree.hosts().find(host);
  return found != tree.hosts().end() && found->second.knows_moves();
}

uint32_t FleetMachineVersion(const Tree& tree) {
  std::optional<uint32_t> version;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree.IsAlive(name) && tree.IsDrained(name)) continue;
    version = std::min(version.value_or(UINT32_MAX), NewestMachineVersionOf(host));
  }
  return version.value_or(kUnstatedVersion);
}

bool HasEarlierJournal(const Tree& tree) {
  return std::ranges::any_of(tree.hosts(), [&](const auto& entry) {
    return entry.second.journal_version() < kJournalVersion && tree.IsAlive(entry.first);
  });
}

}  // namespace coppice::tree
