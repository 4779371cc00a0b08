#include "etcd_supervisor/catch_up.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/open_file.h"
#include "base/units.h"
#include "etcd_supervisor/etcd_database.h"

namespace coppice::tree {
namespace {

namespace fs = std::filesystem;

struct FetchedSnapshot {
  fs::path folder;
  EtcdLogEnd last;
  EtcdDatabase database;
  bool has_longest_log = false;  // Of the member that it came from.
};

// An etcd writes to its database as it starts, and then no more until it has a quorum.
absl::StatusOr<FetchedSnapshot> FetchAndRead(const fs::path& folder, const OtherMembers& others,
                                             size_t source) {
  constexpr int kTries = 3;
  absl::StatusOr<EtcdLogEnd> last = absl::AbortedError("");
  for (int tries = 0; tries < kTries && absl::IsAborted(last.status()); ++tries) {
    last = FetchEtcdSnapshot(folder, std::bind_front(others.read_snapshot, source));
  }
  RETURN_IF_ERROR(last.status());
  ASSIGN_OR_RETURN(EtcdDatabase database, EtcdDatabase::Read(folder / "snap/db"));
  if (database.applied_index() < last->index)
    return absl::DataLossError("it is older than its snapshot");
  return FetchedSnapshot{folder, *last, std::move(database)};
}

// Whether another has the same records as `claim`, and has come as far as `revision`.
bool IsBorneOut(const FetchedSnapshot& claim, std::span<const FetchedSnapshot> all,
                int64_t revision) {
  return std::ranges::any_of(all, [&](const FetchedSnapshot& it) {
    return &it != &claim &&
           it.database.revision() >= std::min(revision, claim.database.revision()) &&
           it.database.AgreesWith(claim.database).value_or(false);
  });
}

bool IsUndisputed(const FetchedSnapshot& claim, std::span<const FetchedSnapshot> all) {
  return std::ranges::all_of(all, [&](const FetchedSnapshot& it) {
    return it.database.AgreesWith(claim.database).value_or(true) ||
           IsBorneOut(claim, all, it.database.revision());
  });
}

absl::StatusOr<FetchedSnapshot> FetchSoundSnapshot(const fs::path& scratch,
                                                   const ElectionState& member,
                                                   const OtherMembers& others) {
  const std::vector<size_t> holders = ListHoldersOfLongestLog(member, others.states);
  std::vector<FetchedSnapshot> whole;
  std::vector<std::string> reasons;
  bool keeps_changing = false;
  for (size_t i = 0; i < others.states.size(); ++i) {
    if (!others.states[i].log) continue;
    absl::StatusOr<FetchedSnapshot> fetched = FetchAndRead(scratch / std::to_string(i), others, i);
    if (absl::IsCancelled(fetched.status()) || absl::IsResourceExhausted(fetched.status())) {
      return fetched.status();
    }
    keeps_changing |= absl::IsAborted(fetched.status());
    if (fetched.ok()) {
      whole.emplace_back(*std::move(fetched)).has_longest_log = std::ranges::count(holders, i) > 0;
    } else {
      reasons.push_back(
          fmt::format("At {}: {}.", others.addresses[i], std::string(fetched.status().message())));
    }
  }
  for (FetchedSnapshot& claim : whole) {
    if (claim.has_longest_log && IsUndisputed(claim, whole)) return std::move(claim);
  }
  if (std::ranges::any_of(whole, &FetchedSnapshot::has_longest_log)) {
    reasons.emplace_back("Those that are whole differ, and a copy would outvote the right one.");
  }
  return absl::Status(
      keeps_changing ? absl::StatusCode::kAborted : absl::StatusCode::kDataLoss,
      fmt::format("This member is too far behind to vote without another's database, and has found "
                  "none to trust. {}",
                  fmt::join(reasons, " ")));
}

// Two logs are alike up to `index` if their entries after this one are. A request's entry has the
// time at which its member started, so no other history has the same.
uint64_t BeginningOfComparison(const EtcdLog& a, const EtcdLog& b, uint64_t index) {
  constexpr uint64_t kEntriesCompared = 16;  // A leader's first entry is empty.
  return std::max({a.first_index(), b.first_index(), index - std::min(index, kEntriesCompared)});
}

// The plan goes by terms, which two foundings may have in common.
absl::Status CheckIsOneHistory(const fs::path& folder, const EtcdLog& own,
                               const OtherMembers& others, const CatchUp& plan) {
  const EtcdLog theirs = others.states[plan.holder].log.value_or(EtcdLog());
  const uint64_t after = BeginningOfComparison(own, theirs, plan.after);
  if (after >= plan.after) return absl::OkStatus();
  const EtcdLogEnd last{own.TermAt(plan.after).value_or(0), plan.after};
  ASSIGN_OR_RETURN(const auto expected, ReadEtcdEntries(folder, after, last));
  ASSIGN_OR_RETURN(const auto found, others.read_entries(plan.holder, after, last));
  return found == expected ? absl::OkStatus() : absl::FailedPreconditionError(kTwoHistories);
}

}  // namespace

absl::Status CopyAuditedSnapshot(const fs::path& folder, const ElectionState& member,
                                 const OtherMembers& others) {
  const EtcdLog own = member.log.value_or(EtcdLog());
  const fs::path scratch = folder.string() + "-unaudited";
  std::error_code error;
  for (const fs::path& stale : {folder, scratch}) {
    if (fs::remove_all(stale, error); error) return FileError(error.value(), "remove", stale);
  }
  const absl::Cleanup tidy = [&] { fs::remove_all(scratch, error); };
  ASSIGN_OR_RETURN(const FetchedSnapshot sound, FetchSoundSnapshot(scratch, member, others));
  RETURN_IF_ERROR(WriteBlankEtcdLog(sound.folder, own.identity));
  RETURN_IF_ERROR(RaiseEtcdTerm(sound.folder, own.current_term));
  RETURN_IF_ERROR(AppendEtcdSnapshot(sound.folder, sound.last));
  fs::permissions(sound.folder, fs::perms::owner_all, error);
  if (!error) fs::rename(sound.folder, folder, error);
  return error ? FileError(error.value(), "rename", sound.folder) : SyncFolder(folder);
}

absl::Status CopyMissingEntries(const fs::path& folder, const OtherMembers& others, Mutex& disk,
                                std::function<absl::Status()> before_writing) {
  ElectionState own;
  ASSIGN_OR_RETURN(own.log, ReadEtcdLog(folder));
  if (!IsBehind(own, others.states)) return absl::OkStatus();
  std::optional<CatchUp> plan = PlanCatchUp(own, others.states);
  if (!plan) return absl::UnavailableError("The others no longer have what this member lacks.");
  RETURN_IF_ERROR(CheckIsOneHistory(folder, own.log.value_or(EtcdLog()), others, *plan));
  // An append reads the file that it adds to, so each takes as much as all before it, within
  // reason.
  constexpr uint64_t kMostBytesAtOnce = 128_MiB;
  for (uint64_t copied_bytes = 0; plan->after < plan->last.index;) {
    const uint64_t goal_bytes = copied_bytes + std::min(copied_bytes, kMostBytesAtOnce);
    std::vector<std::string> entries;
    do {
      ASSIGN_OR_RETURN(std::vector<std::string> more,
                       others.read_entries(plan->holder, plan->after + entries.size(), plan->last));
      if (more.empty()) break;
      for (std::string& entry : more) copied_bytes += entries.emplace_back(std::move(entry)).size();
    } while (copied_bytes < goal_bytes && plan->after + entries.size() < plan->last.index);
    Lock lock(disk);
    if (before_writing) RETURN_IF_ERROR(std::exchange(before_writing, {})());
    ASSIGN_OR_RETURN(const EtcdLogEnd end, AppendEtcdEntries(folder, entries, plan->committed));
    plan->after = end.index;
  }
  return absl::OkStatus();
}

bool HaveSameEntries(const fs::path& folder, const EtcdLog& log, const OtherMembers& others) {
  bool has_asked = false;
  bool has_found = false;
  for (size_t i = 0; i < others.states.size(); ++i) {
    const EtcdLog theirs = others.states[i].log.value_or(EtcdLog());
    const uint64_t index =
        theirs.TermAt(log.end.index) == log.end.term ? log.end.index : log.committed;
    const std::optional<uint64_t> term = log.TermAt(index);
    if (!term || theirs.TermAt(index) != term) continue;
    const uint64_t after = BeginningOfComparison(log, theirs, index);
    if (after == index) continue;
    has_asked = true;
    const auto found = others.read_entries(i, after, {*term, index});
    if (!found.ok()) continue;
    if (found != ReadEtcdEntries(folder, after, {*term, index})) return false;
    has_found = true;
  }
  return has_found || !has_asked;
}

}  // namespace coppice::tree
