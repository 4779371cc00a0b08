#include "tree/journal.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include "base/fault_point.h"
#include "tree/backup_marks.h"
#include "tree/check.h"
#include "tree/checksum_upgrade.h"
#include "tree/collector.h"
#include "tree/disuse.h"
#include "tree/fleet_id.h"
#include "tree/keys.h"
#include "tree/pending_standbys.h"
#include "tree/periodic.h"
#include "tree/plans.h"
#include "tree/protocol.h"
#include "tree/receipts.h"
#include "tree/registration.h"
#include "tree/replay_plan.h"
#include "tree/rollback_detector.h"
#include "tree/space_keeper.h"
#include "tree/ticker.h"

namespace coppice::tree {

using namespace std::chrono_literals;
using Company = Writer::Company;

constexpr auto kMeasureEvery = 500ms;
constexpr auto kWitnessEvery = 500ms;
constexpr auto kUpgradeEvery = 500ms;
constexpr auto kLookForLeaderEvery = 10s;
// The host that publishes standbys may be lost. After so many of its periods, owners do it.
constexpr int kBatchesAwaited = 4;
constexpr std::chrono::milliseconds kCompactWhenTightEvery = 1s;

namespace {

const absl::Status& StatusOf(const absl::Status& status) { return status; }
template <typename T>
const absl::Status& StatusOf(const absl::StatusOr<T>& result) {
  return result.status();
}

uint64_t LabelBytes(const Settings& settings) {
  constexpr uint64_t kFramingBytes = 6;
  uint64_t bytes = 0;
  for (const auto& [key, value] : settings.labels()) {
    bytes += key.size() + value.size() + kFramingBytes;
  }
  return bytes;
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

// In the order in which they start. Each uses only those before it, except that the mirror tells
// the logs what to forget and the registration tells the writer when it is deposed.
struct Journal::Parts {
  explicit Parts(JournalOptions journal_options)
      : options(std::move(journal_options)),
        etcd(options.etcd, options.credentials),
        space(etcd, options.etcd, options.credentials) {}

  ~Parts() {
    if (writer) writer->Close();
    collecting = {};
    compacting = {};
    measuring = {};
    ticking = {};
    upgrading = {};
    seeking_leader = {};
    publishing = {};
    witnessing = {};
    if (registration) registration->Resign();
    writer.reset();
    mirror.reset();
    if (started) witness->Save();
  }

  absl::Status Start() {
    ASSIGN_OR_RETURN(const auto voters, etcd.ListVoters());
    ASSIGN_OR_RETURN(witness, RollbackDetector::Open(options.witness_file, name(),
                                                     /*has_one_member=*/voters.size() == 1));
    absl::Status verdict = witness->Check(etcd);
    if (IsRollback(verdict)) return verdict;
    RETURN_IF_ERROR(MakeRoomToRegister());  // A check may need room too.
    RETURN_IF_ERROR(verdict);
    RETURN_IF_ERROR(ChecksumUpgrade::AskIfNeeded(etcd));
    // Registering comes first: once it has moved the fence, what we load can no longer change.
    ASSIGN_OR_RETURN(registration, Registration::Claim(etcd, options.host, options.lease));
    FaultPoint("journal.registered");
    ASSIGN_OR_RETURN(receipts, Receipts::Begin(etcd, registration->host()));
    const auto refute = [this](std::string_view host) {
      if (host == name()) registration->RenewNow();
    };
    ASSIGN_OR_RETURN(mirror, Mirror::Open(etcd, *witness, std::bind_front(&Parts::OnChange, this),
                                          options.on_gap, refute));
    // The mirror tells only of accusations that come after it has loaded.
    if (mirror->Read([&](const Tree& tree) { return tree.accused().contains(name()); })) {
      refute(name());
    }
    logs.emplace(etcd, *mirror, name());
    RETURN_IF_ERROR(logs->Load());
    started = true;
    writer.emplace(etcd, *mirror, *logs, *witness, registration->host(), options.patience,
                   options.check_etcd, options.on_deposed);
    registration->Keep(options.is_stuck, [this] {
      if (!witness->Check(etcd).ok()) return;  // An old etcd has an earlier process's record.
      // The writer logs before it tells, and the log may be what the host is stuck on.
      if (options.is_stuck() && options.on_deposed) options.on_deposed();
      writer->Depose();
    });
    witnessing = Periodically(kWitnessEvery, [this] { witness->Save(); });
    collector.emplace(etcd, *mirror, *writer, registration->host(), options);
    disuse.emplace(*mirror, *writer, name(), options.forget_after);
    collecting = Periodically(options.collect_every, [this] {
      disuse->Observe();
      if (!IsJanitor()) return;
      // The next round tries again.
      disuse->ForgetOverdue().IgnoreError();
      collector->Collect().IgnoreError();
    });
    compacting = Periodically(std::min(options.compact_every, kCompactWhenTightEvery),
                              [this] { Compact(); });
    measuring = Periodically(kMeasureEvery, [this] {
      if (space.Measure(/*sparingly=*/IsFleetLarge()).ok())
        space.Maintain(IsJanitor()).IgnoreError();
    });
    ticking = Periodically(Ticker::kPeriod, [this, ticker = Ticker(*mirror, *writer)]() mutable {
      const auto limit = IsDeputy() ? Ticker::kDeputyStepsInAfter : Ticker::kNeglectedAfter;
      if (options.is_serving() && (IsJanitor() || ticker.IsNeglected(limit)))
        ticker.Tick().IgnoreError();
    });
    upgrading = Periodically(kUpgradeEvery, [this] { UpgradeChecksums(); });
    seeking_leader = Periodically(kLookForLeaderEvery, [this] {
      // A host's watch goes where its writes do.
      if (options.etcd.size() > 1 && !IsFleetLarge()) etcd.PreferLeader();
    });
    publishing = Periodically(options.publish_standbys_every, [this] {
      if (IsFleetLarge() && IsJanitor() && writer->Health().ok()) {
        PublishPendingStandbys(etcd).IgnoreError();
      }
    });
    return absl::OkStatus();
  }

  bool IsFleetLarge() const {
    return mirror->Read([](const Tree& tree) { return tree.hosts().size(); }) >
           options.most_hosts_in_small_fleet;
  }

  // Whether the tree came to have a pending standby in time.
  bool AwaitPublished(const ClusterId& id, const Standby& standby) const {
    const std::string record = standby.SerializeAsString();
    return mirror->AwaitFor(kBatchesAwaited * options.publish_standbys_every,
                            [&](const Tree& tree) {
                              const Standby* found = tree.FindStandby(id);
                              return found != nullptr && found->SerializeAsString() == record;
                            });
  }

  // The next round goes on, or tries again.
  void UpgradeChecksums() {
    const auto is_asked = [](const Tree& tree) {
      return tree.RevisionOf(keys::kChecksumCursor) != 0;
    };
    if (!mirror->Read(is_asked) || !IsJanitor() || !writer->Health().ok()) return;
    if (!upgrade) upgrade.emplace(options.etcd, options.credentials);
    const auto end = std::chrono::steady_clock::now() + kUpgradeEvery;
    while (std::chrono::steady_clock::now() < end && space.space().CheckRoom().ok()) {
      if (!upgrade->Step().value_or(false)) return;
    }
  }

  // A full etcd grants no lease, so if no host is running, one that starts must see to it.
  absl::Status MakeRoomToRegister() {
    RETURN_IF_ERROR(space.Measure());
    if (!space.space().alarm) return absl::OkStatus();
    ASSIGN_OR_RETURN(const auto alive, etcd.Read(KeyRange::Under(keys::kAlive)));
    const absl::Status status = space.Maintain(/*responsible=*/alive.records.empty());
    if (!status.ok()) std::this_thread::sleep_for(options.patience);
    return status.ok() ? status : absl::UnavailableError(status.message());
  }

  // Lets a retry through, since that writes nothing.
  absl::Status CheckRoom(const Tree& tree, const std::string& request_id) const {
    return tree.FindRequest(request_id) ? absl::OkStatus() : space.space().CheckRoom();
  }

  // For a plan that has added clusters to one family.
  absl::Status CheckRoomForNodes(const Planner& planner, uint64_t family) const {
    uint64_t bytes = 0;
    for (const auto& [key, value] : planner.writes.puts) {
      if (key.starts_with(keys::kNodes)) bytes += value.size() + kNodeOverheadBytes;
    }
    return CheckRoomToGrow(planner.tree, family, bytes);
  }

  absl::Status CheckRoomToGrow(const Tree& tree, uint64_t family, uint64_t bytes) const {
    if (bytes == 0) return absl::OkStatus();
    return space.space().CheckRoomForNodes(tree.node_bytes() + bytes,
                                           tree.NodeBytesOf(family) + bytes);
  }

  void OnChange(std::vector<NodeChange> changes) {
    for (const auto& [before, after, revision] : changes) {
      if (started && before && before->owner() == name()) logs->Forget(before->id());
    }
    if (options.on_change) options.on_change(SeparateLives(std::move(changes)));
  }

  // One host does the upkeep for all. It does no harm if two think that they are that one.
  bool IsJanitor() const {
    return mirror->Read([&](const Tree& tree) {
      for (const auto& [other, host] : tree.hosts()) {
        if (tree.IsAlive(other)) return other == name();
      }
      return true;
    });
  }

  // Whether it would be the janitor, but for one other host.
  bool IsDeputy() const {
    return mirror->Read([&](const Tree& tree) {
      int alive = 0;
      for (const auto& [other, host] : tree.hosts()) {
        if (tree.IsAlive(other) && ++alive == 2) return other == name();
      }
      return false;
    });
  }

  // Keeps one period of history, so that a watch that is a little behind need not start afresh.
  void Compact() {
    const auto now = std::chrono::steady_clock::now();
    const bool is_tight = space.space().is_tight();
    if (!IsJanitor() || (!is_tight && now < compacted_at + options.compact_every)) return;
    compacted_at = now;
    // etcd counts pages as free only a write or two after it has compacted them.
    if (is_tight) writer->Sync().IgnoreError();
    if (next_compaction != 0 && !etcd.Compact(next_compaction).ok()) return;
    const auto status = etcd.Status();
    if (!status.ok()) return;
    const int64_t revision = status->header().revision();
    next_compaction = std::exchange(last_seen_revision, revision) != revision ? revision : 0;
  }

  // Commits what `plan` has the planner write, and returns what it returned.
  template <typename Plan>
  auto Commit(Plan plan, Company company = Company::kAlone, const Attempt& attempt = {}) {
    std::invoke_result_t<Plan, Planner> result;
    const absl::Status status = writer->Commit(
        [&](const Tree& tree, Writes& writes) {
          result = plan(Planner{name(), tree, writes, attempt.first_sent_revision});
          if (!StatusOf(result).ok() || writes.operations() == 0) return StatusOf(result);
          return tree::CheckAttempt(tree, attempt, writes);
        },
        company);
    if (!status.ok()) result = status;
    return result;
  }

  // Commits `plan` for as many of the bequests as fit in a transaction, until none is left.
  template <typename Plan>
  absl::Status CommitInBatches(std::span<const Reassignment> bequests, Plan plan) {
    do {
      size_t count = 0;
      RETURN_IF_ERROR(Commit([&](Planner planner) {
        BatchLimit limit;
        count = 0;
        while (count < bequests.size() && limit.Admit(planner.tree.Find(bequests[count].id)))
          ++count;
        return plan(planner, bequests.first(count));
      }));
      bequests = bequests.subspan(count);
    } while (!bequests.empty());
    return absl::OkStatus();
  }

  // Repeats a read while etcd is out of reach, which a change of leader makes it for a moment.
  template <typename Read>
  auto Patiently(Read read) const {
    const auto deadline = std::chrono::steady_clock::now() + options.patience;
    for (;; std::this_thread::sleep_for(20ms)) {
      auto result = read();
      if (!absl::IsUnavailable(StatusOf(result))) return result;
      if (std::chrono::steady_clock::now() > deadline) return result;
    }
  }

  // Zero if this host's lease has lapsed.
  int64_t AliveRevision() const {
    const std::string key = keys::Of(keys::kAlive, name());
    return mirror->Read([&](const Tree& tree) { return tree.RevisionOf(key); });
  }

  const std::string& name() const { return options.host.name(); }

  const JournalOptions options;
  Etcd etcd;
  SpaceKeeper space;
  std::unique_ptr<RollbackDetector> witness;
  std::unique_ptr<Registration> registration;
  Receipts receipts;
  std::unique_ptr<Mirror> mirror;
  std::optional<InputLogs> logs;
  std::atomic<bool> started = false;
  std::optional<Writer> writer;
  std::optional<Collector> collector;
  std::optional<Disuse> disuse;
  std::optional<ChecksumUpgrade> upgrade;
  std::chrono::steady_clock::time_point compacted_at = std::chrono::steady_clock::now();
  int64_t next_compaction = 0;
  int64_t last_seen_revision = 0;
  std::jthread collecting;
  std::jthread compacting;
  std::jthread measuring;
  std::jthread ticking;
  std::jthread upgrading;
  std::jthread seeking_leader;
  std::jthread publishing;
  std::jthread witnessing;
};

absl::StatusOr<std::unique_ptr<Journal>> Journal::Open(const JournalOptions& options) {
  if (options.etcd.empty() || options.host.name().empty()) {
    return absl::InvalidArgumentError("A host needs a name, and the address of etcd.");
  }
  const auto deadline = std::chrono::steady_clock::now() + 2 * options.patience;
  while (true) {
    auto parts = std::make_unique<Parts>(options);
    const absl::Status status = parts->Start();
    if (status.ok()) return std::unique_ptr<Journal>(new Journal(std::move(parts)));
    // A host that gave notice of an old etcd withdraws it as it starts, if it is told to.
    const bool may_pass = absl::IsUnavailable(status) || absl::IsFailedPrecondition(status);
    if (!may_pass || std::chrono::steady_clock::now() > deadline) {
      return WithContext(status, "Cannot open the tree journal");
    }
    std::this_thread::sleep_for(50ms);
  }
}

Journal::Journal(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Journal::~Journal() = default;

Mutex& Journal::tree_mutex() const { return parts_->mirror->mutex(); }
const Tree& Journal::tree() const { return parts_->mirror->tree(); }
const Host& Journal::host() const { return parts_->registration->host(); }
absl::Status Journal::Health() const { return parts_->writer->Health(); }

bool Journal::HasEtcdLostWrites() const { return parts_->witness->has_found_loss(); }

std::string Journal::IssueReceipt() const {
  return parts_->receipts.Issue(parts_->witness->latest_write());
}

absl::Status Journal::CheckReceipt(std::string_view receipt) const {
  return parts_->receipts.Check(receipt);
}

EtcdSpace Journal::space() const { return parts_->space.space(); }

InputAccount Journal::AccountOf(const ClusterId& id) {
  InputAccount account = parts_->logs->AccountOf(id);
  account.space = space();
  return account;
}

int64_t Journal::revision() const { return parts_->mirror->revision(); }

int64_t Journal::latest_revision() const {
  return std::max(revision(), parts_->etcd.latest_revision());
}

uint64_t Journal::transactions() const { return parts_->writer->transactions(); }

std::optional<int64_t> Journal::RevisionAfter(uint64_t transactions) const {
  return parts_->writer->RevisionAfter(transactions);
}

absl::Status Journal::CatchUp() {
  return parts_->Patiently([&] { return parts_->mirror->CatchUp(); }).status();
}

absl::StatusOr<Node> Journal::Get(const ClusterId& id) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, tree().FindLive(id));
  return *node;
}

absl::StatusOr<Node> Journal::Get(const Life& life) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, FindLive(tree(), life));
  return *node;
}

absl::StatusOr<Life> Journal::LifeNow(const ClusterId& id) const {
  Lock lock(tree_mutex());
  ASSIGN_OR_RETURN(const Node* node, tree().FindLive(id));
  return LifeOf(*node);
}

absl::Status Journal::CheckNotReplaced(const Life& life) const {
  Lock lock(tree_mutex());
  if (Find(tree(), life) == tree().Find(life.id)) return absl::OkStatus();
  return FindLive(tree(), life).status();
}

Attempt Journal::NewAttempt() const {
  return {.host = parts_->name(),
          .revision = revision(),
          .timely_until = std::chrono::steady_clock::now() + Attempt::kTimelyFor};
}

absl::Status Journal::CheckAttempt(const Attempt& attempt) const {
  Writes none;
  return Read([&](const Tree& tree) { return tree::CheckAttempt(tree, attempt, none); });
}

absl::Status Journal::RecordRefusal(const Attempt& attempt) {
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

absl::StatusOr<Group> Journal::Create(const CreateRequest& request) {
  return parts_->Commit(
      [&](Planner planner) -> absl::StatusOr<Group> {
        RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, request.request_id));
        ASSIGN_OR_RETURN(Group group, planner.Create(request));
        RETURN_IF_ERROR(parts_->CheckRoomForNodes(planner, FamilyOf(request.settings)));
        return group;
      },
      Company::kUrgent, request.attempt);
}

absl::Status Journal::Restore(const RestoreRequest& request, const Attempt& attempt) {
  return parts_->Commit(
      [&](Planner planner) {
        RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, ""));
        RETURN_IF_ERROR(planner.Restore(request));
        return parts_->CheckRoomForNodes(planner, FamilyOf(request.node.settings()));
      },
      Company::kUrgent, attempt);
}

absl::StatusOr<BackupMarks> Journal::SetBackupMarks(std::span<const std::string> names) {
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

absl::StatusOr<std::string> Journal::FleetId() { return ReadFleetId(parts_->etcd); }

absl::StatusOr<Group> Journal::Fork(const ForkRequest& request) {
  // A parent that is gone is the plan's to judge, since this may be a retry.
  const absl::Status revealed = Reveal(request.parent, request.cut);
  if (absl::IsInternal(revealed) || absl::IsUnavailable(revealed)) return revealed;
  return parts_->Commit(
      [&](Planner planner) -> absl::StatusOr<Group> {
        if (!planner.tree.FindRequest(request.request_id)) RETURN_IF_ERROR(revealed);
        RETURN_IF_ERROR(parts_->CheckRoom(planner.tree, request.request_id));
        ASSIGN_OR_RETURN(Group group, planner.Fork(request));
        RETURN_IF_ERROR(parts_->CheckRoomForNodes(planner, FamilyOf(request.settings)));
        return group;
      },
      Company::kUrgent, request.attempt);
}

absl::Status Journal::Update(std::span<const ClusterId> ids,
                             const std::function<void(Settings&)>& edit,
                             const std::string& request_id, uint64_t request_digest,
                             const Attempt& attempt) {
  return parts_->Commit(
      [&](Planner planner) -> absl::Status {
        // Only labels are held to the share, so that a full family can still be paused or
        // protected.
        std::map<uint64_t, uint64_t> growth;
        const auto weighed_edit = [&](Settings& settings) {
          const uint64_t before = LabelBytes(settings);
          edit(settings);
          growth[FamilyOf(settings)] += std::max(LabelBytes(settings), before) - before;
        };
        RETURN_IF_ERROR(planner.Update(ids, weighed_edit, request_id, request_digest).status());
        for (const auto& [family, bytes] : growth) {
          RETURN_IF_ERROR(parts_->CheckRoomToGrow(planner.tree, family, bytes));
        }
        return absl::OkStatus();
      },
      Company::kChore, attempt);
}

absl::Status Journal::UpdateLife(const Life& life, const std::function<void(Settings&)>& edit) {
  const auto plan = [&](Planner planner) {
    RETURN_IF_ERROR(FindLive(planner.tree, life).status());
    return planner.Update({&life.id, 1}, edit, /*request_id=*/"", /*request_digest=*/0).status();
  };
  return parts_->Commit(plan, Company::kChore);
}

absl::StatusOr<std::vector<ClusterId>> Journal::Prune(std::span<const ClusterId> ids,
                                                      const PruneOptions& how) {
  const Company company = how.recursive ? Company::kAmongChores : Company::kChore;
  ASSIGN_OR_RETURN(const Group pruned,
                   parts_->Commit([&](Planner planner) { return planner.Prune(ids, how); }, company,
                                  how.attempt));
  return std::vector(pruned.members().begin(), pruned.members().end());
}

absl::StatusOr<std::vector<ClusterId>> Journal::PruneExpired() {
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

absl::Status Journal::Claim(const InputClaim& claim) {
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

absl::Status Journal::Append(const Life& life, Input input) {
  if (input.ByteSizeLong() > kMaxPayloadBytes + 1_KiB) {
    return absl::InternalError(
        fmt::format("An input of {} bytes must go by blob.", input.ByteSizeLong()));
  }
  return parts_->logs->Append(life, std::move(input));
}

absl::Status Journal::Reveal(const Life& life, GuestTime instant) {
  return parts_->logs->Reveal(life, ToNs(instant), nullptr);
}

absl::Status Journal::Reveal(const Life& life, const Position& position) {
  return parts_->logs->Reveal(life, position.instant_ns(), &position);
}

absl::Status Journal::RecordDigest(const Life& life, const PagesDigest& digest) {
  return parts_->logs->RecordDigest(life, digest);
}

absl::Status Journal::RecordOrigins(std::span<const OriginDigest> origins) {
  while (!origins.empty()) {
    const std::span batch = origins.first(std::min<size_t>(origins.size(), kMaxGroupSize));
    const auto plan = [&](Planner planner) {
      planner.RecordOrigins(batch);
      return absl::OkStatus();
    };
    RETURN_IF_ERROR(parts_->Commit(plan, Company::kChore));
    origins = origins.subspan(batch.size());
  }
  return absl::OkStatus();
}

absl::Status Journal::RecordTimers(const Life& life, const Timers& timers) {
  return parts_->logs->RecordTimers(life, timers);
}

absl::StatusOr<Timers> Journal::TimersOf(const ClusterId& id) {
  return parts_->Patiently([&] { return parts_->logs->TimersOf(id); });
}

absl::Status Journal::Sync() { return parts_->writer->Sync(); }

absl::StatusOr<Position> Journal::Horizon(const ClusterId& id) {
  return parts_->Patiently([&] { return parts_->logs->Horizon(id); });
}

absl::StatusOr<Position> Journal::RecordedHorizon(const ClusterId& id) {
  ASSIGN_OR_RETURN(const Node node, Get(id));
  return parts_->Patiently([&] { return ReadHorizon(parts_->etcd, node); });
}

absl::StatusOr<ReplayPlan> Journal::RecipeFor(const ClusterId& id, std::optional<Position> until,
                                              const std::set<std::string>& damaged) {
  // An input may be missing because it is still queued, or because the collector has seen a
  // checkpoint that we have not. An empty change to the tree cures both.
  for (int attempts_left = 5;; --attempts_left) {
    Position end;
    ASSIGN_OR_RETURN(end, until ? *until : Horizon(id));
    auto recipe = parts_->Patiently([&]() -> absl::StatusOr<ReplayPlan> {
      ASSIGN_OR_RETURN(ReplayPlan found,
                       Read([&](const Tree& tree) { return Outline(tree, id, end, damaged); }));
      RETURN_IF_ERROR(FetchInputs(parts_->etcd, found));
      RETURN_IF_ERROR(FetchDigests(parts_->etcd, found));
      return found;
    });
    if (!absl::IsDataLoss(recipe.status()) || attempts_left == 0) return recipe;
    RETURN_IF_ERROR(parts_->Commit([](Planner planner) {
      planner.writes.puts[keys::kChanged];
      return absl::OkStatus();
    }));
  }
}

absl::StatusOr<std::vector<GivenInput>> Journal::ReadInputs(const ClusterId& id, uint64_t first,
                                                            uint64_t end) {
  const auto ranges = Read([&](const Tree& tree) { return InputRanges(tree, id, first, end); });
  return parts_->Patiently([&] { return FetchKept(parts_->etcd, ranges, end); });
}

absl::Status Journal::RecordCheckpoint(const Life& life, const Checkpoint& checkpoint) {
  const absl::Status revealed = Reveal(life, checkpoint.position());
  if (!absl::IsNotFound(revealed)) RETURN_IF_ERROR(revealed);
  return parts_->Commit([&](Planner planner) { return planner.RecordCheckpoint(life, checkpoint); },
                        Company::kChore);
}

absl::Status Journal::RecordStandby(const Life& life, const Standby& standby, bool urgent) {
  const std::string published = keys::Of(keys::kStandbys, life.id);
  const std::string pending = keys::Of(keys::kPendingStandbys, life.id);
  const int64_t replaced = Read([&](const Tree& tree) { return tree.RevisionOf(published); });
  const auto was_overtaken = [&](const Tree& tree) {
    const Standby* other = tree.FindStandby(life.id);
    return !urgent && other != nullptr && tree.RevisionOf(published) != replaced &&
           KeyOf(other->cut().position()) > KeyOf(standby.cut().position());
  };
  const auto commit = [&](bool is_pending) {
    const auto plan = [&](Planner planner) {
      RETURN_IF_ERROR(FindOwned(planner.tree, planner.host, life).status());
      if (was_overtaken(planner.tree)) return absl::OkStatus();
      planner.writes.Put(is_pending ? pending : published, standby);
      if (!is_pending) planner.writes.deletes.push_back({pending});
      return absl::OkStatus();
    };
    return parts_->Commit(plan, Company::kChore);
  };
  if (!urgent && parts_->IsFleetLarge()) {
    RETURN_IF_ERROR(commit(/*is_pending=*/true));
    if (parts_->AwaitPublished(life.id, standby)) return absl::OkStatus();
  }
  return commit(/*is_pending=*/false);
}

absl::Status Journal::ForgetCheckpoint(const std::string& manifest) {
  return parts_->Commit([&](Planner planner) {
    planner.ForgetCheckpoint(manifest);
    return absl::OkStatus();
  });
}

absl::Status Journal::RecordEnvironment(const Environment& environment) {
  return parts_->Commit([&](Planner planner) {
    planner.writes.Put(keys::Of(keys::kEnvironments, environment.key()), environment);
    return absl::OkStatus();
  });
}

absl::Status Journal::ForgetEnvironment(const std::string& key) {
  return parts_->Commit([&](Planner planner) {
    planner.writes.deletes.push_back({keys::Of(keys::kEnvironments, key)});
    return absl::OkStatus();
  });
}

absl::Status Journal::RemoveEnvironment(const std::string& name, const std::string& request_id,
                                        uint64_t request_digest, const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.RemoveEnvironment(name, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Company::kAlone, attempt);
}

absl::StatusOr<std::vector<ClusterId>> Journal::Rebind(const std::string& signature,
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

absl::Status Journal::RemoveHost(const std::string& name, const std::string& request_id,
                                 uint64_t request_digest, const Attempt& attempt) {
  const auto plan = [&](Planner planner) {
    return planner.RemoveHost(name, request_id, request_digest).status();
  };
  return parts_->Commit(plan, Company::kAlone, attempt);
}

absl::StatusOr<bool> Journal::Accuse(const std::string& host) {
  RETURN_IF_ERROR(Health());
  const int64_t own_revision = parts_->AliveRevision();
  return own_revision != 0 ? parts_->registration->Accuse(host, own_revision) : false;
}

absl::StatusOr<bool> Journal::Expel(const std::string& host, int64_t revision) {
  RETURN_IF_ERROR(Health());
  const int64_t own_revision = parts_->AliveRevision();
  return own_revision != 0 ? parts_->registration->Expel(host, revision, own_revision) : false;
}

absl::StatusOr<bool> Journal::HasRenewedWithin(const std::string& host, std::chrono::seconds span) {
  return parts_->registration->HasRenewedWithin(host, span);
}

absl::Status Journal::Adopt(const std::string& from_host, std::span<const Reassignment> bequests) {
  return parts_->CommitInBatches(
      bequests, [&](Planner planner, auto batch) { return planner.Adopt(from_host, batch); });
}

absl::Status Journal::EvictOutdatedHosts() {
  for (const std::string& name : Read(OutdatedHosts)) {
    RETURN_IF_ERROR(parts_->Commit([&](Planner planner) {
      PlanEviction(planner.tree, name, planner.writes);
      return absl::OkStatus();
    }));
    spdlog::warn("{} runs an earlier build, and was evicted. Install this build there", name);
  }
  return absl::OkStatus();
}

absl::Status Journal::HandOver(std::span<const ClusterId> ids, const std::string& to_host) {
  return parts_->Commit([&](Planner planner) { return planner.HandOver(ids, to_host); });
}

absl::Status Journal::SetDrained(const std::string& host, bool drained, const Attempt& attempt) {
  return parts_->Commit([&](Planner planner) { return planner.SetDrained(host, drained); },
                        Company::kAlone, attempt);
}

absl::Status Journal::FinishDrain(const std::string& host, int64_t drain_revision) {
  return parts_->Commit([&](Planner planner) { return planner.FinishDrain(host, drain_revision); });
}

absl::Status Journal::Collect() {
  return parts_->Patiently([&] { return parts_->collector->Collect(); });
}

absl::StatusOr<std::vector<std::string>> Journal::Check() {
  return parts_->Patiently([&] { return CheckJournal(parts_->etcd); });
}

}  // namespace coppice::tree
