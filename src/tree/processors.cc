#include "tree/processors.h"

namespace coppice::tree {

bool CanRun(const Host& host, const Node& node) {
  if (ArchitectureOf(node) != Architecture::kAmd64) return true;
  return !host.amd64_signature().empty() &&
         (node.amd64_signature().empty() || node.amd64_signature() == host.amd64_signature());
}

absl::Status CheckCanRun(const Host& host, const Node& node) {
  if (CanRun(host, node)) return absl::OkStatus();
  if (host.amd64_signature().empty()) {
    return absl::InvalidArgumentError(
        fmt::format("host {} runs no amd64 cluster: {}", host.name(), host.amd64_refusal()));
  }
  return absl::InvalidArgumentError(fmt::format(
      "this amd64 cluster stays on hosts whose processor is {}, so that its copies stay identical, "
      "and that of host {} is {}. `coppice hosts` lists them",
      node.amd64_signature(), host.name(), host.amd64_signature()));
}

absl::Status CheckSomeHostCanRun(const Tree& tree, const Node& node) {
  const Host* other_kind = nullptr;
  for (const auto& [name, host] : tree.hosts()) {
    if (tree.IsDrained(name) && name != node.owner()) continue;
    if (CanRun(host, node)) return absl::OkStatus();
    if (host.amd64_signature().empty()) continue;
    if (other_kind == nullptr || name == node.owner()) other_kind = &host;
  }
  std::string message = fmt::format(
      "this amd64 cluster has run on processors with the signature {}, which no host has now. "
      "Start "
      "a host that has it",
      node.amd64_signature());
  if (other_kind != nullptr) {
    message +=
        fmt::format(", or run `coppice rebind {} {}` to go on with {}", node.amd64_signature(),
                    other_kind->name(), other_kind->amd64_signature());
  }
  return absl::InvalidArgumentError(message);
}

std::string ExplainIfStranded(const Tree& tree, const Node& node) {
  if (tree.IsAlive(node.owner())) return "";
  const Host* other_kind = nullptr;
  for (const auto& [name, host] : tree.hosts()) {
    if (!tree.IsAlive(name) || tree.IsDrained(name)) continue;
    if (CanRun(host, node)) return "";
    if (other_kind == nullptr && !host.amd64_signature().empty()) other_kind = &host;
  }
  if (other_kind == nullptr) return "";
  return fmt::format(
      "host {0} is down, and no other can adopt its amd64 cluster {1}, which has run on processors "
      "with the signature {2}. Start a host that has it, or, if {0} is gone for good, run `coppice "
      "rebind {2} {3}` to go on with {4}",
      node.owner(), node.id(), node.amd64_signature(), other_kind->name(),
      other_kind->amd64_signature());
}

}  // namespace coppice::tree
