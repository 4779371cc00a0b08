#include "host/fleet/migration_target.h"

#include "base/fault_point.h"

namespace coppice {
namespace {

// A reservation may lapse only because a host was slow, and the move can go on without it.
constexpr std::chrono::seconds kKeptWithoutRoom{10};

}  // namespace

absl::StatusOr<peer::Done> MigrationTarget::Follow(const peer::FollowRequest& request,
                                                   const Call& call) {
  const WallClock::time_point received = WallClock::now();
  const tree::ClusterId& id = request.cluster();
  const tree::Life life{id, request.life()};
  LoadedCut from;
  if (request.has_standby()) {
    ASSIGN_OR_RETURN(from, OpenFirstCut(request));
    FaultPoint("fleet.move_opened");
  } else if (request.from_journal()) {
    RETURN_IF_ERROR(router_.CatchUp());
    tree::Position until = request.until();
    until.clear_digest();
    ASSIGN_OR_RETURN(
        from, replayer_.Reach(std::shared_ptr(engine_),
                              {.life = life, .until = until, .still_wanted = call.still_wanted()}));
  } else if (const auto found = followed_.find(id);
             found != followed_.end() && found->second.request.life() == life.number) {
    from = *found->second.cut;
  } else {
    return absl::UnavailableError(
        fmt::format("{} has lost its cut of cluster {}", journal_.host().name(), id));
  }
  ASSIGN_OR_RETURN(LoadedCut cut, replayer_.PlayOn(life, std::move(from), request.until(),
                                                   [&] { return !call.abandoned(); }));
  followed_[id] = {replayer_.SetBookmark(life, std::move(cut)), request, received};
  FaultPoint("fleet.move_replayed");
  return peer::Done();
}

absl::StatusOr<LoadedCut> MigrationTarget::OpenFirstCut(const peer::FollowRequest& request) {
  RETURN_IF_ERROR(router_.CatchUp());
  const std::shared_ptr<EngineLink> engine = engine_;
  const tree::Standby& standby = request.standby();
  ASSIGN_OR_RETURN(LoadedCut cut, replayer_.Load(engine, standby.cut(), standby.replay_cost_ns(),
                                                 request.cluster()));
  if (request.warm()) Warm(cut, engine::Warm::ITS_OWN);
  return cut;
}

void MigrationTarget::NoteArrival(const tree::ClusterId& id, const std::string& from) {
  auto entry = followed_.extract(id);
  if (entry.empty()) return;
  FaultPoint("fleet.move_arrived");
  ++arrived_;
  load_monitor_.CarryOver(id, entry.mapped().request.cores(),
                          entry.mapped().request.background_cores());
  // An adoption deposes the last owner, and says nothing of how long the clock has stood still.
  const bool was_handed_over = journal_.Read([&](const tree::Tree& tree) {
    const auto owner = tree.hosts().find(from);
    return tree.IsAlive(from) && owner != tree.hosts().end() &&
           owner->second.epoch() == entry.mapped().request.owners_epoch();
  });
  if (!was_handed_over) entry.mapped().request.clear_due_instant_ns();
  Spawn([this, followed = std::move(entry.mapped())] { Start(followed); });
}

// A live clock makes up for the stop, and for what it had yet to catch up on the other host.
void MigrationTarget::Start(const Followed& followed) {
  const absl::StatusOr<LoadedClusterPtr> cluster = cluster_table_.Get(followed.request.cluster());
  if (!cluster.ok() || followed.request.due_instant_ns() == 0) return;
  const uint64_t pause_count =
      journal_.Read([&](const tree::Tree& tree) { return tree.PauseCountOf((*cluster)->id()); });
  if (pause_count != followed.request.pause_count()) return;
  const std::chrono::nanoseconds since = WallClock::now() - followed.received;
  engine::Request request;
  (*cluster)->Tell(engine::Control::RUN_UNCHANGED, *request.mutable_control());
  request.mutable_control()->set_due_instant_ns(followed.request.due_instant_ns() + since.count());
  (*cluster)->engine()->Tell(std::move(request));
}

void MigrationTarget::Sweep() {
  std::erase_if(followed_, [&](const auto& entry) {
    const auto& [id, followed] = entry;
    return !reservations_.Awaits(id) && WallClock::now() > followed.received + kKeptWithoutRoom;
  });
}

}  // namespace coppice
