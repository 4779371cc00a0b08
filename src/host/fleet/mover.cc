#include "host/fleet/mover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/loop/errors.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// Each round must cover what the cluster did during the one before. Pages catch up faster than a
// replay with a cluster that computes all the time, but a round of them is tens of megabytes.
constexpr auto kShortRoundOfPages = 4s;
constexpr auto kShortRoundOfReplay = 40ms;
constexpr int kMostRounds = 8;
// A round that takes this part of the time of the last shows that the other host is not gaining.
constexpr double kStalemate = 0.8;

// Repeats `round` until it is short, or has stopped getting shorter.
absl::Status Converge(WallClock::duration short_enough, std::vector<int64_t>& rounds_ms,
                      absl::FunctionRef<absl::Status()> round) {
  WallClock::duration last = WallClock::duration::max();
  for (int count = 0; count < kMostRounds; ++count) {
    const WallClock::time_point began = WallClock::now();
    RETURN_IF_ERROR(round());
    const WallClock::duration took = WallClock::now() - began;
    rounds_ms.push_back(took / 1ms);
    if (took < short_enough || took > kStalemate * std::exchange(last, took)) break;
  }
  return absl::OkStatus();
}

// For tests that need an input which the other host has not replayed.
void AwaitAnotherInput(Resident& cluster) {
  const uint64_t inputs = cluster.position().inputs();
  cluster.changed().Await(
      [&] { return cluster.position().inputs() > inputs || !cluster.status().ok(); });
}

std::vector<tree::ClusterId> IdsOf(const Seating::Seats& room) {
  std::vector<tree::ClusterId> ids;
  for (tree::ForkRequest::Member& member : room.members()) ids.push_back(std::move(member.id));
  return ids;
}

}  // namespace

absl::Status Mover::Move(const tree::ClusterId& id, const Destination& destination) {
  const auto claim = Claim({id});
  return MoveClaimed(id, destination);
}

absl::Status Mover::MoveAndPin(const tree::ClusterId& id, const std::string& host) {
  const auto claim = Claim({id});
  if (host != journal_.host().name()) RETURN_IF_ERROR(MoveClaimed(id, {.host = host}));
  const auto pin = [](tree::Settings& settings) { settings.set_may_move(false); };
  return Blocking([&] { return journal_.Update({&id, 1}, pin); });
}

absl::Status Mover::MoveClaimed(const tree::ClusterId& id, const Destination& destination) {
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(id));
  if (node.owner() != journal_.host().name()) return absl::OkStatus();
  Seating::Wish wish{.like = node, .paused = node.settings().paused(), .moving = true};
  if (!destination.host.empty()) wish.hosts = {destination.host};
  wish.ceiling = destination.ceiling;
  ASSIGN_OR_RETURN(Seating::Seats room, seating_.Find(wish));
  RETURN_IF_ERROR(MoveTo(room, /*from_origin=*/false));
  return journal_.Get(id).status();
}

void Mover::Disperse(std::vector<Seating::Seats> rooms, const tree::ClusterId& parent,
                     const Waypoint& cut, WallClock::duration delay) {
  for (Seating::Seats& room : rooms) {
    Spawn([this, room = std::move(room), parent, cut, delay]() mutable {
      const auto claim = Claim(IdsOf(room));
      Sleep(delay);
      lender_.Offer(parent, cut);
      if (const absl::Status status = MoveTo(room, /*from_origin=*/true); !status.ok()) {
        spdlog::info("children of {} stay here: {}", parent, std::string(status.message()));
      }
    });
  }
}

std::shared_ptr<const void> Mover::Claim(std::vector<tree::ClusterId> ids) {
  move_ended_.Await([&] {
    return std::ranges::none_of(ids,
                                [&](const tree::ClusterId& id) { return moving_.contains(id); });
  });
  moving_.insert(ids.begin(), ids.end());
  return {nullptr, [this, ids = std::move(ids)](const void*) {
            for (const tree::ClusterId& id : ids) moving_.erase(id);
            move_ended_.Notify();
          }};
}

absl::Status Mover::MoveTo(Seating::Seats& room, bool from_origin) {
  const WallClock::time_point began = WallClock::now();
  const std::string host = room.members()[0].owner;
  const auto prolonged = room.Prolong();
  FaultPoint("fleet.move_reserved");

  const std::vector<tree::ClusterId> ids = IdsOf(room);
  std::vector<Departure> departures;
  absl::Status status;
  for (const tree::ClusterId& id : ids) {
    const absl::StatusOr<ResidentPtr> cluster = residents_.Get(id);
    if (cluster.ok()) departures.push_back({*cluster});
    // One that is quarantined cannot be run, so it moves as its history stands.
    const v1::Error::Reason reason = ToError(cluster.status()).reason();
    if (reason != v1::Error::QUARANTINED && reason != v1::Error::NOT_FOUND) {
      status.Update(cluster.status());
    }
  }
  Rounds rounds;
  if (status.ok()) status = Prepare(departures, host, from_origin, rounds);
  if (status.ok() && BugPlanted("move.stop_late")) AwaitAnotherInput(*departures[0].cluster);
  if (status.ok()) status = HandOver(ids, host);
  if (!status.ok()) {
    counts_.failed += ids.size();
    // They were stopped if the transaction failed, and their bookmarks end with this call.
    for (const Departure& each : departures) residents_.Get(each.cluster->id()).IgnoreError();
    return status;
  }
  if (std::ranges::any_of(ids, [&](const auto& id) { return journal_.Get(id).ok(); })) room.Keep();
  spdlog::info("moved {} to {} in {:.3f} s. Pages took [{}] ms, and replays [{}] ms",
               fmt::join(ids, ", "), host, SecondsSince(began), fmt::join(rounds.pages_ms, ", "),
               fmt::join(rounds.replays_ms, ", "));
  return absl::OkStatus();
}

absl::Status Mover::Prepare(std::vector<Departure>& departures, const std::string& host,
                            bool from_origin, Rounds& rounds) {
  // One that is pruned meanwhile does not keep the others here.
  const auto for_all = [&](absl::Status (Mover::*step)(Departure&, const std::string&)) {
    absl::Status status;
    InParallel(departures.size(), [&](size_t i) {
      const absl::Status done = (this->*step)(departures[i], host);
      if (journal_.Get(departures[i].cluster->id()).ok()) status.Update(done);
    });
    return status;
  };
  if (from_origin) {
    for (Departure& departure : departures) departure.request.set_origin(true);
  } else {
    RETURN_IF_ERROR(Converge(kShortRoundOfPages, rounds.pages_ms,
                             [&] { return for_all(&Mover::SendStandby); }));
  }
  FaultPoint("fleet.move_sent");
  // A host of an earlier release replays from the standby once the cluster is its own.
  if (!journal_.Read([&](const tree::Tree& tree) { return tree::KnowsMoves(tree, host); })) {
    return absl::OkStatus();
  }
  return Converge(kShortRoundOfReplay, rounds.replays_ms,
                  [&] { return for_all(&Mover::HaveFollowed); });
}

absl::Status Mover::SendStandby(Departure& departure, const std::string& host) {
  ASSIGN_OR_RETURN(*departure.request.mutable_standby(),
                   standbys_.SendNow(departure.cluster, host));
  return absl::OkStatus();
}

absl::Status Mover::HaveFollowed(Departure& departure, const std::string& host) {
  const tree::ClusterId& id = departure.cluster->id();
  ASSIGN_OR_RETURN(const Waypoint cut, TakeWaypoint(*departure.cluster));
  const WallClock::time_point taken = WallClock::now();
  RETURN_IF_ERROR(recorder_.Confirm(departure.cluster));
  departure.cut = replayer_.SetBookmark(id, cut);
  ASSIGN_OR_RETURN(const tree::Position horizon, Blocking([&] { return journal_.Horizon(id); }));

  peer::FollowRequest request = std::exchange(departure.request, {});
  request.set_cluster(id);
  *request.mutable_until() = cut.position;
  if (horizon.has_digest()) *request.mutable_until()->mutable_digest() = horizon.digest();
  request.set_warm(departure.cluster->last_told() == engine::Control::RESUME);
  request.set_cores(gauge_.CoresOf(id));
  request.set_background_cores(gauge_.BackgroundCores(id));
  if (const uint64_t due_ns = cut.taken.due_instant_ns(); due_ns != 0) {
    request.set_due_instant_ns(due_ns + (WallClock::now() - taken) / 1ns);
  }
  const auto still_wanted = [&] {
    return departure.cluster->status().ok() &&
           journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host); });
  };
  RETURN_IF_ERROR(WithContext(
      peers_.Call(host, &PeerStub::AsyncFollow, request, {.still_wanted = still_wanted}).status(),
      fmt::format("cluster {} cannot move to {}", id, host)));
  FaultPoint("fleet.move_followed");
  return absl::OkStatus();
}

absl::Status Mover::HandOver(std::vector<tree::ClusterId> ids, const std::string& host) {
  const auto has_left = [&](const tree::ClusterId& id) {
    const absl::StatusOr<tree::Node> node = journal_.Get(id);
    return !node.ok() || node->owner() != journal_.host().name();
  };
  std::erase_if(ids, has_left);
  const WallClock::time_point stopped = WallClock::now();
  // Requests wait at the empty places, and then go to whoever owns the clusters.
  std::vector<ResidentPtr> places;
  for (const tree::ClusterId& id : ids) {
    residents_.Remove(id, Moving(id));
    places.push_back(residents_.Add(id));
  }
  FaultPoint("fleet.move_stopped");

  absl::Status status;
  while (!ids.empty()) {
    status = Blocking([&] { return journal_.HandOver(ids, host); });
    if (!absl::IsNotFound(status) || std::erase_if(ids, has_left) == 0) break;
    status = absl::OkStatus();
  }
  for (const ResidentPtr& place : places) {
    if (place->status().ok()) residents_.Remove(place->id(), Moving(place->id()));
  }
  // The other host's lease has lapsed, which a retry will see.
  if (absl::IsFailedPrecondition(status)) return absl::UnavailableError(status.message());
  RETURN_IF_ERROR(status);
  FaultPoint("fleet.move_recorded");
  counts_.moved += ids.size();
  counts_.stopped_us += ids.size() * ((WallClock::now() - stopped) / 1us);
  return absl::OkStatus();
}

}  // namespace coppice
