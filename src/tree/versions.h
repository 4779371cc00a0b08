#pragma once

// A cluster's machine version (machine/version.h), as the journal's records store it.

#include <cstdint>
#include <string>

namespace coppice::tree {

// The text that stands for a version in a record's `machine_version`.
std::string VersionTag(uint32_t machine_version);
uint32_t VersionInTag(const std::string& tag);

// For a Node, a Checkpoint or a CutDescription.
template <typename Record>
uint32_t MachineVersionOf(const Record& record) {
  return VersionInTag(record.machine_version());
}

}  // namespace coppice::tree
