#include "host/placement/reservations.h"

#include <algorithm>

#include "base/fault_point.h"
#include "engine/reserved_bytes.h"
#include "host/placement/load_report.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

// For another reservation to be used or given back, before room that it holds is refused.
constexpr std::chrono::milliseconds kLongestWaitForRival{15};
constexpr int kMostAttempts = 3;

using Promise = decltype(std::declval<LoadMonitor>().Promise({}, 0, 0));

bool HasOrphans(const tree::Tree& tree) {
  return std::ranges::any_of(tree.Owners(), [&](const auto& host) { return !tree.IsAlive(host); });
}

}  // namespace

struct Reservations::Reservation {
  Reservation(std::shared_ptr<EngineLink> link, peer::ReserveRequest asked)
      : engine(std::move(link)), request(std::move(asked)) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { engine->DropRoom(room); }

  // Holds memory for as many of `count` clusters as fit, in place of any that it held before.
  absl::StatusOr<engine::Reserved> SetAside(uint32_t count, uint64_t owed_bytes) {
    engine::Request set_aside;
    engine::Reserve& reserve = *set_aside.mutable_reserve();
    reserve.set_room(room);
    reserve.set_count(count);
    reserve.set_machines(request.machines());
    reserve.set_memory_bytes(request.memory_bytes());
    reserve.set_stay_paused(request.paused());
    reserve.set_owed_bytes(owed_bytes);
    ASSIGN_OR_RETURN(const engine::Reply answer, engine->Call(std::move(set_aside)));
    return answer.reserved();
  }

  const std::shared_ptr<EngineLink> engine;
  const peer::ReserveRequest request;
  const uint64_t room = engine->NewId();
  std::vector<tree::ClusterId> clusters;
  std::optional<Promise> promise;
  bool is_vacated = false;
  WallClock::time_point lapses = WallClock::now() + timings().reservation_lapses;
};

absl::StatusOr<peer::ReserveReply> Reservations::Reserve(const peer::ReserveRequest& request) {
  Release(request.replaces());
  const auto may_have_missed_a_change = [&](const tree::Tree& tree) {
    // It may have been given some of a lost host's clusters, or its drain may have been undone.
    return HasOrphans(tree) || tree.IsDrained(journal_.host().name());
  };
  const bool carefully = request.carefully();
  if (carefully || journal_.Read(may_have_missed_a_change)) RETURN_IF_ERROR(router_.CatchUp());
  return carefully ? OutlastRivals(request) : TryToReserve(request);
}

// Another fork may hold room here only until it learns that the rest of it fits nowhere. So a
// refusal stands only if no other reservation was open meanwhile, or none ends soon. A request
// holds nothing while it waits, so two cannot wait for each other.
absl::StatusOr<peer::ReserveReply> Reservations::OutlastRivals(
    const peer::ReserveRequest& request) {
  const WallClock::time_point deadline = WallClock::now() + kLongestWaitForRival;
  for (int attempt = 1;; ++attempt) {
    const uint64_t releases_before = releases_;
    ASSIGN_OR_RETURN(peer::ReserveReply reply, TryToReserve(request));
    const bool room_was_released = releases_ != releases_before;
    const bool has_rivals = awaited_.size() > (reply.count() > 0 ? 1 : 0);
    const bool could_take_more = reply.count() < reply.count_if_empty();
    if (reply.refusal().empty() || !could_take_more || !(room_was_released || has_rivals) ||
        attempt == kMostAttempts) {
      return reply;
    }
    if (reply.count() > 0) Release(request.clusters(0));
    if (room_was_released) continue;
    changed_.AwaitFor(deadline - WallClock::now(), [&] { return awaited_.empty(); });
  }
}

absl::StatusOr<peer::ReserveReply> Reservations::TryToReserve(const peer::ReserveRequest& request) {
  RETURN_IF_ERROR(journal_.Health());
  if (closed_) return absl::UnavailableError(journal_.host().name() + " is stopping");
  peer::ReserveReply reply;
  const std::string& self = journal_.host().name();
  if (journal_.Read([&](const tree::Tree& tree) { return tree.IsDrained(self); })) {
    reply.set_refusal("it is drained");
    reply.set_count_if_empty(0);
    return reply;
  }
  const peer::LoadReport& report = *reply.mutable_report() = load_monitor_.report();
  const peer::Headroom headroom = load_monitor_.WithPromises(report.headroom());
  AdmissionRequest admission =
      AdmissionRequestOf(request, request.clusters_size(),
                         load_monitor_.ExpectedCores(request.live_cores(), request.machines()));
  if (request.has_need_ceiling()) {
    // Those that cannot be refused for lack of disk are still not moved to a full one.
    admission.count = std::min(
        CountAdmitted(headroom,
                      {.count = admission.count, .each = admission.each, .need_disk = true}),
        CountWithin(report.need(), admission.each, request.need_ceiling()));
  }
  const Verdict verdict = Admit(headroom, admission);

  auto reservation = std::make_shared<Reservation>(engine_, request);
  reservation->promise.emplace(load_monitor_.Promise(admission, request.machines(), verdict.count));
  // Memory is asked about all of them, so that a fork that would not fit is told that.
  ASSIGN_OR_RETURN(const engine::Reserved memory,
                   reservation->SetAside(admission.count, OwedBytes()));
  reply.set_count(memory.count());
  reply.set_refusal(memory.refusal());
  reply.set_count_if_empty(std::min<uint64_t>(memory.count_if_empty(), verdict.count_if_empty));
  reply.set_retry_after_seconds(verdict.retry_after_seconds);
  if (verdict.count < memory.count()) {
    ASSIGN_OR_RETURN(const engine::Reserved fewer,
                     reservation->SetAside(verdict.count, OwedBytes()));
    reply.set_count(fewer.count());
    if (memory.refusal().empty()) {
      reply.set_refusal(verdict.refusal);
      reply.set_overloaded(verdict.overloaded);
    }
  }
  reservation->promise.emplace(load_monitor_.Promise(admission, request.machines(), reply.count()));
  if (reply.count() == 0) return reply;

  reservation->clusters.assign(request.clusters().begin(),
                               request.clusters().begin() + reply.count());
  Release(request.clusters(0));  // An earlier attempt to move the same cluster may have left one.
  awaited_[request.clusters(0)] = reservation;
  covered_.insert(reservation->clusters.begin(), reservation->clusters.end());
  Spawn([this, reservation] {
    AwaitArrival(*reservation);
    for (const tree::ClusterId& id : reservation->clusters) covered_.erase(covered_.find(id));
  });
  FaultPoint("fleet.room_reserved");
  return reply;
}

uint64_t Reservations::OwedBytes() const {
  const Absentees& absent = clusters_.absentees();
  uint64_t bytes = absent.owed_bytes();
  for (const tree::ClusterId& id : std::set(covered_.begin(), covered_.end())) {
    bytes -= absent.OwedBytesOf(id);
  }
  return bytes;
}

void Reservations::Vacate(const tree::ClusterId& first) {
  const auto found = awaited_.find(first);
  if (found == awaited_.end()) return;
  found->second->engine->DropRoom(found->second->room);
  found->second->is_vacated = true;
}

void Reservations::Release(const tree::ClusterId& first) {
  Vacate(first);
  const auto released = awaited_.extract(first);
  if (released.empty()) return;
  released.mapped()->promise.reset();
  ++releases_;
  changed_.Notify();
}

void Reservations::Prolong(const tree::ClusterId& first) {
  const auto found = awaited_.find(first);
  if (found != awaited_.end())
    found->second->lapses = WallClock::now() + timings().reservation_lapses;
}

bool Reservations::Awaits(const tree::ClusterId& id) const {
  return std::ranges::any_of(awaited_, [&](const auto& entry) {
    return std::ranges::count(entry.second->clusters, id) > 0;
  });
}

void Reservations::AwaitArrival(Reservation& reservation) {
  const tree::ClusterId& first = reservation.clusters[0];
  const auto released = [&] { return !reservation.promise.has_value(); };
  // The planner may have kept only the first few. They all come in one transaction.
  const auto arrived = [&] {
    return journal_.Read([&](const tree::Tree& tree) {
      const auto is_own = [&](const tree::ClusterId& id) {
        const tree::Node* node = tree.Find(id);
        return node != nullptr && node->owner() == journal_.host().name();
      };
      std::vector<tree::ClusterId> ids;
      std::ranges::copy_if(reservation.clusters, std::back_inserter(ids), is_own);
      return ids;
    });
  };
  const auto over = [&] { return released() || !arrived().empty(); };
  while (!changed_.AwaitFor(reservation.lapses - WallClock::now(), over) &&
         WallClock::now() < reservation.lapses) {
  }
  if (released()) return;
  const std::vector<tree::ClusterId> ids = arrived();
  // The rest of its memory is free from now on, and not only once these have started.
  if (ids.size() < reservation.clusters.size() && !reservation.is_vacated) {
    reservation.SetAside(ids.size(), 0).IgnoreError();
    if (released()) return;
  }
  awaited_.erase(first);
  ++releases_;
  reservation.promise.reset();
  changed_.Notify();
  clusters_.Get(ids).IgnoreError();
}

}  // namespace coppice
