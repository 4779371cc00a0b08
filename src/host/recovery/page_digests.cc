#include "host/recovery/page_digests.h"

#include <algorithm>

#include "base/cause.h"
#include "base/fault_point.h"
#include "host/recovery/cluster_table.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;
using tree::KeyOf;

// The siblings' first commands go first.
constexpr auto kDelayAfterFork = 500ms;
// Each queued cut keeps alive the pages that its parent and all its siblings have rewritten.
constexpr size_t kMaxQueuedForks = 16;
// Longer than most pauses between an agent's commands, since each digest hashes the hot pages
// again.
constexpr auto kQuietPeriod = 5s;
// For a cluster that is never quiet.
constexpr auto kLongestDelay = 60s;
constexpr auto kLookEvery = 500ms;
constexpr auto kLongestStall = 10s;

bool IsStalled(LoadedCluster& cluster) {
  engine::Request request;
  request.mutable_read_status()->add_clusters(cluster.engine_id());
  const absl::StatusOr<engine::Reply> reply = cluster.Call(std::move(request));
  return reply.ok() && std::ranges::any_of(reply->status().clusters(), [](const auto& each) {
           return !each.stalled().empty();
         });
}

}  // namespace

absl::StatusOr<tree::PagesDigest> DigestPages(const LoadedCut& cut, bool background) {
  engine::Request request;
  request.mutable_digest_pages()->set_cut(cut.cut->id());
  request.mutable_digest_pages()->set_background(background);
  ASSIGN_OR_RETURN(const engine::Reply reply, cut.cut->engine()->Call(std::move(request)));
  tree::PagesDigest digest;
  digest.set_instant_ns(cut.position.instant_ns());
  digest.set_inputs(cut.position.inputs());
  digest.set_memory(reply.pages_digest().memory());
  digest.set_disks(reply.pages_digest().disks());
  return digest;
}

absl::Status CheckPages(const LoadedCut& replayed, const tree::PagesDigest& recorded) {
  ASSIGN_OR_RETURN(const tree::PagesDigest found, DigestPages(replayed, /*background=*/false));
  const bool same_memory = found.memory() == recorded.memory();
  const bool same_disks = found.disks() == recorded.disks();
  if (same_memory && same_disks) return absl::OkStatus();
  return ReplayDiverged(
      fmt::format("at {} ns and {} inputs, its {} not as in the first run", recorded.instant_ns(),
                  recorded.inputs(),
                  same_disks ? "memory is" : (same_memory ? "disks are" : "memory and disks are")));
}

void PageDigester::NoteFork(const LoadedCut& cut,
                            std::span<const tree::ForkRequest::Member> members) {
  Fork here{LoadedCut{cut.cut, cut.position}, {}, WallClock::now() + kDelayAfterFork};
  Fork elsewhere = here;
  for (const tree::ForkRequest::Member& member : members) {
    const bool is_here = member.owner.empty() || member.owner == journal_.host().name();
    (is_here ? here : elsewhere).members.push_back(member.id);
  }
  if (!here.members.empty()) {
    // The members of a fork that is dropped get digests of their own later.
    if (forks_.size() == kMaxQueuedForks) forks_.pop_front();
    forks_.push_back(std::move(here));
  }
  if (elsewhere.members.empty()) return;
  // These may be replayed before their hosts have ever seen the cut. It has been hashed to be lent,
  // so its digest costs nothing, and need not queue.
  Spawn([this, fork = std::move(elsewhere)] {
    Sleep(fork.due - WallClock::now());
    const absl::StatusOr<tree::PagesDigest> digest = DigestPages(fork.cut, /*background=*/false);
    if (!digest.ok()) return;
    for (const tree::ClusterId& id : fork.members)
      origins_.push_back({tree::FirstLife(id), *digest});
  });
}

absl::Status PageDigester::RecordOrigins() {
  const std::vector<tree::OriginDigest> origins = std::exchange(origins_, {});
  if (origins.empty()) return absl::OkStatus();
  absl::Status status = WithEtcd([&] { return journal_.RecordOrigins(origins); });
  if (status.ok()) {
    recorded_ += origins.size();
  } else {
    origins_.insert(origins_.end(), origins.begin(), origins.end());
  }
  return status;
}

absl::Status PageDigester::RecordDue() {
  RETURN_IF_ERROR(journal_.Health());
  const uint64_t recorded_before = recorded_;
  absl::Status status;
  RecordDueForks();
  for (const LoadedClusterPtr& cluster : DueClusters()) {
    const absl::Status taken = IsCovered(*cluster) ? absl::OkStatus() : RecordPresent(*cluster);
    if (cluster->status().ok()) status.Update(WithContext(taken, "cluster " + cluster->id()));
    RecordDueForks();
  }
  if (recorded_ != recorded_before) status.Update(WithEtcd([&] { return journal_.Sync(); }));
  return status;
}

// A failure needs no report: the engine has ended or a member has left, and every cluster that is
// still here gets a digest of its own.
void PageDigester::RecordDueForks() {
  const auto is_here = [&](const tree::ClusterId& id) {
    return cluster_table_.Find(id) != nullptr;
  };
  std::erase_if(forks_,
                [&](const Fork& fork) { return std::ranges::none_of(fork.members, is_here); });
  while (!forks_.empty() && forks_.front().due <= WallClock::now()) {
    const Fork fork = std::move(forks_.front());
    forks_.pop_front();
    const absl::StatusOr<tree::PagesDigest> digest = DigestPages(fork.cut, /*background=*/true);
    if (!digest.ok()) continue;
    for (const tree::ClusterId& id : fork.members) {
      if (is_here(id) && journal_.RecordDigest(tree::FirstLife(id), *digest).ok()) ++recorded_;
    }
  }
}

std::vector<LoadedClusterPtr> PageDigester::DueClusters() {
  const WallClock::time_point now = WallClock::now();
  for (const LoadedClusterPtr& cluster : RecordedAmong(cluster_table_.NextRound(place_))) {
    if (!cluster->digests().NoteSeenAt(KeyOf(cluster->position()))) continue;
    progress_.try_emplace(cluster->id(), Progress{.undigested_since = now}).first->second.moved =
        now;
  }
  std::vector<LoadedClusterPtr> due;
  std::erase_if(progress_, [&](const auto& entry) {
    const auto& [id, progress] = entry;
    if (now - progress.moved < kQuietPeriod && now - progress.undigested_since < kLongestDelay) {
      return false;
    }
    if (LoadedClusterPtr cluster = cluster_table_.Find(id)) due.push_back(std::move(cluster));
    return true;
  });
  return due;
}

// Whether a checkpoint or a digest already vouches for all that clients have seen of the cluster.
bool PageDigester::IsCovered(const LoadedCluster& cluster) {
  const tree::PositionKey position = KeyOf(cluster.position());
  const std::optional<tree::Checkpoint> checkpoint = LatestCheckpoint(journal_, cluster.id());
  if (checkpoint && KeyOf(checkpoint->position()) == position) return true;
  const auto horizon = WithEtcd([&] { return journal_.Horizon(cluster.id()); });
  return horizon.ok() && horizon->has_digest() && KeyOfDigest(horizon->digest()) == position;
}

absl::Status PageDigester::AwaitDigests(std::span<const LoadedClusterPtr> clusters,
                                        const std::function<bool()>& still_wanted,
                                        WallClock::time_point deadline) {
  // A digest would record the position.
  if (BugPlanted("host.answer_before_journal")) return absl::OkStatus();
  std::vector<tree::PositionKey> positions;
  for (const LoadedClusterPtr& cluster : clusters) positions.push_back(KeyOf(cluster->position()));
  const auto needs_one = [&](size_t i) {
    return clusters[i]->status().ok() && !clusters[i]->digests().FirstFrom(positions[i]);
  };
  // One that is under way already may be of an earlier position.
  for (const bool is_last_round : {false, true}) {
    std::vector<std::shared_ptr<const Awaited>> digests(clusters.size());
    for (size_t i = 0; i < clusters.size(); ++i) {
      if (needs_one(i)) digests[i] = BeginDigest(clusters[i]);
    }
    for (size_t i = 0; i < clusters.size(); ++i) {
      if (digests[i] == nullptr) continue;
      const Awaited& digest = *digests[i];
      const auto is_over = [&] { return !needs_one(i) || digest.outcome || digest.is_stuck; };
      while (!clusters[i]->changed().AwaitFor(
          std::min<WallClock::duration>(deadline - WallClock::now(), kLookEvery), is_over)) {
        if (WallClock::now() >= deadline) return absl::OkStatus();
        if (!still_wanted()) return absl::CancelledError("the client has gone");
      }
      const absl::Status outcome = digest.outcome.value_or(absl::OkStatus());
      // The journal may learn of a prune before the cluster does.
      if (!is_last_round || outcome.ok() || !needs_one(i) ||
          !journal_.Get(clusters[i]->life()).ok())
        continue;
      return absl::UnavailableError(
          fmt::format("cannot take a digest of cluster {}: {}. Send the request again",
                      clusters[i]->id(), std::string(outcome.message())));
    }
  }
  return absl::OkStatus();
}

absl::Status PageDigester::AwaitDigestsOfAnswer(std::span<const LoadedClusterPtr> clusters,
                                                const std::function<bool()>& still_wanted,
                                                WallClock::time_point deadline) {
  return AwaitDigests(RecordedAmong(clusters), still_wanted, deadline);
}

std::shared_ptr<const PageDigester::Awaited> PageDigester::BeginDigest(
    const LoadedClusterPtr& cluster) {
  if (const auto found = awaited_.find(cluster.get()); found != awaited_.end())
    return found->second;
  const auto awaited = awaited_[cluster.get()] = std::make_shared<Awaited>();
  Spawn([this, cluster, awaited] {
    if (BugPlanted("digest.slow")) Sleep(15s);
    awaited->outcome = RecordPresent(*cluster, awaited.get());
    awaited_.erase(cluster.get());
    cluster->changed().Notify();
  });
  Spawn([cluster, awaited] { WatchForStall(*cluster, *awaited); });
  return awaited;
}

void PageDigester::WatchForStall(LoadedCluster& cluster, Awaited& awaited) {
  const auto is_past_cut = [&] { return awaited.is_cut || awaited.outcome; };
  for (int stalled_looks = 0; !cluster.changed().AwaitFor(kLookEvery, is_past_cut);) {
    stalled_looks = IsStalled(cluster) ? stalled_looks + 1 : 0;
    awaited.is_stuck = !awaited.is_cut && stalled_looks * kLookEvery >= kLongestStall;
    if (awaited.is_stuck) cluster.changed().Notify();
  }
}

absl::StatusOr<tree::PagesDigest> PageDigester::DigestPresent(LoadedCluster& cluster,
                                                              Awaited* awaited) {
  const auto note_cut = [&](const tree::Position& position) {
    if (awaited != nullptr) *awaited = {.is_cut = true};
    cluster.digests().NoteSeenAt(KeyOf(position));
  };
  if (cluster.HasDigestOfResult()) {
    note_cut(cluster.position());
    return cluster.AwaitDigestOfResult();
  }
  ASSIGN_OR_RETURN(LoadedCut cut, TakeCutInPassing(cluster));
  note_cut(cut.position);
  cut.tasks = {};  // Or else the log would be copied at its next change.
  return DigestPages(cut, /*background=*/awaited == nullptr);
}

absl::Status PageDigester::RecordPresent(LoadedCluster& cluster, Awaited* awaited) {
  ASSIGN_OR_RETURN(const tree::PagesDigest digest, DigestPresent(cluster, awaited));
  // This fails if the cluster has ended meanwhile. It may then have come back short of the cut, and
  // have taken another path.
  RETURN_IF_ERROR(cluster.Reveal());
  RETURN_IF_ERROR(journal_.RecordDigest(cluster.life(), digest));
  cluster.digests().Add(digest);
  ++recorded_;
  return absl::OkStatus();
}

}  // namespace coppice
