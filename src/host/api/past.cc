#include "host/api/past.h"

#include <algorithm>

#include "base/size.h"
#include "host/loop/errors.h"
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

}  // namespace

absl::StatusOr<Past> Past::Of(Host& host, const ResidentPtr& cluster) {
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

absl::StatusOr<Waypoint> Past::Revisit(uint64_t instant_ns) const {
  ASSIGN_OR_RETURN(const tree::Position point, Find(instant_ns));
  return host_->replayer.Reach(cluster_->engine(),
                               {.cluster = cluster_->id(), .until = point, .roughly = true});
}

absl::StatusOr<std::vector<tree::Input>> Past::InputsBetween(const tree::Position& from,
                                                             const tree::Position& to) const {
  ASSIGN_OR_RETURN(std::vector<tree::GivenInput> given, Blocking([&] {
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

absl::StatusOr<Waypoint> Recompute(Host& host, const ResidentPtr& parent,
                                   const v1::ForkRequest& request) {
  if (request.has_replay_to()) {
    const v1::Moment& moment = request.replay_to();
    return host.replayer.Revisit(*parent, PositionAt(moment.instant_ns(), moment.input_count()));
  }
  ASSIGN_OR_RETURN(const Past past, Past::Of(host, parent));
  return past.Revisit(request.at_ns());
}

}  // namespace coppice::api
