#pragma once

// Who may vote when etcd has no quorum. Each function is about one member, and is given the
// standing of every other unless it says otherwise. model/roll_call.pml checks the rules.
//
// They go by the longest log that a voter has. Whichever minority of disks has been rolled back, it
// has every acknowledged write, and its holder votes for nobody with less.

#include <optional>
#include <span>
#include <string>

#include "tree/etcd_log.h"

namespace coppice::tree {

// What a member of etcd would bring to an election.
struct Standing {
  std::optional<EtcdLog> log;  // Nothing if it has lost its data.
  bool takes_part = false;     // It runs, or is about to.
  uint64_t reserved_term = 0;  // Some member may be about to use it.
  std::string waits_for;       // In words for an operator, while it does not serve.
};

// Whether its log is shorter than the longest, so that it may lack an acknowledged write.
bool IsBehind(const Standing& member, std::span<const Standing> others);

// Not if it has no log, or that of a learner, or one from before it last rejoined.
bool HasVote(const Standing& member, std::span<const Standing> others);

// Whether it may vote on what its disk holds. It is enough that those who are behind are never a
// majority of their own, by any count that one of them may go by. Members that decide at the same
// time must each say that they take part before they ask.
bool MayResume(const Standing& member, std::span<const Standing> others);

// The same, where one other member has not answered. That one may have had a write, or may run
// without it. So this is safe only if at most one of all the disks has forgotten anything, and it
// is false unless there have been four voters or more all along.
bool MayResumeWithoutOne(const Standing& member, std::span<const Standing> heard);

// A term above any that a member can have voted in, though only the silent one may know of it.
// Terms come in eras, each longer than a century of elections. Everyone who is heard reserves the
// first term of the next era before anyone uses it, so one disk cannot forget that an era has
// begun.
uint64_t FirstTermOfNextEra(const Standing& member, std::span<const Standing> heard);

// A vote that was lost with a disk, and without which there will never be a quorum.
struct Vacancy {
  EtcdIdentity identity;
  // Every quorum included a voter that still has its log. So it is with two voters of which one is
  // left, as when a disk is lost while the third member rejoins.
  bool loses_nothing = false;
};
std::optional<Vacancy> FindVacancy(const std::string& peer_url, const Standing& member,
                                   std::span<const Standing> others);

}  // namespace coppice::tree
