#include "host/clusters/page_digests.h"

#include <algorithm>

#include "host/clusters/residents.h"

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

}  // namespace

absl::StatusOr<tree::PagesDigest> DigestPages(const Waypoint& cut, bool background) {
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

absl::Status CheckPages(const Waypoint& replayed, const tree::PagesDigest& recorded) {
  ASSIGN_OR_RETURN(const tree::PagesDigest found, DigestPages(replayed, /*background=*/false));
  const bool same_memory = found.memory() == recorded.memory();
  const bool same_disks = found.disks() == recorded.disks();
  if (same_memory && same_disks) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the replay has diverged: at {} ns and {} inputs, its {} not as in the first run",
                  recorded.instant_ns(), recorded.inputs(),
                  same_disks ? "memory is" : (same_memory ? "disks are" : "memory and disks are")));
}

void PageDigester::NoteFork(const Waypoint& cut,
                            std::span<const tree::ForkRequest::Member> members) {
  // The members of a fork that is dropped get digests of their own later.
  if (forks_.size() == kMaxQueuedForks) forks_.pop_front();
  Fork& fork = forks_.emplace_back(Waypoint{cut.cut, cut.position});
  for (const tree::ForkRequest::Member& member : members) fork.members.push_back(member.id);
  fork.due = WallClock::now() + kDelayAfterFork;
}

absl::Status PageDigester::RecordDue() {
  RETURN_IF_ERROR(journal_.Health());
  const uint64_t recorded_before = recorded_;
  absl::Status status;
  RecordDueForks();
  for (const ResidentPtr& cluster : DueClusters()) {
    const absl::Status taken = IsCovered(*cluster) ? absl::OkStatus() : RecordPresent(*cluster);
    if (cluster->status().ok()) status.Update(WithContext(taken, "cluster " + cluster->id()));
    RecordDueForks();
  }
  if (recorded_ != recorded_before) status.Update(Blocking([&] { return journal_.Sync(); }));
  return status;
}

// A failure needs no report: the engine has ended or a member has left, and every cluster that is
// still here gets a digest of its own.
void PageDigester::RecordDueForks() {
  const auto is_here = [&](const tree::ClusterId& id) { return residents_.Find(id) != nullptr; };
  std::erase_if(forks_,
                [&](const Fork& fork) { return std::ranges::none_of(fork.members, is_here); });
  while (!forks_.empty() && forks_.front().due <= WallClock::now()) {
    const Fork fork = std::move(forks_.front());
    forks_.pop_front();
    const absl::StatusOr<tree::PagesDigest> digest = DigestPages(fork.cut, /*background=*/true);
    if (!digest.ok()) continue;
    for (const tree::ClusterId& id : fork.members) {
      if (is_here(id) && journal_.RecordDigest(id, *digest).ok()) ++recorded_;
    }
  }
}

std::vector<ResidentPtr> PageDigester::DueClusters() {
  const WallClock::time_point now = WallClock::now();
  std::erase_if(progress_, [&](const auto& entry) { return !residents_.Find(entry.first); });
  std::vector<ResidentPtr> due;
  for (const ResidentPtr& cluster : residents_.AllOpen()) {
    const auto [entry, is_new] = progress_.try_emplace(cluster->id());
    Progress& progress = entry->second;
    if (is_new || progress.position != KeyOf(cluster->position())) {
      progress = {KeyOf(cluster->position()), now, progress.undigested_since.value_or(now)};
    }
    if (!progress.undigested_since) continue;
    if (now - progress.moved >= kQuietPeriod || now - *progress.undigested_since >= kLongestDelay) {
      due.push_back(cluster);
      progress.undigested_since.reset();
    }
  }
  return due;
}

// Whether a checkpoint or a digest already vouches for all that clients have seen of the cluster.
bool PageDigester::IsCovered(const Resident& cluster) {
  const tree::PositionKey position = KeyOf(cluster.position());
  const std::optional<tree::Checkpoint> checkpoint = LatestCheckpoint(journal_, cluster.id());
  if (checkpoint && KeyOf(checkpoint->position()) == position) return true;
  const auto horizon = Blocking([&] { return journal_.Horizon(cluster.id()); });
  return horizon.ok() && horizon->has_digest() && KeyOfDigest(horizon->digest()) == position;
}

absl::Status PageDigester::RecordPresent(Resident& cluster) {
  ASSIGN_OR_RETURN(const Waypoint cut, TakeWaypoint(cluster));
  progress_[cluster.id()].position = KeyOf(cut.position);
  ASSIGN_OR_RETURN(const tree::PagesDigest digest, DigestPages(cut, /*background=*/true));
  // This fails if the cluster has ended meanwhile. It may then have come back short of the cut, and
  // have taken another path.
  RETURN_IF_ERROR(cluster.Reveal());
  RETURN_IF_ERROR(journal_.RecordDigest(cluster.id(), digest));
  ++recorded_;
  return absl::OkStatus();
}

}  // namespace coppice
