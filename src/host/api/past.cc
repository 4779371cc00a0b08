#include "host/api/past.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/cause.h"
#include "base/size.h"
#include "host/rpc/errors.h"
#include "tree/input_log.h"
#include "tree/needs.h"

namespace coppice::api {
namespace {

tree::Position PositionAt(uint64_t instant_ns, uint64_t inputs) {
  tree::Position position;
  position.set_instant_ns(instant_ns);
  position.set_inputs(inputs);
  return position;
}

// For an instant that is before what the cluster retains.
std::string Advice(const tree::Tree& tree, const tree::ClusterId& id, uint64_t instant_ns) {
  const tree::Node* node = tree.Find(id);
  while (node != nullptr && instant_ns < node->origin().instant_ns()) {
    node = tree.Find(node->parent_id());
  }
  if (node == nullptr) return "Its root began later than that";
  if (node->id() == id) return "To retain more, give new clusters a longer history";
  return fmt::format("That instant belongs to its ancestor {}, {}", node->id(),
                     node->pruned() ? "which has been pruned" : "so ask that one");
}

// The digest of the cluster's first checkpoint from `from` on, if it has one before `before`.
std::optional<tree::PagesDigest> DigestOfNextCheckpoint(const ClusterParts& host,
                                                        const LoadedCluster& cluster,
                                                        tree::PositionKey from,
                                                        tree::PositionKey before) {
  const AsyncStore::Hold hold = host.storage.TakeHold();
  const auto next = host.journal.Read([&](const tree::Tree& tree) {
    std::optional<tree::Checkpoint> found;
    if (const auto own = tree.checkpoints().find(cluster.id()); own != tree.checkpoints().end()) {
      const auto first = own->second.lower_bound(from);
      if (first != own->second.end() && first->first < before) found = first->second;
    }
    return found;
  });
  if (!next) return std::nullopt;
  const absl::StatusOr<LoadedCut> loaded =
      LoadCut(cluster.engine(), next->manifest(), next->position().inputs(), {}, 0, cluster.id());
  if (!loaded.ok()) return std::nullopt;
  const absl::StatusOr<tree::PagesDigest> digest = DigestPages(*loaded, /*background=*/false);
  return digest.ok() ? std::optional(*digest) : std::nullopt;
}

// Unlike an outage, a missing input will not be mended by asking again.
absl::Status CheckInputsAreKept(const ClusterParts& host, const tree::ClusterId& id, uint64_t first,
                                uint64_t end) {
  ASSIGN_OR_RETURN(const std::vector<tree::GivenInput> kept,
                   WithEtcd([&] { return host.journal.ReadInputs(id, first, end); }));
  if (first + kept.size() >= end) return absl::OkStatus();
  return absl::DataLossError("the journal no longer has all the inputs that came after it");
}

// The first run has no digest of a moment that was chosen afterwards. So a copy of the replayed cut
// runs on to the nearest point that has one, which at the latest is the present.
absl::Status CheckAgainstFirstRun(const ClusterParts& host, const LoadedClusterPtr& cluster,
                                  const LoadedCut& cut, const Replayer::StillWanted& still_wanted) {
  const tree::PositionKey moment = tree::KeyOf(cut.position);
  DigestTrail& trail = cluster->digests();
  if (!trail.FirstFrom(moment)) {
    RETURN_IF_ERROR(host.digester.AwaitDigests({&cluster, 1}, still_wanted));
  }
  std::optional<tree::PagesDigest> next = trail.FirstFrom(moment);
  if (!next)
    return absl::ResourceExhaustedError("the cluster is stalled for want of memory or disk");
  next = DigestOfNextCheckpoint(host, *cluster, moment, tree::KeyOfDigest(*next)).value_or(*next);
  RETURN_IF_ERROR(host.recorder.Sync());

  tree::Position until = PositionAt(next->instant_ns(), next->inputs());
  *until.mutable_digest() = *next;
  const absl::Status played =
      host.replayer.PlayOn(cluster->life(), cut, until, still_wanted).status();
  if (absl::IsUnavailable(played)) {
    RETURN_IF_ERROR(CheckInputsAreKept(host, cluster->id(), moment.second, until.inputs()));
  }
  RETURN_IF_ERROR(played);
  // A search of the past goes on to earlier moments, which then need run only this far.
  ASSIGN_OR_RETURN(const tree::PagesDigest checked, DigestPages(cut, /*background=*/false));
  trail.Add(checked);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Past> Past::Of(const ClusterParts& host, const LoadedClusterPtr& cluster) {
  Past past(host, cluster);
  RETURN_IF_ERROR(host.journal.Read([&](const tree::Tree& tree) -> absl::Status {
    ASSIGN_OR_RETURN(const tree::Node* node, tree.FindLive(cluster->id()));
    past.earliest_ = std::apply(PositionAt, tree::RetainedFrom(tree, *node));
    return absl::OkStatus();
  }));
  RETURN_IF_ERROR(Control({&cluster, 1}, engine::Control::RUN_UNCHANGED));
  past.now_ = cluster->position();
  RETURN_IF_ERROR(host.recorder.Confirm(cluster));
  return past;
}

absl::Status Past::NotRetained(uint64_t instant_ns) const {
  const std::string advice = instant_ns > now_.instant_ns()
                                 ? "Advance it first"
                                 : host_->journal.Read([&](const tree::Tree& tree) {
                                     return Advice(tree, cluster_->id(), instant_ns);
                                   });
  return Refuse(v1::Error::INVALID_REQUEST,
                "cluster {} retains its history from {} s to {} s, and {} s is not in that. {}",
                cluster_->id(), FormatInstant(earliest_.instant_ns()),
                FormatInstant(now_.instant_ns()), FormatInstant(instant_ns), advice);
}

absl::StatusOr<tree::Position> Past::Find(uint64_t instant_ns) const {
  if (instant_ns < earliest_.instant_ns() || instant_ns > now_.instant_ns()) {
    return NotRetained(instant_ns);
  }
  ASSIGN_OR_RETURN(const std::vector<tree::Input> inputs, InputsBetween(earliest_, now_));
  const auto next = std::ranges::lower_bound(inputs, instant_ns, {}, &tree::Input::instant_ns);
  const tree::Position found = PositionAt(instant_ns, earliest_.inputs() + (next - inputs.begin()));
  return tree::KeyOf(found) == tree::KeyOf(now_) ? now_ : found;  // That has a fingerprint.
}

absl::Status Past::CheckUnambiguous(uint64_t instant_ns) const {
  const uint64_t inputs = earliest_.inputs();
  if (instant_ns != earliest_.instant_ns() || inputs == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<tree::GivenInput> last, WithEtcd([&] {
                     return host_->journal.ReadInputs(cluster_->id(), inputs - 1, inputs);
                   }));
  if (last.empty() || last[0].input.instant_ns() != instant_ns) return absl::OkStatus();
  const tree::ClusterId& given_to = last[0].cluster;
  return Refuse(
      v1::Error::INVALID_REQUEST,
      "{} s is ambiguous: an input entered then, and what cluster {} retains begins just "
      "after it. For that beginning, use --at-earliest or at=cluster.history().earliest. {}",
      FormatInstant(instant_ns), cluster_->id(),
      given_to == cluster_->id()
          ? "The moment before the input is no longer retained"
          : fmt::format("For the moment before the input, fork its ancestor {}", given_to));
}

absl::StatusOr<LoadedCut> Past::Revisit(uint64_t instant_ns,
                                        const Replayer::StillWanted& still_wanted) const {
  ASSIGN_OR_RETURN(const tree::Position point, Find(instant_ns));
  return host_->replayer.ReachRetained(*cluster_, point, still_wanted);
}

absl::StatusOr<std::vector<tree::Input>> Past::InputsBetween(const tree::Position& from,
                                                             const tree::Position& to) const {
  ASSIGN_OR_RETURN(std::vector<tree::GivenInput> given, WithEtcd([&] {
                     return host_->journal.ReadInputs(cluster_->id(), from.inputs(), to.inputs());
                   }));
  if (from.inputs() + given.size() < to.inputs()) {
    return absl::UnavailableError("what the cluster retains has just moved on. Ask again");
  }
  std::vector<tree::Input> inputs;
  inputs.reserve(given.size());
  for (tree::GivenInput& each : given) inputs.push_back(std::move(each.input));
  return inputs;
}

absl::StatusOr<LoadedCut> Recompute(const ClusterParts& host, const LoadedClusterPtr& parent,
                                    const v1::ForkRequest& request,
                                    const Replayer::StillWanted& still_wanted) {
  if (request.has_replay_to()) {
    const v1::Moment& moment = request.replay_to();
    return host.replayer.Revisit(*parent, PositionAt(moment.instant_ns(), moment.input_count()),
                                 still_wanted);
  }
  ASSIGN_OR_RETURN(const Past past, Past::Of(host, parent));
  RETURN_IF_ERROR(past.CheckUnambiguous(request.at_ns()));
  return past.Revisit(request.at_ns(), still_wanted);
}

absl::Status CheckRecomputed(const ClusterParts& host, const LoadedClusterPtr& parent,
                             const LoadedCut& cut, bool allow_unchecked,
                             const Replayer::StillWanted& still_wanted) {
  absl::Status checked = CheckAgainstFirstRun(host, parent, cut, still_wanted);
  if (checked.ok() || CauseOf(checked) == Cause::kReplayDiverged || absl::IsCancelled(checked))
    return checked;
  RETURN_IF_ERROR(parent->status());
  const std::string why(checked.message());
  if (allow_unchecked) {
    spdlog::warn("a fork of the past of {} is checked by no later digest: {}", parent->id(), why);
    return absl::OkStatus();
  }
  // The history that the check needs may have been collected meanwhile, and the caller tries again.
  if (absl::IsAborted(checked)) return checked;
  return Refuse(ToError(AsBudgetRefusal(checked)).reason(),
                "the replay of cluster {} to {} s cannot be checked against its first run: {}. To "
                "fork it all the same, add --allow-unchecked or allow_unchecked=True",
                parent->id(), FormatInstant(cut.position.instant_ns()), why);
}

}  // namespace coppice::api
