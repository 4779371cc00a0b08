#include "host/cluster/recorder.h"

#include <algorithm>

#include "base/fault_point.h"
#include "host/cluster/input_record.h"
#include "tree/backup_marks.h"

namespace coppice {
namespace {

// A smaller input takes hardly more of etcd than the records that would name it in the store.
constexpr size_t kMaxUnspilledInputBytes = 512;
// A client sends a piece of a stream again within this long of its refusal.
constexpr std::chrono::seconds kRetriedWithin{1};

bool EndsWork(const Input& input) { return input.has_cancel() || input.mark().has_cancellation(); }

// Clusters that are given the same input share its cost. It is counted before compression.
void ChargeForLarge(std::span<const Recorder::Delivery> deliveries,
                    std::span<const std::string> blobs, uint64_t copied_bytes) {
  std::map<std::string_view, uint64_t> sharers;
  for (const std::string& blob : blobs) ++sharers[blob];
  const uint64_t large = blobs.size() - sharers[""];
  for (size_t i = 0; i < blobs.size(); ++i) {
    if (blobs[i].empty()) continue;
    deliveries[i].to->NoteStoredInput(deliveries[i].input.ByteSizeLong() / sharers[blobs[i]]);
    deliveries[i].to->NoteCopied(copied_bytes / large);
  }
}

// Whether an earlier attempt may have preceded the restore that began this life, which is a
// revision.
bool SpansRestore(const tree::TreeView& journal, const tree::Life& life,
                  const tree::Attempt& attempt) {
  if (attempt.number == 0) return false;
  if (std::cmp_less(attempt.first_sent_revision, life.number)) return true;
  if (life.number == 0 || !attempt.known_restore) return false;
  return journal.Read([&, &known = *attempt.known_restore](const tree::Tree& tree) {
    return tree::MayFollowRestore(tree, life.number, known);
  });
}

}  // namespace

class Recorder::StreamWait {
 public:
  StreamWait(Recorder& recorder, const LoadedCluster& cluster)
      : waits_(recorder.streams_waiting_since_),
        entry_(waits_.emplace(waits_.end(), &cluster, WallClock::now())) {}
  StreamWait(const StreamWait&) = delete;
  StreamWait& operator=(const StreamWait&) = delete;
  ~StreamWait() { waits_.erase(entry_); }

 private:
  StreamWaits& waits_;
  const StreamWaits::iterator entry_;
};

absl::Status CheckNotForgotten(const tree::TreeView& journal, LoadedCluster& cluster,
                               const std::string& request_id, const tree::Attempt& attempt) {
  const TaskLog& log = cluster.tasks();
  const bool is_unknown = !request_id.empty() && log.FindRequest(request_id) == nullptr;
  // A restored state has what its requests did, but not their ids.
  const bool spans_restore = SpansRestore(journal, cluster.life(), attempt);
  const bool may_have_had_it = spans_restore || log.MayHaveForgotten(attempt.first_sent_revision);
  return is_unknown && may_have_had_it ? tree::Forgotten() : absl::OkStatus();
}

absl::StatusOr<std::vector<absl::Status>> Recorder::Give(std::vector<Delivery> deliveries,
                                                         const tree::Attempt* attempt,
                                                         std::chrono::nanoseconds longest_wait) {
  RETURN_IF_ERROR(journal_.Health());
  for (const Delivery& delivery : deliveries) {
    const RequestRecord* first = delivery.to->tasks().FindRequest(delivery.request_id);
    if (first != nullptr && !tree::DigestsMatch(first->request_digest(), delivery.request_digest)) {
      return tree::RequestIdReused(TaskLog::RequestIdOfInput(delivery.request_id));
    }
  }
  RETURN_IF_ERROR(CheckRoom(deliveries));
  std::vector<bool> large(deliveries.size());
  std::vector<bool> repeated(deliveries.size());
  for (size_t i = 0; i < deliveries.size(); ++i) {
    repeated[i] = deliveries[i].to->tasks().FindRequest(deliveries[i].request_id) != nullptr;
    large[i] = !repeated[i] && IsLarge(deliveries[i]);
  }
  // Every store's collector syncs this journal, so it is enough to hold on until they are appended.
  std::optional<AsyncStore::Hold> hold;
  const bool has_large = std::ranges::count(large, true) > 0;
  std::optional<StreamWait> wait;
  if (has_large && deliveries[0].input.has_write()) wait.emplace(*this, *deliveries[0].to);
  if (has_large) hold.emplace(storage_.TakeHoldToWrite());
  ASSIGN_OR_RETURN(std::vector<std::string> blobs, StoreLarge(deliveries, large));
  Replicator::Spread copies;
  if (hold) {
    std::set<std::string> roots(blobs.begin(), blobs.end());
    roots.erase("");
    absl::StatusOr<Replicator::Spread> made =
        replicator_.Replicate({roots.begin(), roots.end()}, Replicator::Need::kMostCopies);
    if (wait && absl::IsUnavailable(made.status())) {
      streams_refused_at_[deliveries[0].to.get()] = WallClock::now();
    }
    ASSIGN_OR_RETURN(copies, std::move(made));
    if (wait) streams_refused_at_.erase(deliveries[0].to.get());
    ChargeForLarge(deliveries, blobs, copies.sent_bytes);
  }
  wait.reset();

  if (attempt != nullptr) {
    const bool connects = !deliveries.empty() && deliveries[0].input.start().has_connect();
    if (connects) wait.emplace(*this, *deliveries[0].to);
    RETURN_IF_ERROR(TakePlaceInOrder(deliveries, *attempt));
    wait.reset();
  }
  engine::Request request;
  std::shared_ptr<EngineLink> engine;
  std::vector<LoadedCluster::Receipt> receipts(deliveries.size());
  std::vector<absl::Status> outcomes(deliveries.size());
  for (size_t i = 0; i < deliveries.size(); ++i) {
    auto& [to, request_id, input, request_digest, stored_as] = deliveries[i];
    if (repeated[i] || to->tasks().FindRequest(request_id) != nullptr) continue;
    if (attempt != nullptr) outcomes[i] = CheckNotForgotten(journal_, *to, request_id, *attempt);
    if (!outcomes[i].ok()) continue;
    if (StartsAwaitedCommand(input) && !to->has_had_command() && !to->id().empty()) {
      commit_delay_.NoteFirstCommand(to->engine_id(), WallClock::now());
    }
    receipts[i] = to->Offer(request_id, std::move(input), blobs[i], *request.mutable_submit(),
                            request_digest);
    if (!to->status().ok()) continue;
    engine = to->engine();
    engine::Submit::Batch& batch = *request.mutable_submit()->mutable_batches()->rbegin();
    batch.set_longest_wait_ns(to->WasJustRecovered() ? 0 : longest_wait.count());
  }
  if (engine != nullptr) engine->Tell(std::move(request));

  for (size_t i = 0; i < deliveries.size(); ++i) {
    if (receipts[i] == nullptr) continue;
    deliveries[i].to->changed().Await([&] { return receipts[i]->has_value(); });
    outcomes[i] = **receipts[i];
  }
  return outcomes;
}

absl::Status Recorder::Give(const LoadedClusterPtr& to, const std::string& request_id, Input input,
                            uint64_t request_digest) {
  std::vector<Delivery> deliveries;
  deliveries.push_back({to, request_id, std::move(input), request_digest});
  ASSIGN_OR_RETURN(const std::vector<absl::Status> outcomes, Give(std::move(deliveries)));
  return outcomes[0];
}

absl::Status Recorder::TakePlaceInOrder(const std::vector<Delivery>& deliveries,
                                        const tree::Attempt& attempt) {
  std::vector<tree::ClusterId> ids;
  for (const auto& [to, request_id, input, request_digest, stored_as] : deliveries) {
    const bool is_listed = !ids.empty() && ids.back() == to->id();
    if (!is_listed && to->tasks().FindRequest(request_id) == nullptr) ids.push_back(to->id());
  }
  if (ids.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(
      right_of_way_.InTurn(ids, attempt, [&] { return CheckOrder(deliveries, ids, attempt); }));
  for (const tree::ClusterId& id : ids) order_.NoteInput(id, attempt.client);
  return absl::OkStatus();
}

absl::Status Recorder::CheckOrder(const std::vector<Delivery>& deliveries, RightOfWay::Ids ids,
                                  const tree::Attempt& attempt) {
  // It may have been withdrawn while it waited for a recovery.
  if (journal_.Read([&](const tree::Tree& tree) { return tree::WasRefused(tree, attempt); })) {
    return tree::Overtaken("another attempt at it has been refused");
  }
  // Whoever starts a task has seen that its cluster is not paused, but may have waited since.
  for (const auto& [to, request_id, input, request_digest, stored_as] : deliveries) {
    if (!input.has_start() || to->tasks().FindRequest(request_id) != nullptr) continue;
    const absl::StatusOr<tree::Node> node = journal_.Get(to->id());
    if (node.ok() && node->settings().paused()) {
      return tree::Overtaken(fmt::format("cluster {} has been paused meanwhile", to->id()));
    }
  }
  for (const tree::ClusterId& id : ids) {
    const std::optional<int64_t> revision = order_.RevisionToFollow(id, attempt.client);
    if (attempt.follows_inputs_to_revision >= revision.value_or(INT64_MAX)) continue;
    if (!revision) {
      // So that the reply's revision will do.
      for (const Delivery& delivery : deliveries) delivery.to->AppendWithheld();
      RETURN_IF_ERROR(Sync());
    }
    return tree::Overtaken(fmt::format("cluster {} may have had a later one", id));
  }
  return absl::OkStatus();
}

absl::Status Recorder::CheckRoom(const std::vector<Delivery>& deliveries) {
  if (BugPlanted("journal.no_shares")) return absl::OkStatus();
  for (const auto& [to, request_id, input, request_digest, stored_as] : deliveries) {
    // Nothing is recorded of a cluster that has no id, nor of a retry.
    if (to->id().empty() || to->tasks().FindRequest(request_id) != nullptr) continue;
    absl::Status room = journal_.AccountOf(to->id()).CheckRoom(to->id(), EndsWork(input));
    if (room.ok()) continue;
    const absl::Status hosts = replicator_.CheckHosts(Replicator::Need::kAllCopies);
    if (hosts.ok()) return room;
    return absl::ResourceExhaustedError(fmt::format("{}. No checkpoint can be taken now: {}",
                                                    std::string(room.message()),
                                                    std::string(hosts.message())));
  }
  return absl::OkStatus();
}

bool Recorder::IsLarge(const Delivery& delivery) {
  // The planted bug affects only inputs in the store. Put every input there, so that a short test
  // sees the loss.
  if (BugPlanted("data.one_copy")) return true;
  const size_t bytes = delivery.input.ByteSizeLong();
  return bytes > kMaxInlineInputBytes ||
         (bytes > kMaxUnspilledInputBytes && journal_.AccountOf(delivery.to->id()).should_spill());
}

absl::StatusOr<std::vector<std::string>> Recorder::StoreLarge(
    const std::vector<Delivery>& deliveries, const std::vector<bool>& large) {
  std::vector<std::string> hashes(deliveries.size());
  std::string last_blob;
  std::string last_hash;
  for (size_t i = 0; i < deliveries.size(); ++i) {
    if (!large[i]) continue;
    hashes[i] = deliveries[i].stored_as;
    if (!hashes[i].empty()) continue;
    if (std::string blob = BlobOf(deliveries[i].input); blob != last_blob) {
      ASSIGN_OR_RETURN(last_hash, storage_.Put(blob));
      last_blob = std::move(blob);
      FaultPoint("command.stored");
    }
    hashes[i] = last_hash;
  }
  return hashes;
}

absl::Status Recorder::ConfirmForStream(const LoadedClusterPtr& cluster) {
  const StreamWait wait(*this, *cluster);
  return ConfirmAnswer({&cluster, 1});
}

std::set<const LoadedCluster*> Recorder::ListHeldUpStreams(WallClock::duration limit) {
  std::erase_if(streams_refused_at_,
                [](const auto& each) { return WallClock::now() - each.second > kRetriedWithin; });
  std::set<const LoadedCluster*> held_up;
  for (const auto& [cluster, at] : streams_refused_at_) held_up.insert(cluster);
  for (const auto& [cluster, since] : streams_waiting_since_) {
    if (WallClock::now() - since > limit) held_up.insert(cluster);
  }
  return held_up;
}

bool Recorder::HasStreamHeldUpSince(const LoadedCluster& cluster,
                                    WallClock::time_point time) const {
  const auto refused = streams_refused_at_.find(&cluster);
  if (refused != streams_refused_at_.end() &&
      WallClock::now() - refused->second <= kRetriedWithin) {
    return true;
  }
  return std::ranges::any_of(streams_waiting_since_, [&](const auto& wait) {
    return wait.first == &cluster && wait.second < time;
  });
}

absl::Status Recorder::Confirm(std::span<const LoadedClusterPtr> clusters) {
  if (BugPlanted("host.answer_before_journal")) return absl::OkStatus();
  std::vector<uint64_t> engine_ids;
  for (const LoadedClusterPtr& cluster : clusters) {
    RETURN_IF_ERROR(cluster->Reveal());
    engine_ids.push_back(cluster->engine_id());
  }
  RETURN_IF_ERROR(commit_delay_.Sync(engine_ids, WallClock::now()));
  // The journal drops what is queued for a cluster that has been pruned or handed over.
  return CheckStillOwn(clusters);
}

absl::Status Recorder::ConfirmAnswer(std::span<const LoadedClusterPtr> clusters) {
  const std::vector<LoadedClusterPtr> recorded = RecordedAmong(clusters);
  if (recorded.size() == clusters.size()) return Confirm(clusters);
  if (!recorded.empty()) RETURN_IF_ERROR(Confirm(recorded));
  // No write shows that the others are still live, and another host may have confirmed a prune.
  RETURN_IF_ERROR(journal_.Health());
  RETURN_IF_ERROR(catching_up_.Run());
  for (const LoadedClusterPtr& cluster : clusters) RETURN_IF_ERROR(cluster->status());
  return CheckStillOwn(clusters);
}

absl::Status Recorder::CheckStillOwn(std::span<const LoadedClusterPtr> clusters) const {
  for (const LoadedClusterPtr& cluster : clusters) {
    ASSIGN_OR_RETURN(const tree::Node node, journal_.Get(cluster->life()));
    if (node.owner() == journal_.host().name()) continue;
    return absl::UnavailableError(fmt::format("cluster {} has moved", node.id()));
  }
  return absl::OkStatus();
}

}  // namespace coppice
