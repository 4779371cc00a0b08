// Looking at a cluster. None of this changes its future, but each answer shows how far it has run,
// so that is journaled first.

#include "base/cause.h"
#include "base/units.h"
#include "host/api/activity.h"
#include "host/api/api.h"
#include "host/api/tasks.h"
#include "host/api/views.h"
#include "host/placement/load_monitor.h"
#include "host/recovery/store_maintenance.h"
#include "host/rpc/errors.h"
#include "host/transfer/cut_offers.h"
#include "pages/hash.h"

namespace coppice::api {
namespace {

// The engine holds a hash for each page meanwhile, which is 128 MiB for so many bytes.
constexpr uint64_t kMostDigestedBytes = 16_GiB;

const char* PowerName(engine::MachinePower power) {
  if (power == engine::POWER_ON) return "running";
  return power == engine::POWER_OFF ? "powered off" : "panicked";
}

absl::StatusOr<std::vector<LoadedCut>> CutEach(const ClusterParts& host,
                                               std::span<const tree::ClusterId> ids,
                                               const Call& call) {
  ASSIGN_OR_RETURN(const std::vector<LoadedClusterPtr> clusters,
                   host.cluster_table.Get(ids, call.still_wanted()));
  std::vector<LoadedCut> cuts(clusters.size());
  absl::Status status;
  InParallel(clusters.size(), [&](size_t i) {
    absl::StatusOr<LoadedCut> cut = TakeCut(*clusters[i]);
    status.Update(cut.status());
    if (cut.ok()) cuts[i] = {.cut = cut->cut, .position = cut->position, .taken = cut->taken};
  });
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(host.recorder.Confirm(clusters));
  return cuts;
}

// Reaches a point at which a cluster has just been cut.
absl::StatusOr<LoadedCut> ReachRecent(const ClusterParts& host,
                                      const std::shared_ptr<EngineLink>& engine,
                                      const Replayer::Goal& goal) {
  absl::StatusOr<LoadedCut> cut = host.replayer.Reach(engine, goal);
  const absl::Status reached =
      host.replayer.UnlessCollected(goal.life.id, goal.until.value(), cut.status());
  if (absl::IsInvalidArgument(reached)) {
    return absl::UnavailableError("what one of the clusters retains has just moved on. Ask again");
  }
  RETURN_IF_ERROR(reached);
  return cut;
}

// Another host's cluster is cut by its owner, and then reached as any recorded point can be.
absl::StatusOr<std::vector<LoadedCut>> CutBoth(const StateParts& host,
                                               const v1::DiffRequest& request, const Call& call) {
  const std::vector ids{request.cluster(), request.other()};
  ASSIGN_OR_RETURN(const std::vector<Router::Share> shares, host.router.Split(ids));
  if (shares.size() == 1) return CutEach(host, ids, call);

  ASSIGN_OR_RETURN(const tree::Life other_life, host.journal.LifeNow(request.other()));
  peer::CutRequest cut;
  cut.set_cluster(request.other());
  ASSIGN_OR_RETURN(
      const tree::Position position,
      host.router.AskOwner({&ids[1], 1}, &PeerStub::AsyncCut, cut, Call(call.attempt()),
                           [&] { return CutForPeer(host, cut, call); }));
  ASSIGN_OR_RETURN(std::vector<LoadedCut> cuts, CutEach(host, {ids.data(), 1}, call));
  ASSIGN_OR_RETURN(LoadedCut other, ReachRecent(host, cuts[0].cut->engine(),
                                                {.life = other_life,
                                                 .until = position,
                                                 .still_wanted = call.still_wanted(),
                                                 .machines_only = true}));
  cuts.push_back(std::move(other));
  return cuts;
}

// `lost_page` says whether it has failed because one of the cuts lacks a page.
absl::StatusOr<v1::DiffReply> CompareCuts(const StateParts& host, const v1::DiffRequest& request,
                                          std::span<const LoadedCut> cuts, bool& lost_page,
                                          Call& call) {
  engine::Request diff;
  diff.mutable_diff_cuts()->set_cut(cuts[0].cut->id());
  diff.mutable_diff_cuts()->set_other(cuts[1].cut->id());
  const absl::StatusOr<engine::Reply> found = cuts[0].cut->engine()->Call(std::move(diff));
  lost_page = absl::IsDataLoss(found.status());
  RETURN_IF_ERROR(found.status());

  v1::DiffReply reply;
  for (const engine::Differences::File& difference : found->differences().files()) {
    v1::DiffReply::File& file = *reply.add_files();
    file.set_path(difference.name());
    file.set_differing_bytes(difference.differing_pages() * kPageBytes);
    file.set_first_offset(difference.first_offset_bytes());
  }
  const std::array pair = {Compared{request.cluster(), cuts[0]},
                           Compared{request.other(), cuts[1]}};
  RETURN_IF_ERROR(CompareHistories(host, pair, reply));
  if (!request.with_guest_files()) return reply;
  const absl::Status listed = CompareGuestFiles(host, pair, reply, call);
  lost_page = CauseOf(listed) == Cause::kPageLost;
  RETURN_IF_ERROR(listed);
  return reply;
}

}  // namespace

absl::Status RecoverIfDamaged(const ClusterParts& host, std::span<const tree::ClusterId> ids,
                              const absl::Status& reading) {
  if (!absl::IsDataLoss(reading)) return reading;
  absl::Status again = absl::UnavailableError("it lost a page, and is being recovered. Try again");
  RETURN_IF_ERROR(host.maintenance.RepairAndRecover(ids, again));
  return again;
}

absl::StatusOr<tree::Position> CutForPeer(const StateParts& host, const peer::CutRequest& request,
                                          const Call& call) {
  ASSIGN_OR_RETURN(const tree::Life life, host.journal.LifeNow(request.cluster()));
  ASSIGN_OR_RETURN(const std::vector<LoadedCut> cuts, CutEach(host, {&request.cluster(), 1}, call));
  host.offers.Offer(life, cuts[0]);
  return cuts[0].position;
}

absl::StatusOr<v1::InspectReply> Inspect(const StateParts& host, const v1::InspectRequest& request,
                                         const Call& call) {
  ASSIGN_OR_RETURN(const LoadedClusterPtr cluster,
                   host.cluster_table.Get(request.cluster(), call.still_wanted()));
  engine::Request read;
  read.mutable_read_status()->add_clusters(cluster->engine_id());
  ASSIGN_OR_RETURN(const engine::Reply read_reply, cluster->Call(std::move(read)));
  if (read_reply.status().clusters().empty()) return EngineLink::Lost();
  const engine::ClusterStatus& status = read_reply.status().clusters(0);

  RETURN_IF_ERROR(cluster->NoteIdleness(status));
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RUN_UNCHANGED));
  v1::InspectReply reply;
  *reply.mutable_moment() = Describe(cluster->position());
  RETURN_IF_ERROR(host.recorder.ConfirmAnswer({&cluster, 1}));

  ASSIGN_OR_RETURN(const tree::Node node, host.journal.Get(cluster->id()));
  *reply.mutable_cluster() =
      host.journal.Read([&](const tree::Tree& tree) { return Describe(tree, node); });
  *reply.mutable_activity() = ActivityOf(host.load_monitor, *cluster, status);
  reply.set_outside_failed(status.outside_failed());
  if (request.with_weights()) AddWeight(*cluster, *reply.mutable_activity());
  for (int i = 0; i < node.machines_size(); ++i) {
    v1::InspectReply::Machine& machine = *reply.add_machines();
    machine.set_name(node.machines(i));
    machine.set_clock_ns(reply.moment().instant_ns());
    machine.set_state(PowerName(i < status.power_size() ? status.power(i) : engine::POWER_ON));
  }
  return reply;
}

absl::StatusOr<v1::ConsoleReply> Console(const ClusterParts& host,
                                         const v1::ConsoleRequest& request, const Call& call) {
  ASSIGN_OR_RETURN(const Place place, Locate(host, request.target(), call));
  engine::Request read;
  read.mutable_read_console()->set_cluster(place.cluster->engine_id());
  read.mutable_read_console()->set_machine(place.machine);
  ASSIGN_OR_RETURN(const engine::Reply read_reply, place.cluster->Call(std::move(read)));
  RETURN_IF_ERROR(Control({&place.cluster, 1}, engine::Control::RUN_UNCHANGED));
  RETURN_IF_ERROR(host.recorder.Confirm(place.cluster));

  const engine::Console& console = read_reply.console();
  v1::ConsoleReply reply;
  reply.set_offset(
      std::clamp(request.offset(), console.offset(), console.offset() + console.tail().size()));
  reply.set_data(console.tail().substr(reply.offset() - console.offset()));
  return reply;
}

absl::StatusOr<v1::DigestReply> Digest(const ClusterParts& host, const v1::DigestRequest& request,
                                       const Call& call) {
  // A cluster is cut and hashed once, however often it is named.
  std::map<std::string_view, size_t> index_of;
  std::vector<tree::ClusterId> ids;
  for (const tree::ClusterId& id : request.clusters()) {
    if (index_of.emplace(id, ids.size()).second) ids.push_back(id);
  }
  ASSIGN_OR_RETURN(const std::vector<LoadedCut> cuts, CutEach(host, ids, call));
  std::vector<absl::StatusOr<engine::Reply>> digests(cuts.size());
  InParallel(cuts.size(), [&](size_t i) {
    engine::Request digest;
    digest.mutable_digest_cut()->set_cut(cuts[i].cut->id());
    digests[i] = cuts[i].cut->engine()->Call(std::move(digest));
  });

  v1::DigestReply reply;
  for (const tree::ClusterId& id : request.clusters()) {
    const absl::StatusOr<engine::Reply>& digest = digests[index_of[id]];
    RETURN_IF_ERROR(RecoverIfDamaged(host, {&id, 1}, digest.status()));
    ASSIGN_OR_RETURN(const Hash hash, ParseHash(digest->digest().sha256()));
    reply.add_digests(ToHex(hash));
  }
  return reply;
}

absl::StatusOr<v1::DigestDiskReply> DigestDisk(const ClusterParts& host,
                                               const v1::DigestDiskRequest& request,
                                               const Call& call) {
  engine::Request digest;
  engine::DigestDisk& asked = *digest.mutable_digest_disk();
  uint64_t left_bytes = kMostDigestedBytes;
  for (const v1::DigestDiskRequest::Range& range : request.ranges()) {
    if (range.size_bytes() > left_bytes) {
      return Refuse(v1::Error::INVALID_REQUEST, "give ranges of 16 GiB at most in all");
    }
    left_bytes -= range.size_bytes();
    engine::DigestDisk::Range& copy = *asked.add_ranges();
    copy.set_offset_bytes(range.offset_bytes());
    copy.set_size_bytes(range.size_bytes());
  }
  ASSIGN_OR_RETURN(const Place place, Locate(host, request.target(), call));
  const std::vector ids{request.target().cluster()};
  ASSIGN_OR_RETURN(const LoadedCut cut, TakeCut(*place.cluster));
  RETURN_IF_ERROR(host.recorder.ConfirmAnswer({&place.cluster, 1}));
  asked.set_cut(cut.cut->id());
  asked.set_machine(place.machine);
  const absl::StatusOr<engine::Reply> answer = cut.cut->engine()->Call(std::move(digest));
  RETURN_IF_ERROR(RecoverIfDamaged(host, ids, answer.status()));
  ASSIGN_OR_RETURN(const Hash hash, ParseHash(answer->digest().sha256()));
  v1::DigestDiskReply reply;
  reply.set_digest(ToHex(hash));
  return reply;
}

absl::StatusOr<v1::DiffReply> Diff(const StateParts& host, const v1::DiffRequest& request,
                                   Call& call) {
  const std::vector ids{request.cluster(), request.other()};
  RETURN_IF_ERROR(host.router.CatchUpUnlessOwn(ids));
  std::vector<tree::Life> lives;
  for (const tree::ClusterId& id : ids) {
    ASSIGN_OR_RETURN(lives.emplace_back(), host.journal.LifeNow(id));
  }
  ASSIGN_OR_RETURN(std::vector<LoadedCut> cuts, CutBoth(host, request, call));
  bool lost_page = false;
  absl::StatusOr<v1::DiffReply> reply = CompareCuts(host, request, cuts, lost_page, call);
  if (!lost_page) return reply;
  if (absl::IsDataLoss(reply.status()) && host.router.OwnsAll(ids)) {
    return RecoverIfDamaged(host, ids, reply.status());
  }

  // The clusters may rest, and never miss that page, so a retry would get the same cuts.
  RETURN_IF_ERROR(host.maintenance.Scrub().status());
  host.replayer.ForgetReachedBefore(WallClock::now());
  for (size_t i = 0; i < cuts.size(); ++i) {
    ASSIGN_OR_RETURN(cuts[i], ReachRecent(host, cuts[i].cut->engine(),
                                          {.life = lives[i],
                                           .until = cuts[i].position,
                                           .still_wanted = call.still_wanted()}));
  }
  reply = CompareCuts(host, request, cuts, lost_page, call);
  if (lost_page) RETURN_IF_ERROR(RecoverIfDamaged(host, ids, reply.status()));
  return reply;
}

}  // namespace coppice::api
