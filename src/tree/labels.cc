#include "tree/labels.h"

#include <fmt/format.h>

#include <cstring>
#include <map>

#include "pages/hash.h"

namespace coppice::tree {
namespace {

std::map<std::string, std::string> SortedLabels(const Node& node) {
  return {node.settings().labels().begin(), node.settings().labels().end()};
}

}  // namespace

uint64_t VersionOfLabels(const Node& node) {
  std::string text = std::to_string(node.labels_descend_from());
  for (const auto& [key, value] : SortedLabels(node)) {
    text += fmt::format(" {} {} {}{}", key.size(), value.size(), key, value);
  }
  const Hash hash = Sha256(std::as_bytes(std::span(text)));
  uint64_t version = 0;
  std::memcpy(&version, &hash, sizeof version);
  return version;
}

bool HaveEqualLabels(const Node& a, const Node& b) { return SortedLabels(a) == SortedLabels(b); }

bool LabelsDescend(const Node& later, const Node& earlier) {
  return HaveEqualLabels(later, earlier) || later.labels_descend_from() == VersionOfLabels(earlier);
}

}  // namespace coppice::tree
