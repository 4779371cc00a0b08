#include "host/fleet/reservations.h"

#include <algorithm>

#include "base/fault_point.h"

namespace coppice {
namespace {

constexpr std::chrono::seconds kLapsesAfter{5};

using Promise = decltype(std::declval<Gauge>().Promise({}, 0));

}  // namespace

struct Reservations::Reservation {
  explicit Reservation(std::shared_ptr<EngineLink> link) : engine(std::move(link)) {}
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { engine->DropRoom(room); }

  const std::shared_ptr<EngineLink> engine;
  const uint64_t room = engine->NewId();
  std::vector<tree::ClusterId> clusters;
  std::optional<Promise> promise;
};

// A prune that was acknowledged elsewhere may have made room.
absl::StatusOr<peer::ReserveReply> Reservations::Reserve(const peer::ReserveRequest& request) {
  ASSIGN_OR_RETURN(peer::ReserveReply reply, TryToReserve(request));
  if (reply.refusal().empty() || !router_.HasCompany()) return reply;
  if (reply.count() > 0) Release(request.clusters(0));
  RETURN_IF_ERROR(router_.CatchUp());
  return TryToReserve(request);
}

absl::StatusOr<peer::ReserveReply> Reservations::TryToReserve(const peer::ReserveRequest& request) {
  RETURN_IF_ERROR(journal_.Health());
  peer::ReserveReply reply;
  const std::string& self = journal_.host().name();
  if (journal_.Read([&](const tree::Tree& tree) { return tree.IsDrained(self); })) {
    reply.set_refusal("it is drained");
    return reply;
  }
  uint32_t wanted = request.clusters_size();
  if (request.has_ceiling()) {
    wanted = std::min(wanted, Seats(gauge_.load(), request.each(), request.ceiling()));
  }

  auto reservation = std::make_shared<Reservation>(engine_);
  reservation->promise.emplace(gauge_.Promise(request.each(), wanted));
  engine::Request set_aside;
  engine::Reserve& reserve = *set_aside.mutable_reserve();
  reserve.set_room(reservation->room);
  reserve.set_count(wanted);
  reserve.set_machines(request.machines());
  reserve.set_memory_bytes(request.memory_bytes());
  reserve.set_stay_paused(request.paused());
  ASSIGN_OR_RETURN(const engine::Reply answer, reservation->engine->Call(std::move(set_aside)));
  reply.set_count(answer.reserved().count());
  reply.set_refusal(answer.reserved().refusal());
  reservation->promise.emplace(gauge_.Promise(request.each(), reply.count()));
  *reply.mutable_load() = gauge_.load();
  *reply.mutable_excess() = gauge_.excess();
  if (reply.count() == 0) return reply;

  reservation->clusters.assign(request.clusters().begin(),
                               request.clusters().begin() + reply.count());
  awaited_[request.clusters(0)] = reservation;
  Spawn([this, reservation] { AwaitArrival(*reservation); });
  FaultPoint("fleet.room_reserved");
  return reply;
}

void Reservations::Vacate(const tree::ClusterId& first) {
  const auto found = awaited_.find(first);
  if (found != awaited_.end()) found->second->engine->DropRoom(found->second->room);
}

void Reservations::Release(const tree::ClusterId& first) {
  Vacate(first);
  const auto released = awaited_.extract(first);
  if (released.empty()) return;
  released.mapped()->promise.reset();
  changed_.Notify();
}

void Reservations::AwaitArrival(Reservation& reservation) {
  const tree::ClusterId& first = reservation.clusters[0];
  const auto released = [&] { return !reservation.promise.has_value(); };
  const auto arrived = [&] {
    return journal_.Read([&](const tree::Tree& tree) {
      const tree::Node* node = tree.Find(first);
      return node != nullptr && node->owner() == journal_.host().name();
    });
  };
  changed_.AwaitFor(kLapsesAfter, [&] { return released() || arrived(); });
  if (released()) return;
  awaited_.erase(first);
  reservation.promise.reset();
  if (arrived()) residents_.Get(reservation.clusters).IgnoreError();
}

}  // namespace coppice
