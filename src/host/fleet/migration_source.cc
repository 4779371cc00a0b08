#include "host/fleet/migration_source.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "host/rpc/errors.h"
#include "host/rpc/patience.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

std::chrono::milliseconds MillisecondsSince(WallClock::time_point began) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(WallClock::now() - began);
}

// A disk that hangs would soon cost this host its clusters anyway. `work` must own all that it
// uses.
absl::Status UnlessDiskHangs(std::function<absl::Status()> work) {
  absl::Status status = WhileDiskAnswers(timings().move_skips_disk, std::move(work));
  return absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
}

// For tests that need an input which the other host has not replayed.
void AwaitAnotherInput(LoadedCluster& cluster) {
  const uint64_t inputs = cluster.position().inputs();
  spdlog::info("holding the move of {} back", cluster.id());
  cluster.changed().Await(
      [&] { return cluster.position().inputs() > inputs || !cluster.status().ok(); });
}

}  // namespace

absl::Status MigrationSource::Move(const tree::ClusterId& id, const Destination& destination) {
  ASSIGN_OR_RETURN(const auto claim, Claim(id, destination.still_wanted));
  return MoveClaimed(id, destination);
}

absl::Status MigrationSource::MoveAndPin(const tree::ClusterId& id,
                                         const Destination& destination) {
  ASSIGN_OR_RETURN(const auto claim, Claim(id, destination.still_wanted));
  if (destination.host != journal_.host().name()) RETURN_IF_ERROR(MoveClaimed(id, destination));
  const auto pin = [](tree::Settings& settings) { settings.set_may_move(false); };
  return WithEtcd([&] { return journal_.Update({&id, 1}, pin); });
}

absl::Status MigrationSource::MoveClaimed(const tree::ClusterId& id,
                                          const Destination& destination) {
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(id));
  if (node.owner() != journal_.host().name()) return absl::OkStatus();
  GroupPlacer::PlacementRequest placement{
      .like = node, .paused = node.settings().paused(), .moving = true};
  if (!destination.host.empty()) placement.hosts = {destination.host};
  placement.ceiling = destination.ceiling;
  ASSIGN_OR_RETURN(GroupPlacer::GroupReservation room, placer_.Find(placement));
  if (!destination.is_cold) return MoveTo(tree::LifeOf(node), room, destination);
  RETURN_IF_ERROR(HandOver(tree::LifeOf(node), room.members()[0].owner));
  room.Keep();
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<const void>> MigrationSource::Claim(
    const tree::ClusterId& id, const std::function<bool()>& still_wanted) {
  while (!changed_.AwaitFor(kHealthCheckEvery, [&] { return !moving_.contains(id); })) {
    if (!still_wanted()) return absl::CancelledError("the move is no longer wanted");
  }
  moving_.insert(id);
  return std::shared_ptr<const void>(nullptr, [this, id](const void*) {
    moving_.erase(id);
    overdue_.erase(id);
    changed_.Notify();
  });
}

std::shared_ptr<const void> MigrationSource::Detain(const tree::ClusterId& id) {
  changed_.Await([&] { return !overdue_.contains(id); });
  return {nullptr, [this, entry = detained_.insert(id)](const void*) {
            detained_.erase(entry);
            changed_.Notify();
          }};
}

// The other host follows it through the journal, and would prune it if it were still unrecorded.
absl::Status MigrationSource::BeginRecording(const LoadedClusterPtr& cluster) {
  ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(cluster->life()));
  if (!node.settings().unrecorded()) return absl::OkStatus();
  cluster->set_recorded(true);
  RETURN_IF_ERROR(recorder_.Confirm(cluster));
  const auto edit = [](tree::Settings& settings) { settings.clear_unrecorded(); };
  return WithEtcd([&] { return journal_.UpdateLife(cluster->life(), edit); });
}

absl::Status MigrationSource::MoveTo(const tree::Life& life, GroupPlacer::GroupReservation& room,
                                     const Destination& destination) {
  const tree::ClusterId& id = life.id;
  const WallClock::time_point began = WallClock::now();
  const std::string host = room.members()[0].owner;
  const auto prolonged = room.Prolong();
  FaultPoint("fleet.move_reserved");

  Departure departure{.still_wanted = destination.still_wanted};
  MoveRounds rounds;
  absl::Status status;
  bool is_stalled = false;
  const absl::StatusOr<LoadedClusterPtr> cluster = cluster_table_.Get(id, [&] {
    if (!destination.still_wanted()) return false;
    is_stalled = !cluster_table_.CheckNotStalled().ok();
    return !is_stalled;
  });
  if (cluster.ok()) {
    departure.cluster = *cluster;
    status = BeginRecording(*cluster);
    // The other host reads stored pages only as it needs them, so its holding the cut proves
    // nothing.
    if (status.ok()) {
      status = UnlessDiskHangs([this, id] { return maintenance_.SecureStoredCopies(id); });
    }
    if (status.ok()) status = Prepare(departure, host, rounds);
    if (status.ok() && detained_.contains(id)) {
      overdue_.insert(id);
      changed_.Await([&] { return !detained_.contains(id); });
      status = Prepare(departure, host, rounds);
    }
    if (status.ok() && maintenance_.HasMetDamage()) {
      status = UnlessDiskHangs([this, id] { return maintenance_.RepairBeforeMoving(id); });
      // That may have taken long, and the other host must learn what the clock did meanwhile.
      if (status.ok() && rounds.HasConverged()) status = HaveFollowed(departure, host);
    }
    if (status.ok() && BugPlanted("move.stop_late")) AwaitAnotherInput(**cluster);
    if (status.ok() && BugPlanted("move.await_pause")) {
      spdlog::info("the move of {} waits for a pause", id);
      while ((*cluster)->last_told() != engine::Control::PAUSE) Sleep(10ms);
      rounds = {};  // However slow they were, it is handed over without another cut.
    }
  } else if (!is_stalled && !absl::IsDataLoss(cluster.status()) &&
             ToError(cluster.status()).reason() != v1::Error::QUARANTINED) {
    // One that is stalled, lost or quarantined cannot run here, so it moves as its history stands.
    status = cluster.status();
  }
  const bool has_converged = rounds.HasConverged();
  if (status.ok() && !has_converged && destination.is_optional) {
    status = absl::AbortedError(
        fmt::format("{} does not gain on it: its replays took {} ms", host, rounds.ListReplays()));
  }
  if (status.ok()) {
    status = has_converged || !departure.can_send_cuts ? HandOver(life, host)
                                                       : StopAndCopy(departure, host);
  }
  RETURN_IF_ERROR(journal_.Get(id).status());  // It may have been pruned meanwhile.
  if (!status.ok()) {
    ++counts_.failed;
    // It was stopped if the transaction failed, and its bookmark ends with this call.
    if (departure.cluster) cluster_table_.Get(id).IgnoreError();
    return status;
  }
  room.Keep();
  spdlog::info("moved {} to {} in {:.3f} s. Pages took {} ms, and replays {} ms", id, host,
               SecondsSince(began), rounds.ListPages(), rounds.ListReplays());
  return absl::OkStatus();
}

absl::Status MigrationSource::Prepare(Departure& departure, const std::string& host,
                                      MoveRounds& rounds) {
  rounds = {};
  absl::Status sent;
  for (bool again = true; again;) {
    const WallClock::time_point began = WallClock::now();
    const absl::StatusOr<uint64_t> bytes = SendStandby(departure, host);
    sent = bytes.status();
    again = sent.ok() && rounds.NotePages(MillisecondsSince(began), *bytes);
  }
  if (sent.ok()) FaultPoint("fleet.move_sent");
  // A standby passes through this host's store, whose failure may be the reason for the move. The
  // cluster stays in RAM here until the other host has rebuilt it without one.
  if (!sent.ok()) {
    if (!departure.cluster->status().ok()) return sent;
    spdlog::warn("{} is to replay {}, since no standby could be sent: {}", host,
                 departure.cluster->id(), std::string(sent.message()));
    departure.can_send_cuts = false;
    departure.request.clear_standby();
    departure.request.set_from_journal(true);
    if (!HaveFollowed(departure, host).ok()) return sent;
  }
  for (bool again = true; again;) {
    const WallClock::time_point began = WallClock::now();
    RETURN_IF_ERROR(HaveFollowed(departure, host));
    again = rounds.NoteReplay(MillisecondsSince(began));
  }
  return absl::OkStatus();
}

absl::StatusOr<uint64_t> MigrationSource::SendStandby(Departure& departure,
                                                      const std::string& host) {
  const auto send = [this, cluster = departure.cluster, host] {
    return standbys_.SendNow(cluster, host);
  };
  ASSIGN_OR_RETURN(const Standbys::Sent sent, WhileDiskAnswers(timings().move_skips_disk, send));
  *departure.request.mutable_standby() = sent.record;
  return sent.bytes;
}

absl::Status MigrationSource::HaveFollowed(Departure& departure, const std::string& host) {
  RETURN_IF_ERROR(CutForFollower(departure));
  return CallFollow(departure, host,
                    [&] { return departure.cluster->status().ok() && departure.still_wanted(); });
}

absl::Status MigrationSource::CutForFollower(Departure& departure) {
  const tree::ClusterId& id = departure.cluster->id();
  const uint64_t pause_count =
      journal_.Read([&](const tree::Tree& tree) { return tree.PauseCountOf(id); });
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*departure.cluster));
  const WallClock::time_point taken = WallClock::now();
  RETURN_IF_ERROR(recorder_.Confirm(departure.cluster));
  departure.cut = replayer_.SetBookmark(departure.cluster->life(), cut);
  ASSIGN_OR_RETURN(const tree::Position horizon, WithEtcd([&] { return journal_.Horizon(id); }));

  peer::FollowRequest& request = departure.request;
  request.set_cluster(id);
  request.set_life(departure.cluster->life().number);
  *request.mutable_until() = cut.position;
  if (horizon.has_digest()) *request.mutable_until()->mutable_digest() = horizon.digest();
  request.set_warm(departure.cluster->last_told() == engine::Control::RESUME);
  request.set_cores(load_monitor_.CoresOf(id));
  request.set_background_cores(load_monitor_.BackgroundCores(id));
  request.set_pause_count(pause_count);
  request.set_owners_epoch(journal_.host().epoch());
  if (const uint64_t due_ns = cut.taken.due_instant_ns(); due_ns != 0) {
    request.set_due_instant_ns(due_ns + (WallClock::now() - taken) / 1ns);
  }
  return absl::OkStatus();
}

absl::Status MigrationSource::CallFollow(Departure& departure, const std::string& host,
                                         const std::function<bool()>& still_wanted) {
  const peer::FollowRequest request = std::exchange(departure.request, {});
  const auto may_go_on = [&] {
    return still_wanted() &&
           journal_.Read([&](const tree::Tree& tree) { return tree.IsAlive(host); });
  };
  RETURN_IF_ERROR(WithContext(
      peers_.Call(host, &PeerStub::AsyncFollow, request, {.still_wanted = may_go_on}).status(),
      fmt::format("cluster {} cannot move to {}", request.cluster(), host)));
  FaultPoint("fleet.move_followed");
  return absl::OkStatus();
}

// The cut that is sent while the cluster still runs leaves few pages for the stop. If the last cut
// cannot be sent, the other host replays from the one that it has.
absl::Status MigrationSource::StopAndCopy(Departure& departure, const std::string& host) {
  const tree::ClusterId id = departure.cluster->id();
  RETURN_IF_ERROR(SendStandby(departure, host).status());
  RETURN_IF_ERROR(CutForFollower(departure));
  return HandOver(departure.cluster->life(), host, [&] {
    const WallClock::time_point stopped = WallClock::now();
    const auto send = [this, life = departure.cluster->life(), cut = departure.cut, host] {
      return standbys_.SendCut(life, *cut, host);
    };
    const absl::StatusOr<Standbys::Sent> last = WhileDiskAnswers(timings().move_skips_disk, send);
    if (last.ok()) *departure.request.mutable_standby() = last->record;
    if (const uint64_t due_ns = departure.request.due_instant_ns(); due_ns != 0) {
      departure.request.set_due_instant_ns(due_ns + (WallClock::now() - stopped) / 1ns);
    }
    const absl::Status opened = CallFollow(departure, host, [&] { return journal_.Get(id).ok(); });
    counts_.stopped_and_copied += last.ok() && opened.ok();
  });
}

absl::Status MigrationSource::HandOver(const tree::Life& life, const std::string& host,
                                       const std::function<void()>& while_stopped) {
  const tree::ClusterId& id = life.id;
  const auto has_left = [&] {
    const absl::StatusOr<tree::Node> node = journal_.Get(life);
    return !node.ok() || node->owner() != journal_.host().name();
  };
  if (has_left()) return absl::OkStatus();
  const WallClock::time_point stopped = WallClock::now();
  // Requests wait at the empty place, and then go to whoever owns the cluster.
  cluster_table_.Remove(id, Moving(id));
  const LoadedClusterPtr place = cluster_table_.Add(life);
  FaultPoint("fleet.move_stopped");
  if (while_stopped) while_stopped();

  const absl::Status status = WithEtcd([&] { return journal_.HandOver({&id, 1}, host); });
  if (place->status().ok()) cluster_table_.Remove(id, Moving(id));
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
