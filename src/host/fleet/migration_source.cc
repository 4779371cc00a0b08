#include "host/fleet/migration_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/rpc/errors.h"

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
void AwaitAnotherInput(LoadedCluster& cluster) {
  const uint64_t inputs = cluster.position().inputs();
  cluster.changed().Await(
      [&] { return cluster.position().inputs() > inputs || !cluster.status().ok(); });
}

}  // namespace

absl::Status MigrationSource::Move(const tree::ClusterId& id, const Destination& destination) {
  const auto claim = Claim(id);
  return MoveClaimed(id, destination);
}

absl::Status MigrationSource::MoveAndPin(const tree::ClusterId& id, const std::string& host) {
  const auto claim = Claim(id);
  if (host != journal_.host().name()) RETURN_IF_ERROR(MoveClaimed(id, {.host = host}));
  const auto pin = [](tree::Settings& settings) { settings.set_may_move(false); };
  return Blocking([&] { return journal_.Update({&id, 1}, pin); });
}

absl::Status MigrationSource::MoveClaimed(const tree::ClusterId& id,
                                          const Destination& destination) {
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(id));
  if (node.owner() != journal_.host().name()) return absl::OkStatus();
  GroupPlacer::PlacementRequest wish{
      .like = node, .paused = node.settings().paused(), .moving = true};
  if (!destination.host.empty()) wish.hosts = {destination.host};
  wish.ceiling = destination.ceiling;
  ASSIGN_OR_RETURN(GroupPlacer::GroupReservation room, seating_.Find(wish));
  return MoveTo(id, room);
}

std::shared_ptr<const void> MigrationSource::Claim(const tree::ClusterId& id) {
  changed_.Await([&] { return !moving_.contains(id); });
  moving_.insert(id);
  return {nullptr, [this, id](const void*) {
            moving_.erase(id);
            overdue_.erase(id);
            changed_.Notify();
          }};
}

std::shared_ptr<const void> MigrationSource::Detain(const tree::ClusterId& id) {
  changed_.Await([&] { return !overdue_.contains(id); });
  return {nullptr, [this, entry = detained_.insert(id)](const void*) {
            detained_.erase(entry);
            changed_.Notify();
          }};
}

absl::Status MigrationSource::MoveTo(const tree::ClusterId& id,
                                     GroupPlacer::GroupReservation& room) {
  const WallClock::time_point began = WallClock::now();
  const std::string host = room.members()[0].owner;
  const auto prolonged = room.Prolong();
  FaultPoint("fleet.move_reserved");

  Departure departure;
  Rounds rounds;
  absl::Status status;
  if (const absl::StatusOr<LoadedClusterPtr> cluster = residents_.Get(id); cluster.ok()) {
    departure.cluster = *cluster;
    status = Prepare(departure, host, rounds);
    if (status.ok() && detained_.contains(id)) {
      overdue_.insert(id);
      changed_.Await([&] { return !detained_.contains(id); });
      status = Prepare(departure, host, rounds);
    }
    if (status.ok() && BugPlanted("move.stop_late")) AwaitAnotherInput(**cluster);
  } else if (ToError(cluster.status()).reason() != v1::Error::QUARANTINED) {
    // One that is quarantined cannot be run, so it moves as its history stands.
    status = cluster.status();
  }
  if (status.ok()) status = HandOver(id, host);
  RETURN_IF_ERROR(journal_.Get(id).status());  // It may have been pruned meanwhile.
  if (!status.ok()) {
    ++counts_.failed;
    // It was stopped if the transaction failed, and its bookmark ends with this call.
    if (departure.cluster) residents_.Get(id).IgnoreError();
    return status;
  }
  room.Keep();
  spdlog::info("moved {} to {} in {:.3f} s. Pages took [{}] ms, and replays [{}] ms", id, host,
               SecondsSince(began), fmt::join(rounds.pages_ms, ", "),
               fmt::join(rounds.replays_ms, ", "));
  return absl::OkStatus();
}

absl::Status MigrationSource::Prepare(Departure& departure, const std::string& host,
                                      Rounds& rounds) {
  absl::Status sent =
      Converge(kShortRoundOfPages, rounds.pages_ms, [&] { return SendStandby(departure, host); });
  if (sent.ok()) FaultPoint("fleet.move_sent");
  // A standby passes through this host's store, whose failure may be the reason for the move. The
  // cluster stays in RAM here until the other host has rebuilt it without one.
  if (!sent.ok()) {
    if (!departure.cluster->status().ok()) return sent;
    spdlog::warn("{} is to replay {}, since no standby could be sent: {}", host,
                 departure.cluster->id(), std::string(sent.message()));
    departure.request.clear_standby();
    departure.request.set_from_journal(true);
    if (!HaveFollowed(departure, host).ok()) return sent;
  }
  return Converge(kShortRoundOfReplay, rounds.replays_ms,
                  [&] { return HaveFollowed(departure, host); });
}

absl::Status MigrationSource::SendStandby(Departure& departure, const std::string& host) {
  ASSIGN_OR_RETURN(*departure.request.mutable_standby(),
                   standbys_.SendNow(departure.cluster, host));
  return absl::OkStatus();
}

absl::Status MigrationSource::HaveFollowed(Departure& departure, const std::string& host) {
  const tree::ClusterId& id = departure.cluster->id();
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeWaypoint(*departure.cluster));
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

absl::Status MigrationSource::HandOver(const tree::ClusterId& id, const std::string& host) {
  const auto has_left = [&] {
    const absl::StatusOr<tree::Node> node = journal_.Get(id);
    return !node.ok() || node->owner() != journal_.host().name();
  };
  if (has_left()) return absl::OkStatus();
  const WallClock::time_point stopped = WallClock::now();
  // Requests wait at the empty place, and then go to whoever owns the cluster.
  residents_.Remove(id, Moving(id));
  const LoadedClusterPtr place = residents_.Add(id);
  FaultPoint("fleet.move_stopped");

  const absl::Status status = Blocking([&] { return journal_.HandOver({&id, 1}, host); });
  if (place->status().ok()) residents_.Remove(id, Moving(id));
  if (absl::IsNotFound(status) && has_left()) return absl::OkStatus();
  // The other host's lease has lapsed, which a retry will see.
  if (absl::IsFailedPrecondition(status)) return absl::UnavailableError(status.message());
  RETURN_IF_ERROR(status);
  FaultPoint("fleet.move_recorded");
  ++counts_.moved;
  counts_.stopped_us += (WallClock::now() - stopped) / 1us;
  return absl::OkStatus();
}

}  // namespace coppice
