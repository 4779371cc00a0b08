#include "tree/versions.h"

#include <cstdlib>

namespace coppice::tree {
namespace {

// A stored record with no tag has this version.
constexpr uint32_t kUnstatedVersion = 2;
// Version 2 is stored as "2001".
constexpr uint32_t kTagScale = 1000;

}  // namespace

std::string VersionTag(uint32_t machine_version) {
  return std::to_string(machine_version * kTagScale + 1);
}

uint32_t VersionInTag(const std::string& tag) {
  return tag.empty() ? kUnstatedVersion : std::strtoul(tag.c_str(), nullptr, 10) / kTagScale;
}

}  // namespace coppice::tree
