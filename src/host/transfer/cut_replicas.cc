#include "host/transfer/cut_replicas.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/units.h"
#include "host/rpc/log.h"
#include "host/rpc/step_times.h"
#include "host/transfer/shortcut_limit.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// A sibling that starts before its first pages are in RAM waits for them one at a time, and its
// clock falls behind meanwhile.
constexpr auto kLongestHold = 1s;
// An owner that answers pings may still wait without end for its store or its other jobs. This is
// far longer than hashing a cut takes, since a replay costs a busy fleet much more.
constexpr auto kLongestOpening = 60s;
// The siblings' first commands have the CPUs to themselves, and a group that is pruned at once
// needs nothing stored. Pages that the stream is about to bring should not be fetched beside it.
constexpr auto kRestBeforeStoring = 1s;
constexpr auto kLongestWaitForStream = 4s;
constexpr auto kShunFailedFor = 2s;
constexpr auto kReopenStreamAfter = 1s;
// A relay that has nothing to pass on says so, and one that is silent for much longer is given up.
constexpr auto kRelayHeartbeat = 50ms;
constexpr auto kLongestRelaySilence = 300ms;
// A host may ask its relay before the owner's call has reached that, or after its stream has ended.
constexpr auto kRelayAwaitsPrepareFor = 50ms;
constexpr auto kPartsKeptFor = 250ms;
// A host that asks the owner instead takes a third of its link from all the others.
constexpr auto kGroupAwaitsPrepareFor = 200ms;
constexpr auto kLookAgainEvery = 100ms;
// After Acquire, the caller has this long to begin using the cut.
constexpr auto kLeastExpiry = 1s;

constexpr uint64_t kBudgetBytesForEachPreload = 2_GiB;
constexpr size_t kMaxPreloaded = 12;
constexpr int kMaxPreloadsUnderWay = 2;
constexpr size_t kMaxClosed = 8;  // Stored replicas that the engine no longer holds.

}  // namespace

struct CutReplicas::Replica {
  bool Is(const tree::ClusterId& id, const tree::Position& position) const {
    return request.cluster() == id && tree::KeyOf(request.position()) == tree::KeyOf(position);
  }
  bool is_opening() const { return is_receiving && manifest.empty(); }

  peer::StreamCutRequest request;
  std::string owner;
  std::string relay;  // Empty for none.
  std::weak_ptr<PartLog> parts;
  Incarnation incarnation;
  WallClock::time_point used;
  WallClock::time_point expires;
  WallClock::time_point phase_began;
  StepTimes times;  // For the log, until it is hot.

  std::string manifest;          // Once it has opened.
  std::shared_ptr<OpenCut> cut;  // From then until it is closed.
  std::set<tree::ClusterId> siblings;
  uint64_t fetched_bytes = 0;
  uint64_t relayed_bytes = 0;
  int preloads = 0;  // Calls that wait for it to be stored.

  bool is_receiving = true;
  bool is_hot = false;
  bool has_streamed = false;  // No more parts will be applied.
  bool is_storing = false;
  bool is_stored = false;
  bool is_preloaded = false;
  bool is_counted = false;
  int reloads = 0;                      // That are under way.
  WallClock::time_point shunned_until;  // If it failed. The same cut may be offered again.
  Condition changed;
};

CutReplicas::CutReplicas(Clock& clock, Surroundings& surroundings, uint64_t budget_bytes)
    : clock_(clock),
      surroundings_(surroundings),
      max_preloaded_(std::min<size_t>(budget_bytes / kBudgetBytesForEachPreload, kMaxPreloaded)) {}

absl::StatusOr<peer::Prepared> CutReplicas::Prepare(const peer::PrepareRequest& request,
                                                    const StillWanted& still_wanted) {
  const bool is_preload = request.level() == peer::PrepareRequest::STORED;
  if (is_preload) {
    if (max_preloaded_ == 0) return absl::UnimplementedError("its memory budget is too small");
    if (!surroundings_.HasDiskToSpare()) {
      return absl::ResourceExhaustedError("its disk is nearly full");
    }
    if (preloads_under_way_ == kMaxPreloadsUnderWay) {
      return absl::ResourceExhaustedError("it is busy with others");
    }
  }
  const Wanted wanted = request.level() == peer::PrepareRequest::OPEN
                            ? peer::StreamCutRequest::DESCRIPTION
                            : peer::StreamCutRequest::PAGES;
  const ReplicaPtr replica = FindOrAdd(request.cluster(), request.position(), {}, wanted,
                                       request.urgent(), request.relay(), request.relays_above());
  if (replica == nullptr) return absl::NotFoundError("no other host that is alive offers that cut");
  const auto extend = [&] {
    const auto expiry = std::min<uint64_t>(request.expiry_ms(), kLongestExpiry / 1ms) * 1ms;
    replica->expires = std::max<WallClock::time_point>(replica->expires, clock_.Now() + expiry);
  };
  // A preload that fails is of no use, and must not keep the owner's offer.
  if (!is_preload) extend();
  if (request.urgent() && replica->is_stored) replica->is_counted = false;
  const uint64_t bytes_before = replica->fetched_bytes;
  const uint64_t relayed_before = replica->relayed_bytes;

  const int preloads = is_preload ? 1 : 0;
  preloads_under_way_ += preloads;
  replica->preloads += preloads;
  const absl::Cleanup done = [&] {
    preloads_under_way_ -= preloads;
    replica->preloads -= preloads;
  };
  const auto await = [&](absl::FunctionRef<bool()> holds) {
    while (!clock_.AwaitFor(replica->changed, kLookAgainEvery, holds) && still_wanted()) continue;
  };
  await([&] { return !replica->is_opening(); });
  if (const std::shared_ptr<OpenCut> cut = replica->cut) {
    ++replica->reloads;
    cut->LowerReplayCost(request.max_replay_cost_ns());
    --replica->reloads;
    replica->changed.Notify();
    if (is_preload) StartStoring(replica);
  }
  await([&] {
    if (is_preload) return !replica->is_storing;
    return replica->is_hot || !replica->is_receiving || wanted != peer::StreamCutRequest::PAGES;
  });
  if (replica->cut == nullptr || (is_preload && !replica->is_stored)) {
    return absl::UnavailableError("it could not fetch that cut");
  }
  if (is_preload) {
    extend();
    for (const ReplicaPtr& other : replicas_) {
      if (other->request.cluster() == request.cluster()) other->is_preloaded = other == replica;
    }
  }
  peer::Prepared reply;
  reply.set_fetched_bytes(replica->fetched_bytes - bytes_before);
  reply.set_relayed_bytes(replica->relayed_bytes - relayed_before);
  return reply;
}

absl::Status CutReplicas::Relay(const peer::StreamCutRequest& request, const TakePart& send) {
  const auto find = [&] {
    return std::ranges::find_if(replicas_, [&](const ReplicaPtr& replica) {
      return replica->Is(request.cluster(), request.position()) &&
             replica->request.wanted() == request.wanted();
    });
  };
  const bool is_known = clock_.AwaitFor(added_, ShortcutLimit(kRelayAwaitsPrepareFor),
                                        [&] { return find() != replicas_.end(); });
  const std::shared_ptr<PartLog> parts = is_known ? (*find())->parts.lock() : nullptr;
  if (parts == nullptr) return absl::NotFoundError("it is not receiving that cut");
  if (parts->size() == 0 && (*find())->request.relays_above() >= request.relays_above()) {
    return absl::FailedPreconditionError("it is no nearer to the owner");
  }
  for (size_t next = request.first_part();; ++next) {
    while (!parts->AwaitFor(clock_, kRelayHeartbeat, next)) {
      if (!send(EmptyPart(peer::CutPart::HEARTBEAT))) return absl::CancelledError();
    }
    const PartLog::Part part = parts->Await(next);
    if (part == nullptr || !send(*part)) return absl::OkStatus();
  }
}

void CutReplicas::AwaitPrepare(const tree::ClusterId& id, const tree::Position& position) {
  clock_.AwaitFor(added_, ShortcutLimit(kGroupAwaitsPrepareFor), [&] {
    return !surroundings_.RemoteOwnerOf(id) ||
           std::ranges::any_of(replicas_, [&](const auto& each) { return each->Is(id, position); });
  });
}

std::optional<LoadedCut> CutReplicas::Acquire(const tree::ClusterId& id,
                                              const tree::Position& position,
                                              std::span<const tree::ClusterId> siblings) {
  const bool starts = !siblings.empty();
  const ReplicaPtr replica = FindOrAdd(
      id, position, siblings,
      starts ? peer::StreamCutRequest::PAGES : peer::StreamCutRequest::DESCRIPTION, starts);
  if (replica == nullptr) return std::nullopt;
  replica->siblings.insert(siblings.begin(), siblings.end());
  clock_.AwaitFor(replica->changed, kLongestOpening, [&] { return !replica->is_opening(); });
  if (replica->cut == nullptr) return std::nullopt;
  CountAcquired(*replica);
  if (starts) StartStoring(replica);
  clock_.AwaitFor(replica->changed, ShortcutLimit(kLongestHold),
                  [&] { return (replica->is_hot || !starts) && replica->reloads == 0; });
  if (replica->cut == nullptr) return std::nullopt;
  replica->expires = std::max(replica->expires, clock_.Now() + kLeastExpiry);
  return replica->cut->cut();
}

CutReplicas::ReplicaPtr CutReplicas::FindOrAdd(const tree::ClusterId& id,
                                               const tree::Position& position,
                                               std::span<const tree::ClusterId> siblings,
                                               Wanted wanted, bool urgent, const std::string& relay,
                                               uint32_t relays_above) {
  const Incarnation incarnation = surroundings_.IncarnationOf(id);
  const auto has_started = [&](const ReplicaPtr& replica) {
    return std::ranges::any_of(siblings,
                               [&](const auto& each) { return replica->siblings.contains(each); });
  };
  ReplicaPtr found;
  for (const ReplicaPtr& replica : replicas_) {
    if (!replica->Is(id, position)) continue;
    if (clock_.Now() < replica->shunned_until || has_started(replica)) return nullptr;
    if (!replica->is_opening() && (replica->cut == nullptr || replica->cut->IsLost())) continue;
    if (!replica->is_receiving && !replica->is_stored) continue;
    // It may have been prepared for a fork that was never recorded, before its parent was rebuilt.
    if (replica->incarnation != incarnation && !BugPlanted("replica.any_incarnation")) continue;
    const std::string& fingerprint = replica->request.position().fingerprint();
    if (position.fingerprint().empty() || fingerprint == position.fingerprint()) found = replica;
  }
  if (found != nullptr) {
    std::erase(replicas_, found);
  } else {
    const std::optional<std::string> owner = surroundings_.RemoteOwnerOf(id);
    if (!owner) return nullptr;
    found = std::make_shared<Replica>();
    found->request.set_cluster(id);
    *found->request.mutable_position() = position;
    found->request.set_wanted(wanted);
    found->request.set_urgent(urgent);
    found->request.set_relays_above(relays_above);
    found->owner = *owner;
    found->incarnation = incarnation;
    found->phase_began = clock_.Now();
    found->relay = relay;
    const auto parts = std::make_shared<PartLog>();
    found->parts = parts;
    Spawn([this, found, parts] {
      Receive(*found, *parts);
      Spawn([this, found] { KeepOnOffer(*found); });
      clock_.Sleep(ShortcutLimit(kPartsKeptFor));
    });
    added_.Notify();
  }
  found->used = clock_.Now();
  found->expires = std::max(found->expires, found->used + kLeastExpiry);
  return replicas_.emplace_front(found);
}

// Parts are read as fast as they come, so that applying them does not hold up the next hosts.
void CutReplicas::Receive(Replica& replica, PartLog& parts) {
  if (BugPlanted("data.nothing_is_hot")) {
    replica.request.set_wanted(peer::StreamCutRequest::DESCRIPTION);
  }
  absl::Status read;
  InParallel(2, [&](size_t i) {
    if (i == 0) {
      read = ReadParts(replica, parts, replica.relay);
      if (!read.ok() && !replica.relay.empty() && !replica.has_streamed && NeedsOwner(replica)) {
        ++totals_.relays_lost;
        read = ReadParts(replica, parts, "");
      }
      return parts.Close();
    }
    const PartLog::Part first = parts.Await(0);
    replica.times.End("describe");
    if (first != nullptr && Open(replica, first->description())) ApplyParts(replica, parts);
    replica.has_streamed = true;
    replica.changed.Notify();
  });
  if (replica.cut != nullptr) return;
  replica.shunned_until = clock_.Now() + kShunFailedFor;
  if (parts.size() > 0) return;
  spdlog::info("cannot open a cut of {} from {}: {}", replica.request.cluster(), replica.owner,
               std::string(read.message()));
}

// Appends the parts that are still lacking, from the relay or else from the owner.
absl::Status CutReplicas::ReadParts(Replica& replica, PartLog& parts, const std::string& relay) {
  peer::StreamCutRequest request = replica.request;
  request.set_relayed(!relay.empty());
  request.set_first_part(parts.size());
  WallClock::time_point heard = clock_.Now();
  bool is_whole = false;
  bool is_stale = false;
  const auto is_wanted = [&] {
    return !replica.has_streamed && NeedsOwner(replica) &&
           (relay.empty() || clock_.Now() < heard + ShortcutLimit(kLongestRelaySilence));
  };
  const auto take = [&](const peer::CutPart& part) {
    heard = clock_.Now();
    // Only the owner knows whether its offer is still good.
    is_stale |= request.relayed() && part.has_description() &&
                part.description().incarnation() != replica.incarnation &&
                !BugPlanted("replica.trust_the_relay");
    if (is_stale) return false;
    if (part.kind() == peer::CutPart::HEARTBEAT) return true;
    replica.fetched_bytes += part.ByteSizeLong();
    if (request.relayed()) {
      replica.relayed_bytes += part.ByteSizeLong();
      totals_.relayed_bytes += part.ByteSizeLong();
    }
    is_whole |= part.kind() == peer::CutPart::END;
    parts.Append(part);
    return true;
  };
  absl::Status status =
      surroundings_.Stream(relay.empty() ? replica.owner : relay, request, is_wanted, take);
  status.Update(absl::UnavailableError("its stream ended early"));
  return is_whole ? absl::OkStatus() : status;
}

bool CutReplicas::Open(Replica& replica, const peer::CutDescription& description) {
  auto opened = surroundings_.Open(replica.owner, replica.request, description);
  if (!opened.ok()) {
    spdlog::warn("the cut of {} from {} does not open: {}", replica.request.cluster(),
                 replica.owner, std::string(opened.status().message()));
    return false;
  }
  replica.cut = *std::move(opened);
  replica.manifest = replica.cut->manifest();
  replica.expires = std::max(replica.expires, clock_.Now() + kLeastExpiry);
  totals_.opening.bytes += description.ByteSizeLong();
  EndPhase(replica, totals_.opening);
  replica.times.End("open");
  replica.changed.Notify();
  return true;
}

// Machines go side by side, and each takes its own patches in order.
void CutReplicas::ApplyParts(Replica& replica, PartLog& parts) {
  const size_t machines = replica.cut->cut().machines.size();
  size_t hot_machines = 0;
  bool has_failed = false;
  InParallel(machines, [&](size_t machine) {
    bool is_hot = false;
    for (size_t next = 1; const PartLog::Part part = parts.Await(next); ++next) {
      const bool is_rest = part->kind() == peer::CutPart::REST;
      has_failed |=
          is_rest && (BugPlanted("data.fetch_only_on_demand") || BugPlanted("data.fetch_too_late"));
      if (has_failed || part->kind() == peer::CutPart::END) break;
      if (part->kind() != peer::CutPart::READY) {
        if (part->machine() != machine) continue;
        (is_hot ? totals_.streaming : totals_.first).bytes += part->ByteSizeLong();
        if (!replica.cut->Apply(*part, replica.request.urgent() && !is_hot).ok()) has_failed = true;
        FaultPoint("fleet.part_applied");
        if (has_failed) break;
        if (!is_rest) continue;
      }
      if (!std::exchange(is_hot, true) && ++hot_machines == machines) NoteHot(replica);
    }
    if (has_failed) NoteHot(replica);
  });
  NoteHot(replica);
  EndPhase(replica, totals_.streaming);
}

void CutReplicas::NoteHot(Replica& replica) {
  if (std::exchange(replica.is_hot, true)) return;
  EndPhase(replica, totals_.first);
  replica.times.End("first_pages");
  LogSteps(spdlog::level::debug, "Replica", replica.request.cluster(), replica.times);
  replica.changed.Notify();
}

// An open stream is what keeps the cut on offer, so one that breaks is opened again.
void CutReplicas::KeepOnOffer(Replica& replica) {
  const auto needs_owner = [&] { return replica.cut != nullptr && NeedsOwner(replica); };
  const auto ignore = [](const peer::CutPart&) { return true; };
  peer::StreamCutRequest lease = replica.request;
  lease.set_wanted(peer::StreamCutRequest::NOTHING);
  while (needs_owner()) {
    const WallClock::time_point again = clock_.Now() + kReopenStreamAfter;
    surroundings_.Stream(replica.owner, lease, needs_owner, ignore).IgnoreError();
    clock_.AwaitFor(replica.changed, again - clock_.Now(), [&] { return !needs_owner(); });
  }
  replica.is_receiving = false;
  if (!replica.is_stored) replica.cut = nullptr;
  replica.changed.Notify();
}

void CutReplicas::EndPhase(Replica& replica, Phase& phase) {
  const WallClock::time_point now = clock_.Now();
  phase.microseconds += (now - std::exchange(replica.phase_began, now)) / 1us;
}

void CutReplicas::StartStoring(const ReplicaPtr& replica) {
  if (replica->cut == nullptr) return;  // The engine lost it while the caller waited.
  if (replica->is_stored || std::exchange(replica->is_storing, true)) return;
  Spawn([this, replica] {
    Store(*replica);
    replica->is_storing = false;
    replica->changed.Notify();
  });
}

void CutReplicas::Store(Replica& replica) {
  const std::shared_ptr<OpenCut> cut = replica.cut;
  const tree::ClusterId& id = replica.request.cluster();
  const auto has_siblings = [&] { return HasLiveSiblings(replica); };
  const auto is_wanted = [&] { return replica.preloads > 0 || has_siblings(); };
  if (replica.request.urgent()) clock_.Sleep(kRestBeforeStoring);
  clock_.AwaitFor(replica.changed, kLongestWaitForStream, [&] { return replica.has_streamed; });
  while (is_wanted() && (BugPlanted("data.fetch_only_on_demand") ||
                         (BugPlanted("data.fetch_too_late") &&
                          surroundings_.RemoteOwnerOf(id) == replica.owner))) {
    clock_.Sleep(kLookAgainEvery);
  }

  const WallClock::time_point began = clock_.Now();
  absl::StatusOr<uint64_t> bytes = absl::CancelledError();
  while (absl::IsCancelled(bytes.status()) && is_wanted()) bytes = cut->Store(is_wanted);
  if (bytes.ok()) {
    const WallClock::duration took = clock_.Now() - began;
    totals_.storing.microseconds += took / 1us;
    totals_.storing.bytes += *bytes;
    replica.fetched_bytes += *bytes;
    replica.is_stored = true;
    spdlog::info("fetched the last {} bytes of a cut of {} from {} in {:.3f} s", *bytes, id,
                 replica.owner, took / 1.0s);
    cut->Warm();
  } else if (has_siblings()) {
    // A sibling that needs a lost page before this ends is rebuilt, and the others never notice.
    replica.shunned_until = WallClock::time_point::max();
    const absl::Status recomputed =
        surroundings_.Recompute(id, replica.request.position(), has_siblings);
    replica.shunned_until = clock_.Now() + kShunFailedFor;
    replica.is_stored = recomputed.ok();
    spdlog::warn("a cut of {} could not be fetched from {}: {}. Replaying it gave {}", id,
                 replica.owner, std::string(bytes.status().message()),
                 recomputed.ok() ? "OK" : std::string(recomputed.message()));
  }
}

void CutReplicas::CountAcquired(Replica& replica) {
  if (std::exchange(replica.is_counted, true)) return;
  ++totals_.acquired;
  const auto is_earlier = [&](const ReplicaPtr& other) {
    return other->is_stored && other->request.cluster() == replica.request.cluster();
  };
  if (replica.is_stored) {
    ++totals_.acquired_stored;
  } else if (std::ranges::any_of(replicas_, is_earlier)) {
    ++totals_.acquired_earlier;
  }
}

// A descendant on a third host counts, since it finds here what it lacks.
bool CutReplicas::HasLiveSiblings(const Replica& replica) const {
  return std::ranges::any_of(replica.siblings,
                             [&](const tree::ClusterId& id) { return surroundings_.IsLive(id); });
}

bool CutReplicas::NeedsOwner(const Replica& replica) const {
  if (replica.is_stored) return false;
  if (replica.is_storing || replica.cut == nullptr) return true;
  if (replica.cut->IsLost()) return false;
  return replica.cut->IsInUse() || replica.preloads > 0 || clock_.Now() < replica.expires;
}

void CutReplicas::Sweep() {
  const WallClock::time_point now = clock_.Now();
  std::set<tree::ClusterId> open;
  size_t closed = 0;
  std::erase_if(replicas_, [&](const ReplicaPtr& replica) {
    if (replica->is_receiving || replica->is_storing || replica->preloads > 0) return false;
    const tree::ClusterId& id = replica->request.cluster();
    const bool is_live = surroundings_.IsLive(id);
    if (now > replica->expires || surroundings_.IsPruned(id)) replica->is_preloaded = false;
    // The latest stays even so: a host that is empty between two groups would read all of the next
    // one's pages from its disk.
    const bool stays_open =
        replica->cut != nullptr && !replica->cut->IsLost() && is_live &&
        (open.empty() || (replica->is_preloaded && open.size() < max_preloaded_));
    if (stays_open && (open.insert(id).second || replica->is_preloaded)) return false;
    if (now < replica->used + kLongestHold + kLeastExpiry) return false;  // Acquire may be waiting.
    replica->cut = nullptr;
    replica->is_preloaded = false;
    if (now < replica->shunned_until) return false;
    return !is_live || replica->manifest.empty() || ++closed > kMaxClosed;
  });
}

std::set<std::string> CutReplicas::Roots() const {
  std::set<std::string> roots;
  for (const ReplicaPtr& replica : replicas_) {
    if (!replica->manifest.empty()) roots.insert(replica->manifest);
  }
  return roots;
}

std::string CutReplicas::ManifestOf(const tree::ClusterId& id,
                                    const tree::Position& position) const {
  const auto found = std::ranges::find_if(replicas_, [&](const ReplicaPtr& replica) {
    return replica->Is(id, position) && !replica->manifest.empty();
  });
  return found == replicas_.end() ? "" : (*found)->manifest;
}

size_t CutReplicas::CountNeedingOwner() const {
  return std::ranges::count_if(
      replicas_, [](const ReplicaPtr& each) { return each->is_receiving && !each->is_stored; });
}

size_t CutReplicas::CountPreloaded() const {
  return std::ranges::count_if(replicas_,
                               [](const ReplicaPtr& each) { return each->is_preloaded; });
}

}  // namespace coppice
