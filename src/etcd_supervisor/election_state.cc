#include "etcd_supervisor/election_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/fault_point.h"

namespace coppice::tree {
namespace {

using Logs = std::vector<const EtcdLog*>;

constexpr uint64_t kTermsInAnEra = uint64_t{1} << 32;  // An election takes a second or more.
constexpr uint64_t kErasToChooseFrom = 1 << 14;        // There is room for 500,000 such choices.
// An era's first term has 45 random bits, and each election adds one. So a term that is this close
// to another is of the same history, but for a chance of 1 in 2^35.
constexpr uint64_t kMostElectionsBetween = 1 << 10;
constexpr uint64_t kFoundingTerm = 1;  // Of the entries that name the first members.

// Those of the member and of the others that are `wanted`.
Logs LogsOf(const ElectionState& member, std::span<const ElectionState> others, auto wanted) {
  Logs logs;
  if (member.log) logs.push_back(&*member.log);
  for (const ElectionState& other : others) {
    if (other.log && wanted(other)) logs.push_back(&*other.log);
  }
  return logs;
}

Logs AllLogs(const ElectionState& member, std::span<const ElectionState> others) {
  return LogsOf(member, others, [](const ElectionState&) { return true; });
}

bool VotesIn(const EtcdLog& log, const EtcdLog& authority) {
  return std::ranges::any_of(authority.rosters,
                             [&](auto& voters) { return voters.contains(log.identity.member); });
}

bool IsAlone(const EtcdLog& log) {
  return !log.rosters.empty() && log.rosters.back().size() == 1 && VotesIn(log, log);
}

uint64_t EraOf(uint64_t term) { return term / kTermsInAnEra; }

bool DifferAt(uint64_t index, const EtcdLog& a, const EtcdLog& b) {
  return a.TermAt(index) && b.TermAt(index) && a.TermAt(index) != b.TermAt(index);
}

size_t CountIn(const Voters& voters, const Logs& logs) {
  return std::ranges::count_if(logs,
                               [&](auto* it) { return voters.contains(it->identity.member); });
}

// A learner may have entries that reached no voter, and nobody was told that those were saved. But
// if it knows of a commit that no voter has, they have all forgotten it.
EtcdLog Longest(const Logs& logs) {
  EtcdLog longest;
  for (const EtcdLog* log : logs) {
    if (log->end > longest.end && VotesIn(*log, *log)) longest = *log;
  }
  for (const EtcdLog* log : logs) {
    if (log->end > longest.end && log->committed > longest.end.index) longest = *log;
  }
  // Two logs with an entry of one term are alike up to there, and one may go back further.
  for (const EtcdLog* other : logs) {
    if (longest.TermAt(other->end.index) != other->end.term) continue;
    longest.terms.insert(other->terms.begin(), other->terms.end());
  }
  return longest;
}

// A founder has no identity until it first runs, and until one has run there is no roster.
bool HasVote(const EtcdLog& log, const EtcdLog& longest) {
  return log.identity.member == 0 || longest.rosters.empty() || VotesIn(log, longest);
}

// The lack of a mark says nothing of a log with no entries, such as a founder's.
bool TellsFleet(const EtcdLog& log, bool expects_marks) {
  return log.fleet.token != 0 || (expects_marks && !log.terms.empty());
}

// `fleet_of` gives nothing for a log that may be of any fleet, and zero for one that is of another
// or else old. Zero cannot win, since the one that differs may then have the latest writes.
absl::Status DisregardMinority(std::span<ElectionState* const> heard, size_t count, auto fleet_of) {
  const auto fleet = [&](const ElectionState* it) {
    return it->log ? fleet_of(*it->log) : std::nullopt;
  };
  std::map<uint64_t, size_t> holders;
  for (const ElectionState* member : heard) {
    if (const std::optional<uint64_t> known = fleet(member)) ++holders[*known];
  }
  if (holders.size() <= 1) return absl::OkStatus();
  const auto own = std::ranges::find_if(
      holders, [&](auto& it) { return it.first != 0 && 2 * it.second > count; });
  if (own == holders.end()) {
    return absl::FailedPreconditionError(fmt::format(
        "The disks of etcd's members come from {} fleets that were founded separately, or some "
        "are very old, and which is this fleet cannot be told. Put back this fleet's disks, or "
        "give an empty "
        "folder to each member that has another fleet's.",
        holders.size()));
  }
  for (ElectionState* member : heard) {
    if (fleet(member).value_or(own->first) != own->first) member->log.reset();
  }
  return absl::OkStatus();
}

}  // namespace

bool HasHadLeader(std::span<const ElectionState> members) {
  return std::ranges::any_of(
      members, [](const ElectionState& it) { return it.log && it.log->end.term > kFoundingTerm; });
}

uint64_t ChooseFoundingToken(const ElectionState& founder, std::span<const ElectionState> others) {
  uint64_t token = founder.founding_token;
  for (const ElectionState& other : others) {
    if (other.log && !other.log->rosters.empty()) return other.founding_token;  // It has begun.
    if (!other.is_founder() || token == 0) continue;
    token = other.founding_token == 0 ? 0 : std::max(token, other.founding_token);
  }
  return token;
}

absl::Status DisregardOtherClusters(std::span<ElectionState* const> heard, size_t count) {
  RETURN_IF_ERROR(DisregardMinority(heard, count, [](const EtcdLog& log) {
    return log.identity.cluster != 0 ? std::optional(log.identity.cluster) : std::nullopt;
  }));
  const bool expects_marks = std::ranges::any_of(
      heard, [](const ElectionState* it) { return it->log && it->log->fleet.is_on_every_disk; });
  return DisregardMinority(heard, count, [&](const EtcdLog& log) {
    return TellsFleet(log, expects_marks) ? std::optional(log.fleet.token) : std::nullopt;
  });
}

bool IsBehind(const ElectionState& member, std::span<const ElectionState> others) {
  if (!member.log) return true;
  return HasHadLeader(others) && member.log->end < Longest(AllLogs(member, others)).end;
}

bool HasParted(const ElectionState& member, std::span<const ElectionState> others) {
  if (!member.log) return false;
  const EtcdLog& own = *member.log;
  const EtcdLog longest = Longest(AllLogs(member, others));
  return DifferAt(own.committed, own, longest) || own.committed > longest.end.index;
}

bool HasVote(const ElectionState& member, std::span<const ElectionState> others) {
  if (member.is_founder() && HasHadLeader(others)) return false;
  if (!member.log || HasParted(member, others)) return false;
  return HasVote(*member.log, Longest(AllLogs(member, others)));
}

bool MayResume(const ElectionState& member, std::span<const ElectionState> others) {
  if (!HasVote(member, others)) return false;
  if (BugPlanted("etcd.any_majority")) return true;
  std::vector all(others.begin(), others.end());
  all.push_back(member);
  const auto would_be_overwritten = [&](const ElectionState& it) {
    // Only a log's terms can show that it is of another history.
    return it.takes_part && it.log && !it.log->terms.empty() && IsBehind(it, all) &&
           MayHoldLostWrite(*it.log, all);
  };
  if (std::ranges::any_of(others, would_be_overwritten)) return false;
  if (!IsBehind(member, others)) return true;
  const EtcdLog longest = Longest(AllLogs(member, others));
  const Logs behind = LogsOf(member, others, [&](const ElectionState& other) {
    return other.takes_part && other.log && other.log->end < longest.end;
  });
  // A founder that is still starting may turn out to be any voter.
  const size_t founders = std::ranges::count(
      behind, uint64_t{0}, [](const EtcdLog* log) { return log->identity.member; });
  // An old disk may be from a time of fewer voters.
  for (const EtcdLog* log : behind) {
    for (const Voters& voters : log->rosters) {
      if (2 * (CountIn(voters, behind) + founders) > voters.size()) return false;
    }
  }
  const size_t votes =
      std::ranges::count_if(behind, [&](auto* it) { return HasVote(*it, longest); });
  return 2 * votes <= others.size() + 1;
}

bool MayResumeWithoutOne(const ElectionState& member, std::span<const ElectionState> heard) {
  if (!MayResume(member, heard)) return false;
  if (BugPlanted("etcd.any_majority")) return true;
  const auto is_empty = [](const ElectionState& it) { return !it.log; };
  const auto is_restored = [](const ElectionState& it) { return it.log && it.is_restored; };
  const auto restored = is_restored(member) + std::ranges::count_if(heard, is_restored);
  // Two empty disks need no rule, since the rest are then too few to elect anyone.
  if (restored > 0 && restored + std::ranges::count_if(heard, is_empty) > 1) return false;
  Logs logs = AllLogs(member, heard);
  const EtcdLog longest = Longest(logs);
  if (longest.rosters.empty()) return false;
  logs.erase(std::ranges::find(logs, longest.identity.member,
                               [](const EtcdLog* log) { return log->identity.member; }));
  // If the silent member lacks a write, three that were heard had it, and two still do.
  const EtcdLogEnd second = Longest(logs).end;

  // The silent member may go by the voters of any time since the shortest log that would run. No
  // identity is used twice, so those who vote in that log and in the longest have voted throughout.
  Voters lasting = longest.rosters.front();
  Logs running = LogsOf(member, heard, [](const ElectionState& other) { return other.takes_part; });
  const auto count_behind = [&](const EtcdLogEnd& end) {
    return static_cast<size_t>(
        std::ranges::count_if(running, [&](const EtcdLog* log) { return log->end < end; }));
  };
  running.push_back(&longest);
  for (const EtcdLog* log : running) {
    if (log->rosters.empty()) return false;
    for (const Voters& voters : log->rosters) {
      std::erase_if(lasting, [&](auto& voter) { return !voters.contains(voter.first); });
    }
  }
  const size_t majority = lasting.size() / 2 + 1;
  if (majority < 3) return false;
  return (member.log->end >= longest.end || count_behind(longest.end) < majority) &&
         (member.log->end >= second || count_behind(second) + 1 < majority);
}

bool HaveMostVotes(const ElectionState& member, std::span<const ElectionState> heard) {
  const Logs logs = AllLogs(member, heard);
  return std::ranges::any_of(Longest(logs).rosters, [&](const Voters& voters) {
    return 2 * CountIn(voters, logs) > voters.size();
  });
}

std::optional<uint64_t> FindVoterToRemove(const ElectionState& member,
                                          std::span<const ElectionState> heard, size_t count) {
  if (!member.log || member.log->rosters.empty() || 2 * (heard.size() + 1) <= count ||
      IsBehind(member, heard)) {
    return std::nullopt;
  }
  const Logs logs = AllLogs(member, heard);
  // A later roster may be in force, and then a quorum may have done without all that were heard.
  const auto has_a_witness = [&](const Voters& it) { return 2 * CountIn(it, logs) >= it.size(); };
  Voters others = member.log->rosters.front();
  if (others.erase(member.log->identity.member) == 0 || others.size() != 1 ||
      CountIn(others, logs) > 0 || !std::ranges::all_of(member.log->rosters, has_a_witness)) {
    return std::nullopt;
  }
  return others.begin()->first;
}

std::optional<CatchUp> PlanCatchUp(const ElectionState& member,
                                   std::span<const ElectionState> others) {
  if (!member.log || !IsBehind(member, others)) return std::nullopt;
  const EtcdLog& own = *member.log;
  for (const size_t holder : ListHoldersOfLongestLog(member, others)) {
    const EtcdLog log = others[holder].log.value_or(EtcdLog());
    if (own.terms.empty() && log.needs_no_snapshot)
      return CatchUp{holder, 0, log.end, log.committed};
    for (uint64_t index = std::min(own.end.index, log.end.index); index >= own.committed; --index) {
      const std::optional<uint64_t> term = own.TermAt(index);
      if (!term || !log.TermAt(index)) break;
      if (log.TermAt(index) != term) continue;
      return CatchUp{holder, index, log.end, log.committed,
                     index < own.end.index && MayHoldLostWrite(own, others)};
    }
  }
  return std::nullopt;
}

bool NeedsSnapshot(const ElectionState& member, std::span<const ElectionState> others) {
  return member.log && IsBehind(member, others) && !PlanCatchUp(member, others);
}

std::vector<size_t> ListHoldersOfLongestLog(const ElectionState& member,
                                            std::span<const ElectionState> others) {
  const EtcdLogEnd last = Longest(AllLogs(member, others)).end;
  std::vector<size_t> holders;
  for (size_t i = 0; i < others.size(); ++i) {
    const std::optional<EtcdLog>& log = others[i].log;
    if (log && log->end == last) holders.push_back(i);
  }
  return holders;
}

uint64_t FirstTermOfNextEra(const ElectionState& member, std::span<const ElectionState> heard,
                            uint64_t random) {
  uint64_t latest = member.reserved_term;
  for (const ElectionState& other : heard) latest = std::max(latest, other.reserved_term);
  for (const EtcdLog* log : AllLogs(member, heard)) latest = std::max(latest, log->current_term);
  const uint64_t era = EraOf(latest) + 1 + random % kErasToChooseFrom;
  return era * kTermsInAnEra + random / kErasToChooseFrom % (kTermsInAnEra / 2);
}

bool MustBeginEra(const ElectionState& member, std::span<const ElectionState> heard) {
  const EtcdLog longest = Longest(AllLogs(member, heard));
  return longest.end.term > kFoundingTerm && !IsAlone(longest);
}

bool IsOfUnusedEra(uint64_t term, const ElectionState& member,
                   std::span<const ElectionState> heard) {
  return std::ranges::all_of(AllLogs(member, heard), [&](const EtcdLog* log) {
    return EraOf(log->end.term) < EraOf(term);
  });
}

bool MayHoldLostWrite(const EtcdLog& log, std::span<const ElectionState> others) {
  if (log.end.term <= kFoundingTerm) return false;
  const EtcdLog longest = Longest(AllLogs({}, others));
  if (longest.identity.cluster != log.identity.cluster) return true;  // Or no other was heard.
  if (TellsFleet(longest, /*expects_marks=*/false) &&
      TellsFleet(log, longest.fleet.is_on_every_disk) && log.fleet.token != longest.fleet.token) {
    return true;
  }
  // A lone voter confirms writes by itself, and comes to the same terms again from an old disk. So
  // others with a quorum of their own may have another history, however alike its terms.
  if (IsAlone(log) && !IsAlone(longest)) return true;
  if (longest.TermAt(std::max(longest.first_index(), log.end.index)) == log.end.term) return false;
  // Only a later leader of the same era is sure to have had all that was confirmed before it. The
  // era's number does not show that, since two histories often draw the same one.
  const bool was_succeeded = std::ranges::any_of(longest.terms, [&](const auto& it) {
    return it.second > log.end.term && it.second - log.end.term <= kMostElectionsBetween;
  });
  return !was_succeeded || log.committed > longest.end.index ||
         DifferAt(log.committed, log, longest);
}

bool CanDoWithout(EtcdLogEnd end, std::span<const ElectionState> others) {
  const Logs logs = AllLogs({}, others);
  const EtcdLog longest = Longest(logs);
  const auto has_a_witness = [&](const Voters& it) { return 2 * CountIn(it, logs) >= it.size(); };
  return VotesIn(longest, longest) && std::ranges::all_of(longest.rosters, has_a_witness) &&
         longest.TermAt(std::max(longest.first_index(), end.index)) == end.term;
}

std::optional<Vacancy> FindVacancy(const std::string& peer_url, const ElectionState& member,
                                   std::span<const ElectionState> others) {
  if (HasVote(member, others)) return std::nullopt;
  const Logs logs = AllLogs(member, others);
  const EtcdLog longest = Longest(logs);
  // Not one that is blank, or has yet to catch up. One that knows of its own removal is a witness.
  Logs witnesses = logs;
  std::erase_if(witnesses, [&](const EtcdLog* log) {
    return !VotesIn(*log, *log) && log->committed <= longest.committed;
  });

  std::optional<Vacancy> vacancy;
  bool loses_nothing = VotesIn(longest, longest);
  for (const Voters& voters : longest.rosters) {
    loses_nothing &= 2 * CountIn(voters, witnesses) >= voters.size();
    if (2 * CountIn(voters, logs) > voters.size()) continue;
    for (const auto& [id, url] : voters) {
      if (url == peer_url) vacancy = {{.cluster = longest.identity.cluster, .member = id}};
    }
  }
  if (vacancy) vacancy->loses_nothing = loses_nothing || BugPlanted("etcd.any_survivor");
  return vacancy;
}

}  // namespace coppice::tree
