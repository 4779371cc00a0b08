#include "tree/journal.h"

#include "base/fault_point.h"
#include "tree/history_hold.h"
#include "tree/journal_parts.h"
#include "tree/keys.h"
#include "tree/pending_standbys.h"
#include "tree/periodic.h"
#include "tree/ticker.h"

namespace coppice::tree {

using namespace std::chrono_literals;

constexpr auto kMeasureEvery = 500ms;
constexpr auto kWitnessEvery = 500ms;
constexpr auto kUpgradeEvery = 500ms;
constexpr auto kLookForLeaderEvery = 10s;
// The host that publishes standbys may be lost. After so many of its periods, owners do it.
constexpr int kBatchesAwaited = 4;
constexpr std::chrono::milliseconds kCompactWhenTightEvery = 1s;

JournalParts::JournalParts(JournalOptions journal_options)
    : options(std::move(journal_options)),
      etcd(options.etcd, options.credentials),
      space(etcd, options.etcd, options.credentials) {}

JournalParts::~JournalParts() {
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

absl::Status JournalParts::Start() {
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
  ASSIGN_OR_RETURN(mirror,
                   Mirror::Open(etcd, *witness, std::bind_front(&JournalParts::OnChange, this),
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
  const auto is_stuck = [this] { return options.is_stuck() || writer->is_shut_out(); };
  registration->Keep(is_stuck, [this] {
    if (!witness->Check(etcd).ok()) return;  // An old etcd has an earlier process's record.
    // The writer logs before it tells, and the log may be what the host is stuck on.
    if (options.is_stuck() && options.on_deposed) options.on_deposed();
    writer->Depose();
  });
  witnessing = Periodically(kWitnessEvery, [this] { witness->Save(); });
  collector.emplace(etcd, *mirror, *writer, registration->host(), options);
  disuse.emplace(*mirror, *writer, name(), options.forget_after, options.forget_ephemeral_after);
  collecting = Periodically(options.collect_every, [this] {
    disuse->Observe();
    if (!IsJanitor()) return;
    // The next round tries again.
    disuse->ForgetOverdue().IgnoreError();
    collector->Collect().IgnoreError();
  });
  compacting =
      Periodically(std::min(options.compact_every, kCompactWhenTightEvery), [this] { Compact(); });
  measuring = Periodically(kMeasureEvery, [this] {
    if (space.Measure(/*sparingly=*/IsFleetLarge()).ok()) space.Maintain(IsJanitor()).IgnoreError();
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

bool JournalParts::IsFleetLarge() const {
  return mirror->Read([](const Tree& tree) { return tree.hosts().size(); }) >
         options.most_hosts_in_small_fleet;
}

bool JournalParts::AwaitPublished(const ClusterId& id, const Standby& standby) const {
  const std::string record = standby.SerializeAsString();
  return mirror->AwaitFor(kBatchesAwaited * options.publish_standbys_every, [&](const Tree& tree) {
    const Standby* found = tree.FindStandby(id);
    return found != nullptr && found->SerializeAsString() == record;
  });
}

void JournalParts::UpgradeChecksums() {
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

absl::Status JournalParts::MakeRoomToRegister() {
  RETURN_IF_ERROR(space.Measure());
  if (!space.space().alarm) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto alive, etcd.Read(KeyRange::Under(keys::kAlive)));
  const absl::Status status = space.Maintain(/*responsible=*/alive.records.empty());
  if (!status.ok()) std::this_thread::sleep_for(options.patience);
  return status.ok() ? status : absl::UnavailableError(status.message());
}

absl::Status JournalParts::CheckRoom(const Tree& tree, const std::string& request_id) const {
  return tree.FindRequest(request_id) ? absl::OkStatus() : space.space().CheckRoom();
}

absl::Status JournalParts::CheckRoomForNodes(const Planner& planner, uint64_t family) const {
  uint64_t bytes = 0;
  for (const auto& [key, value] : planner.writes.puts) {
    if (key.starts_with(keys::kNodes)) bytes += value.size() + kNodeOverheadBytes;
  }
  return CheckRoomToGrow(planner.tree, family, bytes);
}

absl::Status JournalParts::CheckRoomToGrow(const Tree& tree, uint64_t family,
                                           uint64_t bytes) const {
  if (bytes == 0) return absl::OkStatus();
  return space.space().CheckRoomForNodes(tree.node_bytes() + bytes,
                                         tree.NodeBytesOf(family) + bytes);
}

absl::Status JournalParts::CommitUnderColdGuard(absl::FunctionRef<absl::StatusOr<bool>()> read,
                                                absl::FunctionRef<absl::Status(Planner)> plan) {
  constexpr int kMostAttempts = 50;
  const auto guard_in = [](const Tree& tree) { return tree.RevisionOf(keys::kColdGuard); };
  for (int attempt = 0; attempt < kMostAttempts; ++attempt) {
    const int64_t guard = mirror->Read(guard_in);
    ASSIGN_OR_RETURN(const bool has_work, read());
    if (!has_work) return absl::OkStatus();
    bool is_stale = false;
    RETURN_IF_ERROR(Commit([&](Planner planner) {
      is_stale = guard_in(planner.tree) != guard;
      if (is_stale) return absl::OkStatus();
      planner.writes.expected[keys::kColdGuard] = guard;
      planner.writes.puts[keys::kColdGuard];
      return plan(planner);
    }));
    if (!is_stale) return absl::OkStatus();
  }
  return absl::UnavailableError("Other hosts keep changing the records of cold clusters.");
}

absl::StatusOr<std::vector<KeyValue>> JournalParts::ReadRanges(std::span<const KeyRange> ranges) {
  std::vector<KeyValue> records;
  HistoryHold hold(etcd);
  while (!ranges.empty()) {
    hold.Keep(ranges[0].revision);
    const std::span some = ranges.first(std::min(ranges.size(), Etcd::kMaxRanges));
    absl::StatusOr<Etcd::Snapshot> read = Patiently([&] { return etcd.Read(some); });
    if (absl::IsOutOfRange(read.status())) return absl::UnavailableError(read.status().message());
    RETURN_IF_ERROR(read.status());
    std::ranges::move(read->records, std::back_inserter(records));
    ranges = ranges.subspan(some.size());
  }
  return records;
}

void JournalParts::OnChange(std::vector<NodeChange> changes) {
  for (const auto& [before, after, revision] : changes) {
    if (started && before && before->owner() == name()) logs->Forget(before->id());
  }
  if (options.on_change) options.on_change(SeparateLives(std::move(changes)));
}

bool JournalParts::IsJanitor() const {
  return mirror->Read([&](const Tree& tree) {
    for (const auto& [other, host] : tree.hosts()) {
      if (tree.IsAlive(other)) return other == name();
    }
    return true;
  });
}

bool JournalParts::IsDeputy() const {
  return mirror->Read([&](const Tree& tree) {
    int alive = 0;
    for (const auto& [other, host] : tree.hosts()) {
      if (tree.IsAlive(other) && ++alive == 2) return other == name();
    }
    return false;
  });
}

void JournalParts::Compact() {
  const auto now = std::chrono::steady_clock::now();
  const bool is_tight = space.space().is_tight();
  if (!IsJanitor() || (!is_tight && now < compacted_at + options.compact_every)) return;
  compacted_at = now;
  // etcd counts pages as free only a write or two after it has compacted them.
  if (is_tight) writer->Sync().IgnoreError();
  if (next_compaction != 0) {
    const absl::StatusOr<std::optional<int64_t>> held = FindHeldRevision(etcd);
    if (!held.ok()) return;
    // With no room left, writes matter more than a long read.
    const bool is_held =
        held->value_or(next_compaction) < next_compaction && space.space().CheckRoom().ok();
    if (!etcd.Compact(is_held ? held->value_or(0) : next_compaction).ok()) return;
    if (is_held) last_seen_revision = 0;  // So that it goes on later, even in an idle fleet.
  }
  const auto status = etcd.Status();
  if (!status.ok()) return;
  const int64_t revision = status->header().revision();
  next_compaction = std::exchange(last_seen_revision, revision) != revision ? revision : 0;
}

int64_t JournalParts::AliveRevision() const {
  const std::string key = keys::Of(keys::kAlive, name());
  return mirror->Read([&](const Tree& tree) { return tree.RevisionOf(key); });
}

absl::StatusOr<std::unique_ptr<Journal>> Journal::Open(const JournalOptions& options) {
  if (options.etcd.empty() || options.host.name().empty()) {
    return absl::InvalidArgumentError("A host needs a name, and the address of etcd.");
  }
  const auto deadline = std::chrono::steady_clock::now() + 2 * options.patience;
  while (true) {
    auto parts = std::make_unique<JournalParts>(options);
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

Journal::Journal(std::unique_ptr<JournalParts> parts) { parts_ = std::move(parts); }

}  // namespace coppice::tree
