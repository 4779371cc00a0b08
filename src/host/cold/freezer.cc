#include "host/cold/freezer.h"

#include <absl/cleanup/cleanup.h>

#include "base/fault_point.h"
#include "host/rpc/timings.h"
#include "tree/cold_plans.h"
#include "tree/keys.h"

namespace coppice {
namespace {

// A round ends after so many slices of the mirror in a row with nothing to do.
constexpr int kMostIdleSlices = 16;
// A batch shares its visits to the store, its note, and the objects that it has in common.
constexpr size_t kBatchSize = 256;
// Its logs are in memory together, so it ends early once they take this much.
constexpr size_t kMostLogBytes = 16_MiB;
// A thaw waits for the journal behind so many clusters' writes, at most.
constexpr size_t kClustersInTurn = 32;
// Fewer stay in the cold record, since an object of their own would take more of etcd.
constexpr size_t kMostInlineInputBytes = 1_KiB;

// What a cluster's checkpoints are written against. Either may be empty.
struct Bases {
  std::string ancestor;  // The nearest checkpoint up its lineage.
  std::string first;     // Its environment's.
};

Bases BasesOf(const tree::Tree& tree, const tree::Node& node) {
  constexpr int kMostGenerations = 64;
  Bases bases;
  const tree::Node* below = &node;
  for (int i = 0; i < kMostGenerations && bases.ancestor.empty(); ++i) {
    const tree::Node* parent = tree.Find(below->parent_id());
    if (parent == nullptr) break;
    const auto* found = tree.LatestCheckpoint(parent->id(), tree::KeyOf(below->origin()));
    if (found != nullptr) bases.ancestor = found->manifest();
    below = parent;
  }
  for (const auto& [key, environment] : tree.environments()) {
    if (environment.name() == node.environment() &&
        environment.checkpoint().architecture() == node.architecture()) {
      bases.first = environment.checkpoint().manifest();
    }
  }
  return bases;
}

bool IsManifestOf(const tree::Tree& tree, const tree::ClusterId& id, const std::string& root) {
  const auto own = tree.checkpoints().find(id);
  return own != tree.checkpoints().end() && std::ranges::any_of(own->second, [&](const auto& each) {
           return each.second.manifest() == root;
         });
}

}  // namespace

int64_t Freezer::FindRestedRevision() {
  const WallClock::time_point now = WallClock::now();
  revisions_[now] = journal_.revision();
  const auto young = revisions_.upper_bound(now - timings().unload_after);
  if (young == revisions_.begin()) return 0;
  revisions_.erase(revisions_.begin(), std::prev(young));
  return revisions_.begin()->second;
}

bool Freezer::AddCandidates(int64_t rested_revision, std::vector<Candidate>& batch) {
  const size_t before = batch.size();
  journal_.Read([&](const tree::Tree& tree) {
    for (const tree::Node* node : tree.SliceAfter(std::exchange(place_, ""))) {
      if (batch.size() == kBatchSize) return;
      const tree::ClusterId& id = place_ = node->id();
      if (!node->pruned() && !cluster_table_.IsUnloaded(id)) continue;
      const int64_t revision = tree.RevisionOfNode(id);
      if (revision > rested_revision || !MayFreeze(tree, journal_.host().name(), *node)) continue;
      batch.push_back({{id, revision}, !node->pruned(), tree::ObjectsNamedBy(tree, id)});
    }
  });
  return batch.size() > before;
}

absl::Status Freezer::FreezeDue(const std::function<bool()>& still_wanted) {
  const int64_t rested_revision = FindRestedRevision();
  std::vector<Candidate> batch;
  for (int idle = 0; idle < kMostIdleSlices && still_wanted(); Yield()) {
    idle = AddCandidates(rested_revision, batch) ? 0 : idle + 1;
    if (place_.empty()) break;
    if (batch.size() == kBatchSize) RETURN_IF_ERROR(FreezeBatch(std::exchange(batch, {})));
  }
  return still_wanted() ? FreezeBatch(std::move(batch)) : absl::OkStatus();
}

absl::Status Freezer::FreezeBatch(std::vector<Candidate> batch) {
  std::vector<tree::ClusterId> cooling;
  std::erase_if(batch, [&](const Candidate& each) {
    return each.is_live && !cluster_table_.BeginCooling(cooling.emplace_back(each.freezing.id));
  });
  const absl::Cleanup end_cooling = [&] {
    for (const tree::ClusterId& id : cooling) cluster_table_.EndCooling(id);
  };
  if (batch.empty()) return absl::OkStatus();
  // A hold keeps all that is written meanwhile, so none is taken while the store is down.
  RETURN_IF_ERROR(objects_.CheckAccess());
  const AsyncStore::Hold hold = storage_.TakeHold();  // For the logs.
  RETURN_IF_ERROR(ReadLogs(batch));
  absl::Status saved = SaveObjects(batch);
  if (batch.empty()) return saved;
  RETURN_IF_ERROR(objects_.WriteNote(journal_.Read([&](const tree::Tree& tree) {
    std::set<tree::ClusterId> ids;
    for (const Candidate& each : batch) {
      if (tree.Find(each.freezing.id) != nullptr) ids.insert(each.freezing.id);
    }
    return tree::TakeColdNote(tree, ids);
  })));

  for (std::span rest(batch); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kClustersInTurn));
    rest = rest.subspan(some.size());
    RETURN_IF_ERROR(SealAndFreeze(some));
  }
  return saved;
}

absl::Status Freezer::SealAndFreeze(std::span<Candidate> some) {
  std::vector<tree::Freezing> sealed;
  for (Candidate& each : some) {
    if (each.is_live && !cluster_table_.Seal(each.freezing.id)) continue;
    sealed.push_back(std::move(each.freezing));
  }
  FaultPoint("cold.sealed");
  ASSIGN_OR_RETURN(const size_t frozen, writes_.InTurn([&] { return journal_.Freeze(sealed); }));
  FaultPoint("cold.frozen");
  frozen_ += frozen;
  return absl::OkStatus();
}

absl::Status Freezer::ReadLogs(std::vector<Candidate>& batch) {
  size_t next = 0;
  for (size_t log_bytes = 0; next < batch.size() && log_bytes < kMostLogBytes;) {
    std::vector<tree::ClusterId> ids;
    for (size_t i = next; i < std::min(batch.size(), next + kClustersInTurn); ++i) {
      ids.push_back(batch[i].freezing.id);
    }
    ASSIGN_OR_RETURN(std::vector<tree::ColdLog> logs,
                     WithEtcd([&] { return journal_.ReadLogs(ids); }));
    for (tree::ColdLog& log : logs) {
      Candidate& each = batch[next++];
      tree::ColdLog inputs;
      *inputs.mutable_inputs() = log.inputs();
      each.freezing.log = std::move(log);
      log_bytes += inputs.ByteSizeLong();
      if (inputs.ByteSizeLong() <= kMostInlineInputBytes) continue;
      ASSIGN_OR_RETURN(each.freezing.inputs_object, storage_.Put(inputs.SerializeAsString()));
      each.roots.insert(each.freezing.inputs_object);
    }
  }
  batch.resize(next);
  return absl::OkStatus();
}

absl::Status Freezer::SaveObjects(std::vector<Candidate>& batch) {
  // One cluster holds each base for the whole batch, until what rests on the base does.
  std::vector<ObjectStore::Want> firsts;
  std::vector<ObjectStore::Want> ancestors;
  std::vector<ObjectStore::Want> own;
  std::set<std::string> bases_wanted = {""};
  journal_.Read([&](const tree::Tree& tree) {
    for (const Candidate& each : batch) {
      const tree::ClusterId& id = each.freezing.id;
      const tree::Node* node = tree.Find(id);
      if (node == nullptr) continue;
      const auto [ancestor, first] = BasesOf(tree, *node);
      for (const std::string& root : each.roots) {
        own.push_back({id, root});
        if (!IsManifestOf(tree, id, root)) continue;
        own.back().bases = {ancestor, first};
        if (bases_wanted.insert(first).second) firsts.push_back({id, first});
        if (bases_wanted.insert(ancestor).second) ancestors.push_back({id, ancestor, {first}});
      }
    }
  });
  // A base only saves room, so one that cannot be saved is left out.
  std::set<std::string> sound_bases;
  for (std::vector<ObjectStore::Want>* wants : {&firsts, &ancestors, &own}) {
    for (ObjectStore::Want& want : *wants) {
      std::erase_if(want.bases, [&](const auto& base) { return !sound_bases.contains(base); });
    }
    if (wants != &own) sound_bases.merge(objects_.Save(*wants).roots);
  }
  const ObjectStore::Saved saved = objects_.Save(own);
  std::erase_if(batch, [&](const Candidate& each) {
    return !std::ranges::includes(saved.roots, each.roots);
  });
  return saved.failure;
}

bool Freezer::Archive(const tree::ClusterId& id) {
  std::vector<Candidate> batch = {{.freezing = {id}}};
  batch[0].roots = journal_.Read([&](const tree::Tree& tree) {
    const tree::Checkpoint* latest = tree.LatestCheckpoint(id);
    const auto roots = latest != nullptr ? tree::RootsOf(*latest) : std::vector<std::string>();
    return std::set(roots.begin(), roots.end());
  });
  return !batch[0].roots.empty() && SaveObjects(batch).ok() && !batch.empty();
}

absl::Status Freezer::ArchiveUnusedEnvironments() {
  if (!journal_.IsJanitor()) return absl::OkStatus();
  const WallClock::time_point now = WallClock::now();
  std::map<std::pair<std::string, int64_t>, tree::Checkpoint> due;
  journal_.Read([&](const tree::Tree& tree) {
    const auto earlier = std::exchange(unused_since_, {});
    for (const auto& [key, environment] : tree.environments()) {
      if (environment.checkpoint().is_archived()) continue;
      if (tree.UseOf(environment.name()).clusters > 0) continue;
      const std::pair record(key, tree.RevisionOf(tree::keys::Of(tree::keys::kEnvironments, key)));
      const auto since = unused_since_[record] =
          earlier.contains(record) ? earlier.at(record) : now;
      if (since + timings().unload_after <= now) due[record] = environment.checkpoint();
    }
  });
  absl::Status status;
  for (const auto& each : due) {
    const std::string& key = each.first.first;
    std::vector<ObjectStore::Want> wants;
    for (const std::string& root : tree::RootsOf(each.second)) {
      wants.push_back({tree::HolderOfEnvironment(key), root});
    }
    absl::Status saved = objects_.Save(wants).failure;
    if (saved.ok()) {
      saved = writes_.InTurn([&] { return journal_.ArchiveEnvironment(key, each.first.second); });
    }
    status.Update(saved);
  }
  return status;
}

}  // namespace coppice
