#include "host/cold/thawer.h"

#include "base/fault_point.h"
#include "tree/cold_plans.h"
#include "tree/keys.h"

namespace coppice {
namespace {

// No prune may change more (see Writer).
constexpr size_t kMostDescendants = 3000;
// Their logs are in memory together.
constexpr size_t kThawedAtOnce = 64;
constexpr int kMostRounds = 8;

int64_t LastFreezeOf(const tree::TreeView& journal) {
  return journal.Read([](const tree::Tree& tree) { return tree.RevisionOf(tree::keys::kFrozen); });
}

}  // namespace

bool Thawer::MayHaveCold() const {
  return journal_.Read([](const tree::Tree& tree) { return !tree.objects_name().empty(); });
}

std::vector<int64_t> Thawer::EntryRevisionsOf(std::span<const tree::ClusterId> ids) const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::vector<int64_t> revisions;
    for (const tree::ClusterId& id : ids) revisions.push_back(tree.EntryRevisionOf(id));
    return revisions;
  });
}

absl::Status Thawer::WhileThawed(Named named, absl::FunctionRef<absl::Status()> handle) {
  if (!MayHaveCold()) return handle();
  journal_.Read([&](const tree::Tree& tree) {
    const tree::Group* made = tree.FindRequest(named.made_by);
    if (made == nullptr) return;
    named.ids.insert(named.ids.end(), made->members().begin(), made->members().end());
  });
  const int64_t last_freeze = LastFreezeOf(journal_);
  RETURN_IF_ERROR(ThawNamed(named));
  const std::vector<int64_t> entries = EntryRevisionsOf(named.ids);

  absl::Status status = handle();
  // Another host may have answered by a later tree.
  if (absl::IsNotFound(status)) RETURN_IF_ERROR(router_.CatchUp());
  if (LastFreezeOf(journal_) == last_freeze) return status;
  RETURN_IF_ERROR(CheckNoneWentCold(named.ids, entries));
  return status;
}

absl::Status Thawer::CheckNoneWentCold(std::span<const tree::ClusterId> ids,
                                       std::span<const int64_t> entries) {
  const std::vector<int64_t> now = EntryRevisionsOf(ids);
  std::vector<tree::ClusterId> suspects;
  for (size_t i = 0; i < ids.size(); ++i) {
    if (now[i] == 0 || now[i] != entries[i]) suspects.push_back(ids[i]);
  }
  if (suspects.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<tree::Node> nodes, WithEtcd([&] {
                     // One revision, so that none can slip from one place to the other.
                     return journal_.ReadNodes(suspects, journal_.latest_revision());
                   }));
  const auto live = std::ranges::find(nodes, false, &tree::Node::pruned);
  return live != nodes.end() ? tree::WentCold(live->id()) : absl::OkStatus();
}

absl::Status Thawer::ThawNamed(const Named& named) {
  for (int round = 0; round < kMostRounds; ++round) {
    std::vector<tree::ClusterId> absent;
    const auto find_absent = [&](const tree::Tree& tree) {
      absent.clear();
      std::ranges::copy_if(named.ids, std::back_inserter(absent),
                           [&](const tree::ClusterId& id) { return tree.Find(id) == nullptr; });
    };
    journal_.Read(find_absent);
    if (absent.empty() && named.with_descendants.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(router_.CatchUp());
    journal_.Read(find_absent);
    if (absent.empty() && named.with_descendants.empty()) return absl::OkStatus();
    const auto find_cold = [&]() -> absl::StatusOr<std::vector<tree::ColdCluster>> {
      ASSIGN_OR_RETURN(std::vector<tree::ColdCluster> cold, journal_.FindColdLineages(absent));
      if (!cold.empty()) return cold;
      // Another host may have thawed one just before that.
      if (!absent.empty()) RETURN_IF_ERROR(journal_.CatchUp());
      return journal_.FindColdDescendants(named.with_descendants, kMostDescendants);
    };
    ASSIGN_OR_RETURN(std::vector<tree::ColdCluster> cold, WithEtcd(find_cold));
    if (cold.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(Thaw(std::move(cold), named));
  }
  return tree::WentCold(named.ids.front());
}

absl::Status Thawer::ThawDespiteLoss(const std::set<tree::ClusterId>& ids) {
  if (ids.empty()) return absl::OkStatus();
  return ThawNamed({.ids = {ids.begin(), ids.end()}, .gives_up = Named::GivesUp::kAll});
}

absl::Status Thawer::FetchInputs(const tree::ColdCluster& record, bool accepts_loss,
                                 tree::ColdLog& log) {
  const tree::ClusterId& id = record.node().id();
  const Presence found = storage_.Find(record.inputs_object());
  if (found.is_absent()) {
    // If etcd has gone back, a host that knows what became of the cluster thaws it.
    if (!accepts_loss) RETURN_IF_ERROR(lost_clusters_.AwaitEveryHostsLeads());
    // Another host may also have thawed and pruned it.
    ASSIGN_OR_RETURN(const auto now, WithEtcd([&] { return journal_.FindColdLineages({&id, 1}); }));
    if (now.empty() || now.back().node().epoch() != record.node().epoch())
      return tree::WentCold(id);
    return absl::DataLossError(fmt::format(
        "cluster {} is cold, and the object store has lost its inputs. Put back the objects that "
        "`coppice check` names, or prune it and all its descendants with force",
        id));
  }
  const absl::StatusOr<std::string> bytes =
      found.is_found() ? storage_.Get(record.inputs_object()) : found.status();
  if (bytes.ok() && log.MergeFromString(*bytes)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("cluster {} is cold, and its inputs cannot be read: {}",
                                            id, std::string(bytes.status().message())));
}

absl::StatusOr<bool> Thawer::MayGiveUpInputs(const tree::ColdCluster& record, const Named& named) {
  if (named.gives_up != Named::GivesUp::kThoseOfPruned)
    return named.gives_up == Named::GivesUp::kAll;
  const tree::ClusterId& id = record.node().id();
  std::set<tree::ClusterId> doomed(named.ids.begin(), named.ids.end());
  const auto find_below = [&](std::span<const tree::ClusterId> ids) {
    return WithEtcd([&] { return journal_.FindColdDescendants(ids, kMostDescendants); });
  };
  ASSIGN_OR_RETURN(const auto with_ancestors, find_below(named.with_descendants));
  for (const tree::ColdCluster& each : with_ancestors) doomed.insert(each.node().id());
  if (doomed.contains(id) || !record.node().pruned()) return doomed.contains(id);
  ASSIGN_OR_RETURN(const auto descendants, find_below({&id, 1}));
  return std::ranges::all_of(descendants, [&](const tree::ColdCluster& each) {
    return each.node().pruned() || doomed.contains(each.node().id());
  });
}

absl::Status Thawer::Thaw(std::vector<tree::ColdCluster> records, const Named& named) {
  const bool may_accept_loss = named.gives_up != Named::GivesUp::kNone;
  for (std::span rest(records); !rest.empty();) {
    std::vector<tree::Thawing> batch(std::min(rest.size(), kThawedAtOnce));
    absl::Status fetched;
    InParallel(batch.size(), [&](size_t i) {
      auto& [record, log] = batch[i];
      record = std::move(rest[i]);
      log = record.log();
      if (record.inputs_object().empty()) return;
      const auto slot = fetching_logs_.Take();
      const absl::Status status =
          fetched.ok() ? FetchInputs(record, may_accept_loss, log) : fetched;
      if (!absl::IsDataLoss(status)) return fetched.Update(status);
      const absl::StatusOr<bool> may = MayGiveUpInputs(record, named);
      if (!may.value_or(false)) return fetched.Update(may.ok() ? status : may.status());
      if (record.checkpoints().empty()) return;
      *record.mutable_node()->mutable_past_lost_before() =
          record.checkpoints().rbegin()->position();
    });
    RETURN_IF_ERROR(fetched);
    RETURN_IF_ERROR(writes_.InTurn([&] { return journal_.Thaw(batch); }));
    FaultPoint("cold.thawed");
    thawed_ += batch.size();
    rest = rest.subspan(batch.size());
  }
  return absl::OkStatus();
}

}  // namespace coppice
