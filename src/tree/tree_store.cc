#include "tree/tree_store.h"

#include <absl/random/random.h>

#include "base/cause.h"
#include "base/invariant.h"
#include "tree/backup_marks.h"
#include "tree/check.h"
#include "tree/cold_plans.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"

namespace coppice::tree {

using Company = Writer::Company;

namespace {

uint64_t LabelBytes(const Settings& settings) {
  constexpr uint64_t kFramingBytes = 6;
  uint64_t bytes = 0;
  for (const auto& [key, value] : settings.labels()) {
    bytes += key.size() + value.size() + kFramingBytes;
  }
  return bytes;
}

bool IsOverQuota(const absl::Status& status) { return CauseOf(status) == Cause::kOverQuota; }
template <typename T>
bool IsOverQuota(const absl::StatusOr<T>& result) {
  return IsOverQuota(result.status());
}

// A refusal compares no key in etcd, so the mirror may have missed a prune at another host.
template <typename Commit>
std::invoke_result_t<Commit> CommitUnderQuota(TreeView& journal, Commit commit) {
  if (auto result = commit(); !IsOverQuota(result)) return result;
  RETURN_IF_ERROR(journal.CatchUp());
  return commit();
}

}  // namespace

// Sixty bits, in letters that are hard to misread.
constexpr size_t kIdLength = 12;
constexpr std::string_view kIdLetters = "0123456789abcdefghjkmnpqrstvwxyz";

bool IsClusterId(std::string_view text) {
  return text.size() == kIdLength && text.find_first_not_of(kIdLetters) == std::string_view::npos;
}

ClusterId NewClusterId() {
  thread_local absl::BitGen random;
  ClusterId id(kIdLength, ' ');
  for (char& letter : id) letter = kIdLetters[absl::Uniform<size_t>(random, 0, kIdLetters.size())];
  return id;
}

std::string TreeStore::IssueReceipt() const {
  return parts_->receipts.Issue(parts_->witness->latest_write());
}

std::string TreeStore::ProcessToken() const { return parts_->receipts.token(); }

std::optional<absl::Status> TreeStore::CheckOwnReceipt(std::string_view receipt) const {
  return parts_->receipts.CheckIfOwn(receipt);
}

absl::Status TreeStore::RecordRefusal(const Attempt& attempt) {
  // Only a client that says so is known to have made another attempt, so those have more room.
  const uint64_t held_bytes = Read([](const Tree& tree) { return tree.claim_bytes(); });
  if (attempt.number == 0 && !space().CheckRoomToClaim(2 * held_bytes, 0).ok()) return {};
  if (held_bytes > 2 * space().claims_limit_bytes()) {
    return absl::UnavailableError("etcd has no room to record another refusal. Send it again.");
  }
  return parts_->Commit(
      [&](Planner planner) { return PlanRefusal(planner.tree, attempt, planner.writes); },
      Company::kChore);
}

absl::StatusOr<Group> TreeStore::Create(const CreateRequest& request) {
  const auto plan = [&](Planner planner) -> absl::StatusOr<Group> {
    RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, request.request_id));
    ASSIGN_OR_RETURN(Group group, planner.Create(request));
    RETURN_IF_ERROR(parts_->CheckRoomForNodes(planner, FamilyOf(request.settings)));
    if (planner.writes.operations() == 0) return group;
    RETURN_IF_ERROR(SpendQuota(planner.tree, request.settings.user(), UsageOf(request.settings),
                               planner.writes));
    return group;
  };
  return CommitUnderQuota(*this,
                          [&] { return parts_->Commit(plan, Company::kUrgent, request.attempt); });
}

absl::Status TreeStore::Restore(const RestoreRequest& request, const Attempt& attempt) {
  const int64_t frozen = Read([](const Tree& tree) { return tree.RevisionOf(keys::kFrozen); });
  if (frozen != 0) {
    const KeyRange cold{keys::Of(keys::kColdClusters, request.node.id())};
    ASSIGN_OR_RETURN(const std::vector<KeyValue> found, parts_->ReadRanges({&cold, 1}));
    if (!found.empty()) {
      return absl::AlreadyExistsError(
          fmt::format("The fleet has a cold cluster {} already.", request.node.id()));
    }
  }
  return parts_->Commit(
      [&](Planner planner) {
        RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, ""));
        const ClusterId& id = request.node.id();
        if (planner.tree.Find(id) == nullptr && planner.tree.RevisionOf(keys::kFrozen) != frozen) {
          return WentCold(id);
        }
        RETURN_IF_ERROR(planner.Restore(request));
        return parts_->CheckRoomForNodes(planner, FamilyOf(request.node.settings()));
      },
      Company::kUrgent, attempt);
}

absl::StatusOr<BackupMarks> TreeStore::SetBackupMarks(std::span<const std::string> names) {
  const auto read = [&] { return ReadBackupMarks(parts_->etcd); };
  ASSIGN_OR_RETURN(BackupMarks present, parts_->Patiently(read));
  if (names.empty()) return present;
  const auto plan = [&](Planner planner) {
    PlanBackupMarks(planner.tree, present, names, planner.writes);
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(parts_->Commit(plan));
  return parts_->Patiently(read);
}

absl::StatusOr<Group> TreeStore::Fork(const ForkRequest& request) {
  ASSIGN_OR_RETURN(std::vector<Group> groups, ForkTogether({&request, 1}));
  return std::move(groups[0]);
}

absl::StatusOr<std::vector<Group>> TreeStore::ForkTogether(std::span<const ForkRequest> requests) {
  INVARIANT(!requests.empty() && requests.size() <= kMaxForksTogether);
  const ForkRequest& first = requests[0];
  // A parent that is gone is the plan's to judge, since this may be a retry.
  absl::Status revealed = parts_->Reveal(first.parent, first.cut);
  if (absl::IsInternal(revealed) || absl::IsUnavailable(revealed)) return revealed;
  const auto plan = [&](Planner planner) -> absl::StatusOr<std::vector<Group>> {
    std::vector<Group> groups;
    for (const ForkRequest& request : requests) {
      INVARIANT(request.parent == first.parent && KeyOf(request.cut) == KeyOf(first.cut));
      const bool is_retry = planner.tree.FindRequest(request.request_id) != nullptr;
      if (is_retry && requests.size() > 1) return RequestIdReused(request.request_id);
      if (!is_retry) RETURN_IF_ERROR(revealed);
      RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, request.request_id));
      ASSIGN_OR_RETURN(groups.emplace_back(), planner.Fork(request));
    }
    RETURN_IF_ERROR(parts_->CheckRoomForNodes(planner, FamilyOf(first.settings)));
    if (planner.writes.operations() == 0) return groups;
    Usage added;
    for (const ForkRequest& request : requests) {
      INVARIANT(request.settings.user() == first.settings.user());
      RETURN_IF_ERROR(tree::CheckAttempt(planner.tree, request.attempt, planner.writes));
      added.Add(UsageOf(request.settings, std::ssize(request.members)));
    }
    RETURN_IF_ERROR(SpendQuota(planner.tree, first.settings.user(), added, planner.writes));
    return groups;
  };
  return CommitUnderQuota(*this, [&] { return parts_->Commit(plan, Company::kUrgent); });
}

absl::Status TreeStore::Update(std::span<const ClusterId> ids,
                               const std::function<void(Settings&)>& edit,
                               const std::string& request_id, uint64_t request_digest,
                               const Attempt& attempt) {
  const auto plan = [&](Planner planner) -> absl::Status {
    // Only labels are held to the share, so that a full family can still be paused or protected.
    std::map<uint64_t, uint64_t> growth;
    std::map<std::string, Usage> added;  // By a resumption.
    const auto weighed_edit = [&](Settings& settings) {
      const uint64_t before = LabelBytes(settings);
      added[settings.user()].Add(UsageOf(settings), -1);
      edit(settings);
      added[settings.user()].Add(UsageOf(settings));
      growth[FamilyOf(settings)] += std::max(LabelBytes(settings), before) - before;
    };
    RETURN_IF_ERROR(planner.Update(ids, weighed_edit, request_id, request_digest).status());
    for (const auto& [family, bytes] : growth) {
      RETURN_IF_ERROR(parts_->CheckRoomToGrow(planner.tree, family, bytes));
    }
    for (const auto& [user, usage] : added) {
      RETURN_IF_ERROR(SpendQuota(planner.tree, user, usage, planner.writes));
    }
    return absl::OkStatus();
  };
  return CommitUnderQuota(*this, [&] { return parts_->Commit(plan, Company::kChore, attempt); });
}

absl::Status TreeStore::UpdateLife(const Life& life, const std::function<void(Settings&)>& edit) {
  const auto plan = [&](Planner planner) {
    RETURN_IF_ERROR(FindLive(planner.tree, life).status());
    return planner.Update({&life.id, 1}, edit, /*request_id=*/"", /*request_digest=*/0).status();
  };
  return parts_->Commit(plan, Company::kChore);
}

absl::StatusOr<std::vector<ClusterId>> TreeStore::Prune(std::span<const ClusterId> ids,
                                                        const PruneOptions& how) {
  const Company company = how.recursive ? Company::kAmongChores : Company::kChore;
  ASSIGN_OR_RETURN(const Group pruned,
                   parts_->Commit([&](Planner planner) { return planner.Prune(ids, how); }, company,
                                  how.attempt));
  return std::vector(pruned.members().begin(), pruned.members().end());
}

absl::StatusOr<std::vector<ClusterId>> TreeStore::PruneExpired() {
  const bool is_janitor = parts_->IsJanitor();
  const auto expired = [&](const Tree& tree) {
    std::vector<ClusterId> ids;
    BatchLimit limit;
    for (const auto& [due_ms, node] : tree.expiring()) {
      if (due_ms > tree.clock_ms()) break;
      const bool is_orphan = !tree.IsAlive(node->owner());
      if (node->owner() != parts_->name() && !(is_orphan && is_janitor)) continue;
      if (!limit.Admit(node)) break;
      ids.push_back(node->id());
    }
    return ids;
  };
  if (Read(expired).empty()) return std::vector<ClusterId>();
  ASSIGN_OR_RETURN(
      const Group pruned,
      parts_->Commit([&](Planner planner) { return planner.Prune(expired(planner.tree), {}); },
                     Company::kChore));
  return std::vector(pruned.members().begin(), pruned.members().end());
}

absl::Status TreeStore::Claim(const InputClaim& claim) {
  const auto plan = [&](Planner planner) {
    const Tree& tree = planner.tree;
    if (tree.FindRequest(claim.request_id) == nullptr) {
      const uint64_t own_bytes =
          claim.targets.empty() ? 0 : tree.ClaimBytesOf(ClusterOfTarget(claim.targets[0]));
      // A request with a drawn id can do without, so it takes a quarter of the room at most.
      // At half, RecordRefusal would begin to leave refusals out.
      const uint64_t weight = claim.request_id.starts_with(kRandomIdPrefix) ? 4 : 1;
      RETURN_IF_ERROR(space().CheckRoomToClaim(weight * tree.claim_bytes(), weight * own_bytes));
    }
    return planner.Claim(claim);
  };
  // A retry finds its claim in the mirror, and needs no write.
  Writes writes;
  RETURN_IF_ERROR(Read([&](const Tree& tree) { return plan({parts_->name(), tree, writes}); }));
  return writes.puts.empty() ? absl::OkStatus() : parts_->Commit(plan, Company::kUrgent);
}

absl::StatusOr<std::vector<ClusterId>> TreeStore::Rebind(const std::string& signature,
                                                         const std::string& host,
                                                         const Attempt& attempt) {
  std::vector<ClusterId> rebound;
  for (std::vector<Node> batch;;) {
    const auto plan = [&](Planner planner) -> absl::Status {
      ASSIGN_OR_RETURN(batch, planner.RebindSome(signature, host));
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(parts_->Commit(plan, Company::kAlone, attempt));
    if (batch.empty()) return rebound;
    for (const Node& node : batch) {
      if (!node.pruned()) rebound.push_back(node.id());
    }
  }
}

absl::Status TreeStore::Collect() {
  return parts_->Patiently([&] { return parts_->collector->Collect(); });
}

absl::StatusOr<std::vector<std::string>> TreeStore::Check() {
  return parts_->Patiently([&] { return CheckJournal(parts_->etcd); });
}

}  // namespace coppice::tree
