#pragma once

// Who may vote when etcd has no quorum. Each function is about one member, and is given the
// state of every other unless it says otherwise. model/roll_call.pml checks the rules.
//
// They go by the longest log that a voter has. Whichever minority of disks has been rolled back, it
// has every acknowledged write, and its holder votes for nobody with less.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "etcd_supervisor/etcd_log.h"

namespace coppice::tree {

// What a member of etcd would bring to an election.
struct ElectionState {
  std::optional<EtcdLog> log;          // Nothing if it has lost its data.
  bool takes_part = false;             // It runs, or is about to.
  uint64_t reserved_term = 0;          // Some member may be about to use it.
  std::string waits_for;               // In words for an operator, while it does not serve.
  uint64_t founding_token = 0;         // See ChooseFoundingToken. Zero once it has served.
  bool makes_progress = false;         // Its etcd does not serve yet, but is on its way.
  std::vector<std::string> set_aside;  // Folders with logs that may hold writes which etcd lacks.
  std::string damage;                  // In words for an operator, if its database has any.
  bool is_restored = false;            // See IsRestoredCopy.
  bool is_damaged = false;             // See Damage::is_proved.
  EtcdLogEnd retired_end;              // Of the log that it gave up, if it has no entry.

  // Its folder is marked as that of a new etcd's member, and etcd has not yet begun a log there.
  bool is_founder() const { return log && log->identity.member == 0; }
  bool has_no_entry() const { return !log || (!is_founder() && log->terms.empty()); }
};

// Whether any of them has an entry from a leader. From then on a founder's folder may be an old
// image of a member that has voted, so it counts as an empty one.
bool HasHadLeader(std::span<const ElectionState> members);

// What etcd makes the ids of a new cluster and its members from, so that they are not those of an
// earlier one at the same addresses. Each founder draws one, and all come to the same choice. Zero
// stands for etcd's default, which a folder that an earlier release founded has.
uint64_t ChooseFoundingToken(const ElectionState& founder, std::span<const ElectionState> others);

// Takes the log from each of `heard` whose cluster, or whose FleetMark, is not that of most of the
// `count` members. It comes before every rule below. An error if the logs are of several fleets,
// and none has most.
absl::Status DisregardOtherClusters(std::span<ElectionState* const> heard, size_t count);

// Whether its log is shorter than the longest, so that it may lack an acknowledged write.
bool IsBehind(const ElectionState& member, std::span<const ElectionState> others);

// Whether its log is seen to have a committed entry that the longest lacks. The two are then of
// different histories, and a leader would overwrite this one.
bool HasParted(const ElectionState& member, std::span<const ElectionState> others);

// Not if it has no log, or that of a learner, or one from before it last rejoined, or one that has
// parted from the longest. Nor if it is a founder and there has been a leader.
bool HasVote(const ElectionState& member, std::span<const ElectionState> others);

// Whether it may vote on what its disk holds. It is enough that those who are behind are never a
// majority of their own, by any count that one of them may go by. Members that decide at the same
// time must each say that they take part before they ask. It also waits while another runs on a
// log that may hold a lost write, which a leader would overwrite.
bool MayResume(const ElectionState& member, std::span<const ElectionState> others);

// The same, where one other member has not answered. That one may have had a write, or may run
// without it. So this is safe only if at most one of all the disks has forgotten anything, and it
// is false unless there have been four voters or more all along, or if two disks are seen to be
// empty or restored.
bool MayResumeWithoutOne(const ElectionState& member, std::span<const ElectionState> heard);

// Whether those that were heard have most votes, by any count of voters that the longest log has.
bool HaveMostVotes(const ElectionState& member, std::span<const ElectionState> heard);

// The other of only two voters, if that one was not heard, so that there can be no quorum while it
// votes. Every write needed this member too. Nothing unless most of the `count` members were heard,
// since two voters that cannot hear each other must not both go on.
std::optional<uint64_t> FindVoterToRemove(const ElectionState& member,
                                          std::span<const ElectionState> heard, size_t count);

// How a member that is about to resume gets every confirmed write first: it copies the rest of the
// longest log. Nothing if it has that, or is further behind than that log goes.
struct CatchUp {
  size_t holder = 0;   // Among the others.
  uint64_t after = 0;  // The last index at which the two logs are alike.
  EtcdLogEnd last;
  uint64_t committed = 0;
  // It replaces entries that the member did not know to be committed, and that nothing shows to
  // have been unconfirmed. A copy of its log must be set aside first.
  bool may_erase_a_write = false;
};
std::optional<CatchUp> PlanCatchUp(const ElectionState& member,
                                   std::span<const ElectionState> others);

// Whether it is behind and has no such plan, so that it must first copy another's database.
bool NeedsSnapshot(const ElectionState& member, std::span<const ElectionState> others);
std::vector<size_t> ListHoldersOfLongestLog(const ElectionState& member,
                                            std::span<const ElectionState> others);

// A term above any that a member can have voted in, though only a silent one may know of it.
//
// Terms come in eras, each longer than decades of elections. Members begin one whenever they resume
// from their disks, so within an era there is one history, as Raft assumes. `random` bits choose
// the era and the term, so that members who resume twice from the same disks do not repeat either.
// Everyone who is heard reserves the term before anyone uses it, so one disk cannot forget that an
// era has begun.
uint64_t FirstTermOfNextEra(const ElectionState& member, std::span<const ElectionState> heard,
                            uint64_t random);

// Whether it must take such a term before it resumes. Founders have no history yet, and the hosts
// check a lone voter's (rollback_detector.h).
bool MustBeginEra(const ElectionState& member, std::span<const ElectionState> heard);

// Whether no log has an entry of that term's era, or of a later one.
bool IsOfUnusedEra(uint64_t term, const ElectionState& member,
                   std::span<const ElectionState> heard);

// Whether the log of a member that is about to give it up may have a confirmed write that the
// others lack, as far as terms tell. Entries that they have replaced within the same era were never
// confirmed.
bool MayHoldLostWrite(const EtcdLog& log, std::span<const ElectionState> others);

// Whether a member whose data is damaged, and whose log ends there, may count as empty: the longest
// of the others' logs has that entry, and so all before it, and every quorum included one of them.
bool CanDoWithout(EtcdLogEnd end, std::span<const ElectionState> others);

// A vote that was lost with a disk, and without which there will never be a quorum.
struct Vacancy {
  EtcdIdentity identity;
  // Every quorum included a voter that still has its log. So it is with two voters of which one is
  // left, as when a disk is lost while the third member rejoins.
  bool loses_nothing = false;
};
std::optional<Vacancy> FindVacancy(const std::string& peer_url, const ElectionState& member,
                                   std::span<const ElectionState> others);

}  // namespace coppice::tree
