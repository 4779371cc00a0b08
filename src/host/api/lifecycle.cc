#include <algorithm>

#include "base/fault_point.h"
#include "host/api/api.h"
#include "host/api/listing.h"
#include "host/api/request_ids.h"
#include "host/api/views.h"
#include "host/recovery/pauses.h"
#include "host/rpc/errors.h"
#include "tree/keys.h"

namespace coppice::api {
namespace {

// A request's labels are looked up in each of its clusters, on the daemon's loop. This has room to
// remove all that a cluster may have, and to add as many.
constexpr size_t kMaxLabelKeyBytes = 4096;
constexpr std::chrono::milliseconds kLongestWaitToKeep{5000};

absl::Status CheckKeys(const google::protobuf::Map<std::string, std::string>& labels) {
  size_t bytes = 0;
  for (const auto& [key, value] : labels) bytes += key.size();
  if (bytes <= kMaxLabelKeyBytes) return absl::OkStatus();
  return Refuse(v1::Error::INVALID_REQUEST,
                "the keys of the labels total {} bytes, and the most in one request is {}", bytes,
                kMaxLabelKeyBytes);
}

std::vector<tree::ClusterId> DistinctClusters(const v1::UpdateRequest& request) {
  std::vector<tree::ClusterId> ids;
  std::set<std::string_view> seen;
  std::ranges::copy_if(request.clusters(), std::back_inserter(ids),
                       [&](const std::string& id) { return seen.insert(id).second; });
  return ids;
}

void Edit(tree::Settings& settings, const v1::UpdateRequest& request) {
  if (request.has_paused()) settings.set_paused(request.paused());
  if (request.paused()) settings.set_pause_count(settings.pause_count() + 1);
  if (request.release() && !settings.quarantined().empty()) {
    settings.clear_quarantined();
    settings.set_paused(true);
  }
  if (request.has_is_protected()) settings.set_is_protected(request.is_protected());
  if (request.has_shared()) settings.set_shared(request.shared());
  if (request.has_ttl_us()) {
    (request.extend_only() ? ExtendTimeToLive : SetTimeToLive)(settings, request.ttl_us());
  }
  for (const auto& [key, value] : request.labels()) {
    (*settings.mutable_labels())[key] = value;
    if (value.empty()) settings.mutable_labels()->erase(key);
  }
}

absl::Status Record(const TreeParts& host, std::span<const tree::ClusterId> ids,
                    const v1::UpdateRequest& request, const tree::Attempt& attempt) {
  const auto edit = [&](tree::Settings& settings) { Edit(settings, request); };
  const auto slot = host.background_writes.Take();
  return WithEtcd([&] {
    return host.journal.Update(ids, edit, request.request_id(), DigestOf(request), attempt);
  });
}

// How long a request that would keep these from expiring may give way to others. It leaves most of
// their time for its own retries. Nothing if none can expire.
std::optional<WallClock::duration> LongestWaitToKeep(const tree::TreeView& journal,
                                                     std::span<const tree::ClusterId> ids) {
  std::optional<WallClock::duration> wait;
  journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : ids) {
      const tree::Node* node = tree.Find(id);
      if (node == nullptr || node->settings().due_ms() == 0 || node->settings().is_protected())
        continue;
      const std::chrono::milliseconds left(node->settings().due_ms() - tree.clock_ms());
      const WallClock::duration share = std::min(left / 4, kLongestWaitToKeep);
      wait = std::min(wait.value_or(share), share);
    }
  });
  return wait;
}

std::vector<tree::ClusterId> WithDescendants(const tree::TreeView& journal,
                                             std::span<const tree::ClusterId> ids) {
  std::set<tree::ClusterId> all;
  journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : ids) {
      if (all.contains(id)) continue;
      for (const tree::Node* node : tree.Subtree(id)) all.insert(node->id());
    }
  });
  return {all.begin(), all.end()};
}

// Has each owner take one step of a pause or a resumption, all at once.
template <typename Method>
absl::Status AskOwners(const InputParts& host, std::span<const tree::ClusterId> ids, bool paused,
                       Method method,
                       absl::StatusOr<peer::Done> (*step)(const InputParts&,
                                                          const peer::PauseRequest&, const Call&),
                       const Call& call, int64_t revision = 0) {
  ASSIGN_OR_RETURN(const std::vector<Router::Share> shares, host.router.Split(ids));
  absl::Status status;
  InParallel(shares.size(), [&](size_t i) {
    peer::PauseRequest request;
    request.mutable_clusters()->Assign(shares[i].ids.begin(), shares[i].ids.end());
    request.set_paused(paused);
    request.set_revision(revision);
    const auto here = [&] { return step(host, request, call); };
    status.Update(host.router.AskOwner(shares[i].ids, method, request, call, here).status());
  });
  return IsMoving(status) ? AskOwners(host, ids, paused, method, step, call, revision) : status;
}

// Owners go first, because one may refuse to resume, and because a pause has an instant that the
// journal must have. They go last too, to follow the journal, whatever came of the request.
// Only then do they end advances, which cannot be undone.
absl::Status PauseOrResume(const InputParts& host, const std::vector<tree::ClusterId>& ids,
                           const v1::UpdateRequest& request, const tree::Attempt& attempt) {
  ASSIGN_OR_RETURN(const std::optional<tree::Group> earlier,
                   FindEarlier(host.journal, attempt, request.request_id(), tree::Group::UPDATE,
                               DigestOf(request)));
  // A late copy of a pause that has been answered must not end the advances that came after it.
  RETURN_IF_ERROR(host.journal.Read(
      [&](const tree::Tree& tree) { return tree::CheckAttemptOn(tree, attempt, ids); }));
  std::vector<tree::ClusterId> part = ids;
  if (!request.part().empty()) {
    const std::set<std::string_view> named(request.part().begin(), request.part().end());
    std::erase_if(part, [&](const tree::ClusterId& id) { return !named.contains(id); });
  }
  absl::Status status;
  if (!earlier) {
    status = AskOwners(host, part, request.paused(), &PeerStub::AsyncPreparePause, PreparePause,
                       Call(attempt));
    FaultPoint("fleet.pause_prepared");
    if (status.ok() && request.prepare_only()) return status;
    tree::Attempt known_new = attempt;  // However long the owners took, such as to recover.
    known_new.first_sent_revision = INT64_MAX;
    if (status.ok()) status = Record(host, ids, request, known_new);
    if (status.ok()) FaultPoint("fleet.pause_recorded");
  }
  std::erase_if(part, [&](const tree::ClusterId& id) { return !host.journal.Get(id).ok(); });
  const int64_t revision = host.journal.Read([&](const tree::Tree& tree) {
    return tree.RevisionOf(tree::keys::Of(tree::keys::kRequests, request.request_id()));
  });
  absl::Status settled = AskOwners(host, part, request.paused() && status.ok(),
                                   &PeerStub::AsyncSettlePause, SettlePause, Call(), revision);
  if (!status.ok() || settled.ok()) return status;
  if (IsOutOfReach(settled)) return settled;
  return absl::UnavailableError(settled.message());  // It is recorded, so this is no refusal.
}

}  // namespace

absl::StatusOr<v1::ListReply> List(const TreeParts& host, const v1::ListRequest& request) {
  RETURN_IF_ERROR(CheckKeys(request.labels()));
  RETURN_IF_ERROR(host.router.CatchUp());
  return ListClusters(host.journal, request);
}

absl::StatusOr<v1::UpdateReply> Update(const InputParts& host, const v1::UpdateRequest& request,
                                       const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  RETURN_IF_ERROR(CheckKeys(request.labels()));
  const std::vector<tree::ClusterId> ids = DistinctClusters(request);
  const auto turn = host.requests.Take(request.request_id());
  const auto update = [&]() -> absl::Status {
    RETURN_IF_ERROR(host.router.CatchUpUnlessOwn(ids));
    RETURN_IF_ERROR(host.router.CatchUpToGrant(request.ttl_us()));
    return request.has_paused() ? PauseOrResume(host, ids, request, attempt)
                                : Record(host, ids, request, attempt);
  };
  std::optional<WallClock::duration> wait;
  if (request.is_protected() || request.has_ttl_us()) wait = LongestWaitToKeep(host.journal, ids);
  if (request.extend_only()) wait = WallClock::duration::zero();
  RETURN_IF_ERROR(host.settings_order.InTurn(ids, attempt, update, wait));
  v1::UpdateReply reply;
  host.journal.Read([&](const tree::Tree& tree) {
    for (const tree::ClusterId& id : request.clusters()) *reply.add_clusters() = Describe(tree, id);
  });
  return reply;
}

absl::StatusOr<peer::Done> PreparePause(const InputParts& host, const peer::PauseRequest& request,
                                        const Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  RETURN_IF_ERROR(host.cluster_table.Get(ids, call.still_wanted()).status());
  RETURN_IF_ERROR(host.pauses.Prepare(ids, request.paused()));
  return peer::Done();
}

absl::StatusOr<peer::Done> SettlePause(const InputParts& host, const peer::PauseRequest& request,
                                       const Call& call) {
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  RETURN_IF_ERROR(host.router.CatchUp());
  const int64_t revision = request.revision() != 0 ? request.revision() : INT64_MAX;
  const absl::Status ended =
      request.paused() ? EndAdvances(host, ids, revision, call) : absl::OkStatus();
  RETURN_IF_ERROR(host.pauses.Settle(ids));
  RETURN_IF_ERROR(ended);
  return peer::Done();
}

// Only the journal is written here, so no owner need be up. Each drops its clusters when it sees
// that, and its engine frees their pages in the background.
absl::StatusOr<v1::PruneReply> Prune(const TreeParts& host, const v1::PruneRequest& request,
                                     const tree::Attempt& attempt) {
  RETURN_IF_ERROR(CheckRequestId(request.request_id()));
  const std::vector<tree::ClusterId> ids(request.clusters().begin(), request.clusters().end());
  const tree::TreeStore::PruneOptions how{
      .force = request.force(),
      .recursive = request.recursive(),
      .missing_ok = request.missing_ok(),
      .protect = {request.protect().begin(), request.protect().end()},
      .user = request.has_user() ? std::optional(request.user()) : std::nullopt,
      .request_id = request.request_id(),
      .request_digest = DigestOf(request),
      .attempt = attempt};
  FaultPoint("prune.received");
  std::vector<tree::ClusterId> named = ids;
  named.insert(named.end(), how.protect.begin(), how.protect.end());
  const auto prune = [&]() -> absl::StatusOr<std::vector<tree::ClusterId>> {
    RETURN_IF_ERROR(how.recursive ? host.router.CatchUp() : host.router.CatchUpUnlessOwn(named));
    const auto slot = host.background_writes.Take();
    return WithEtcd([&] { return host.journal.Prune(ids, how); });
  };
  const std::optional<WallClock::duration> wait = LongestWaitToKeep(host.journal, how.protect);
  const std::vector<tree::ClusterId> affected =
      how.recursive ? WithDescendants(host.journal, named) : named;
  ASSIGN_OR_RETURN(const std::vector<tree::ClusterId> pruned,
                   host.settings_order.InTurn(affected, attempt, prune, wait));
  FaultPoint("prune.recorded");
  v1::PruneReply reply;
  reply.mutable_pruned()->Assign(pruned.begin(), pruned.end());
  return reply;
}

}  // namespace coppice::api
