// Requests that plan, make and apply patches (pages/patch.h). Each is about one machine of a cut.

#include "base/fault_point.h"
#include "engine/engine.h"

namespace coppice {
namespace {

// The memory and disk of one machine, of a cut and of its base.
class MachineTrees {
 public:
  MachineTrees(const HeldCut& held, const HeldCut* base, uint32_t machine)
      : trees_(Of(&held, machine)), bases_(Of(base, machine)) {}

  BasedTrees based() const { return {trees_, bases_}; }

 private:
  static std::vector<const PageTree*> Of(const HeldCut* held, uint32_t machine) {
    if (held == nullptr || machine >= held->cut.members.size()) return {};
    const MachineState& state = held->cut.members[machine].machine;
    return {&state.memory, &state.disk};
  }

  const std::vector<const PageTree*> trees_;
  const std::vector<const PageTree*> bases_;
};

}  // namespace

Engine::Reply Engine::Patch(const HeldCut& held, const HeldCut* base,
                            const engine::Patch& request) {
  if (!request.urgent()) scheduler_.GiveWayToBoosted();
  const MachineTrees trees(held, base, request.machine());
  engine::Reply reply;
  engine::Patched& patched = *reply.mutable_patched();
  std::vector<NodePlace> places;
  switch (request.step_case()) {
    case engine::Patch::kListTraced: {
      std::vector<std::vector<uint64_t>> pages;
      for (const engine::Trace& trace : request.list_traced().traces()) {
        pages.emplace_back(trace.pages().begin(), trace.pages().end());
      }
      places = PlacesOfPages(trees.based().trees, pages);
      break;
    }
    case engine::Patch::kListChangedPages: {
      Pager::Changes changes = pager_.ListChanges(trees.based(), request.list_changed_pages());
      places = std::move(changes.places);
      patched.mutable_hash_prefixes()->Add(changes.hash_prefixes.begin(),
                                           changes.hash_prefixes.end());
      break;
    }
    case engine::Patch::kMake: {
      std::vector<NodePlace> wanted;
      for (const uint64_t bits : request.make().places()) wanted.push_back({bits});
      if (wanted.size() > kMaxPlacesInPatch) return absl::InvalidArgumentError("too many places");
      const MachineTrees wrong(held, base, request.machine() ^ 1);
      BasedTrees based = trees.based();
      if (BugPlanted("data.patch_of_wrong_bytes")) based.trees = wrong.based().trees;
      patched.set_patch(pager_.MakePatch(based, std::move(wanted), request.make().little_noise()));
      break;
    }
    case engine::Patch::kApply: {
      if (pool_.used_bytes() >= LimitForGuesses()) {
        return absl::ResourceExhaustedError("there is no memory to spare for a patch");
      }
      ASSIGN_OR_RETURN(const Pager::Patched counts,
                       pager_.ApplyPatch(trees.based(), request.apply()));
      patched.set_installed_nodes(counts.installed_nodes);
      patched.set_rejected_nodes(counts.rejected_nodes);
      break;
    }
    case engine::Patch::STEP_NOT_SET: return absl::InvalidArgumentError("a patch needs a step");
  }
  for (const NodePlace place : places) patched.add_places(place.bits);
  return reply;
}

}  // namespace coppice
