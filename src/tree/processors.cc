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

}  // namespace coppice::tree
