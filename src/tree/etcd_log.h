#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace coppice::tree {

// The last entry of a member's Raft log. Raft prefers the greater.
struct EtcdLogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const EtcdLogEnd&) const = default;
};

// Reads the write-ahead log of a member that is not running. Nothing if there is none.
std::optional<EtcdLogEnd> ReadEtcdLogEnd(const std::filesystem::path& wal_folder);

}  // namespace coppice::tree
