#include "tree/standing.h"

#include <algorithm>
#include <vector>

#include "base/fault_point.h"

namespace coppice::tree {
namespace {

using Logs = std::vector<const EtcdLog*>;

// Those of the member and of the others that are `wanted`.
Logs LogsOf(const Standing& member, std::span<const Standing> others, auto wanted) {
  Logs logs;
  if (member.log) logs.push_back(&*member.log);
  for (const Standing& other : others) {
    if (other.log && wanted(other)) logs.push_back(&*other.log);
  }
  return logs;
}

Logs AllLogs(const Standing& member, std::span<const Standing> others) {
  return LogsOf(member, others, [](const Standing&) { return true; });
}

bool VotesIn(const EtcdLog& log, const EtcdLog& authority) {
  return std::ranges::any_of(authority.rosters,
                             [&](auto& voters) { return voters.contains(log.identity.member); });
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
  return longest;
}

// A founder has no identity until it first runs, and until one has run there is no roster.
bool HasVote(const EtcdLog& log, const EtcdLog& longest) {
  return log.identity.member == 0 || longest.rosters.empty() || VotesIn(log, longest);
}

}  // namespace

bool IsBehind(const Standing& member, std::span<const Standing> others) {
  return !member.log || member.log->end < Longest(AllLogs(member, others)).end;
}

bool HasVote(const Standing& member, std::span<const Standing> others) {
  return member.log && HasVote(*member.log, Longest(AllLogs(member, others)));
}

bool MayResume(const Standing& member, std::span<const Standing> others) {
  if (!HasVote(member, others)) return false;
  if (!IsBehind(member, others) || BugPlanted("etcd.any_majority")) return true;
  const EtcdLog longest = Longest(AllLogs(member, others));
  const Logs behind = LogsOf(member, others, [&](const Standing& other) {
    return other.takes_part && other.log && other.log->end < longest.end;
  });
  // An old disk may be from a time of fewer voters.
  for (const EtcdLog* log : behind) {
    for (const Voters& voters : log->rosters) {
      if (2 * CountIn(voters, behind) > voters.size()) return false;
    }
  }
  const size_t votes =
      std::ranges::count_if(behind, [&](auto* it) { return HasVote(*it, longest); });
  return 2 * votes <= others.size() + 1;
}

bool MayResumeWithoutOne(const Standing& member, std::span<const Standing> heard) {
  if (!MayResume(member, heard)) return false;
  if (BugPlanted("etcd.any_majority")) return true;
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
  Logs running = LogsOf(member, heard, [](const Standing& other) { return other.takes_part; });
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

uint64_t FirstTermOfNextEra(const Standing& member, std::span<const Standing> heard) {
  constexpr uint64_t kTermsInAnEra = uint64_t{1} << 32;  // An election takes a second or more.
  uint64_t latest = member.reserved_term;
  for (const Standing& other : heard) latest = std::max(latest, other.reserved_term);
  for (const EtcdLog* log : AllLogs(member, heard)) latest = std::max(latest, log->current_term);
  return (latest / kTermsInAnEra + 1) * kTermsInAnEra;
}

std::optional<Vacancy> FindVacancy(const std::string& peer_url, const Standing& member,
                                   std::span<const Standing> others) {
  if (HasVote(member, others)) return std::nullopt;
  const Logs logs = AllLogs(member, others);
  const EtcdLog longest = Longest(logs);
  Logs witnesses = logs;  // Not one that is blank, or has yet to catch up.
  std::erase_if(witnesses, [](const EtcdLog* log) { return !VotesIn(*log, *log); });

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
