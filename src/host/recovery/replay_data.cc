#include "host/recovery/replay_data.h"

#include <absl/functional/function_ref.h>

#include "host/blobs/holders.h"
#include "host/rpc/loop.h"
#include "tree/keys.h"
#include "tree/needs.h"

namespace coppice {
namespace {

using Objects = std::set<std::string>;

Presence FindEach(tree::Journal& journal, AsyncStore& storage,
                  absl::FunctionRef<absl::StatusOr<Objects>()> list_needed) {
  const absl::StatusOr<Objects> needed = list_needed();
  if (!needed.ok()) return Presence::Unknown(needed.status().message());
  for (const std::string& root : *needed) {
    Presence object = storage.Find(root);
    if (object.is_found()) continue;
    if (!object.is_absent()) return object;
    // A newer checkpoint may have freed it during the search, and this mirror may be behind.
    const absl::Status caught_up = WithEtcd([&] { return journal.CatchUp(); });
    if (!caught_up.ok()) return Presence::Unknown(caught_up.message());
    if (list_needed().value_or(Objects()).contains(root)) return object;
    return Presence::Unknown("its checkpoint has just changed");
  }
  return Presence::Found();
}

// The cluster's own checkpoints and large inputs, from `start` on.
void AddOwnObjects(const tree::Tree& tree, const tree::ClusterId& id, tree::PositionKey start,
                   Objects& objects) {
  if (const auto own = tree.checkpoints().find(id); own != tree.checkpoints().end()) {
    for (const auto& [position, checkpoint] : own->second) {
      if (position < start) continue;
      for (std::string& root : tree::RootsOf(checkpoint)) objects.insert(std::move(root));
    }
  }
  const auto input = [&](uint64_t sequence) {
    return tree.blobs().lower_bound(tree::keys::Numbered(tree::keys::kBlobs, id, sequence));
  };
  for (auto blob = input(start.second), end = input(UINT64_MAX); blob != end; ++blob) {
    objects.insert(blob->second);
  }
}

absl::StatusOr<Objects> ListObjectsOfPast(tree::Journal& journal, const tree::ClusterId& id) {
  Objects objects;
  tree::Position earliest;
  RETURN_IF_ERROR(journal.Read([&](const tree::Tree& tree) -> absl::Status {
    ASSIGN_OR_RETURN(const tree::Node* node, tree.FindLive(id));
    const tree::PositionKey start = tree::RetainedFrom(tree, *node);
    earliest.set_instant_ns(start.first);
    earliest.set_inputs(start.second);
    AddOwnObjects(tree, id, start, objects);
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(const tree::ReplayPlan plan,
                   WithEtcd([&] { return journal.PlanReplay(id, earliest); }));
  objects.merge(ObjectsOf(plan));
  return objects;
}

// The checkpoints of the environments that have the name and architecture of the cluster's.
std::vector<tree::Checkpoint> EnvironmentsOf(const tree::Tree& tree, const tree::ClusterId& id) {
  std::vector<tree::Checkpoint> checkpoints;
  const tree::Node* node = tree.Find(id);
  for (const auto& [key, environment] : tree.environments()) {
    if (node != nullptr && environment.name() == node->environment() &&
        environment.checkpoint().architecture() == node->architecture()) {
      checkpoints.push_back(environment.checkpoint());
    }
  }
  return checkpoints;
}

}  // namespace

// Only a cluster's owner knows of inputs that are still on their way to etcd.
absl::StatusOr<tree::ReplayPlan> PlanToHorizon(tree::Journal& journal, const tree::ClusterId& id) {
  return WithEtcd([&]() -> absl::StatusOr<tree::ReplayPlan> {
    ASSIGN_OR_RETURN(const tree::Node node, journal.Get(id));
    if (node.owner() == journal.host().name()) return journal.PlanReplay(id);
    ASSIGN_OR_RETURN(const tree::Position horizon, journal.RecordedHorizon(id));
    return journal.PlanReplay(id, horizon);
  });
}

std::set<std::string> ObjectsOf(const tree::ReplayPlan& plan) {
  const std::vector<std::string> saved = tree::RootsOf(plan.checkpoint);
  Objects roots(saved.begin(), saved.end());
  for (const tree::ReplayPlan::Segment& segment : plan.segments) {
    for (const tree::Input& input : segment.inputs) {
      if (!input.blob().empty()) roots.insert(input.blob());
    }
  }
  return roots;
}

Presence FindDataOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id) {
  return FindEach(journal, storage, [&]() -> absl::StatusOr<Objects> {
    ASSIGN_OR_RETURN(const tree::ReplayPlan plan, PlanToHorizon(journal, id));
    return ObjectsOf(plan);
  });
}

ObjectsToVerify ListObjectsToVerify(tree::Journal& journal, const tree::ClusterId& id,
                                    const tree::ReplayPlan& plan) {
  Objects roots = ObjectsOf(plan);
  ObjectsToVerify objects;
  objects.likely = journal.Read([&](const tree::Tree& tree) {
    for (const tree::Checkpoint& environment : EnvironmentsOf(tree, id)) {
      for (const std::string& root : tree::RootsOf(environment)) roots.erase(root);
      objects.base = environment.manifest();
    }
    return holders::Of(tree, id);
  });
  objects.roots.assign(roots.begin(), roots.end());
  return objects;
}

Presence VerifyDataOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id) {
  // Reading shows each host its damage. The second search then proves an absence, or puts a whole
  // copy together from damaged ones.
  for (int search = 0; search < 2; ++search) {
    if (Presence data = FindDataOf(journal, storage, id); !data.is_found()) return data;
    const absl::StatusOr<tree::ReplayPlan> plan = PlanToHorizon(journal, id);
    if (!plan.ok()) return Presence::Unknown(plan.status().message());
    const ObjectsToVerify objects = ListObjectsToVerify(journal, id, *plan);
    if (storage.ListUnverified(objects.roots, objects.base, objects.likely).empty()) {
      return Presence::Found();
    }
  }
  return Presence::Unknown("its data is stored, but no host has read all of it");
}

Presence FindPastOf(tree::Journal& journal, AsyncStore& storage, const tree::ClusterId& id) {
  return FindEach(journal, storage, [&] { return ListObjectsOfPast(journal, id); });
}

}  // namespace coppice
