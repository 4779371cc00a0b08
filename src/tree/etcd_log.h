#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/status.h"
#include "tree/etcd_roster.h"

namespace coppice::tree {

// The last entry of a member's Raft log. Raft prefers the greater.
struct EtcdLogEnd {
  uint64_t term = 0;
  uint64_t index = 0;
  auto operator<=>(const EtcdLogEnd&) const = default;
};

// Whose log it is. A member gets a new identity each time that it rejoins.
struct EtcdIdentity {
  uint64_t cluster = 0;
  uint64_t member = 0;
};

// What a member's disk says about its place in etcd.
struct EtcdLog {
  EtcdLogEnd end;
  EtcdIdentity identity;
  uint64_t committed = 0;  // The last index that it knew to be. More may have been.
  // Who votes as of that index, and then after each later change. Any of them may be in force.
  std::vector<Voters> rosters;
  uint64_t current_term = 0;  // It takes no message of an earlier one.
};

// From etcd's `member` folder. Nothing if there is no log. A read that fails is an error, since a
// log that seemed shorter than it is could be outvoted by one that lacks a confirmed write.
absl::StatusOr<std::optional<EtcdLog>> ReadEtcdLog(const std::filesystem::path& folder);

// The log that a member had before its first entry. etcd resumes on it as that member, cannot stand
// for election, and is sent everything by the next leader.
absl::Status WriteBlankEtcdLog(const std::filesystem::path& folder, EtcdIdentity identity);

// Appends what etcd would have on hearing of a later term. The member must not be running. It does
// nothing if there is no log, or if the log has reached that term.
absl::Status RaiseEtcdTerm(const std::filesystem::path& folder, uint64_t term);

}  // namespace coppice::tree
