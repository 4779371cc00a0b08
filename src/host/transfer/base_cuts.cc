#include "host/transfer/base_cuts.h"

#include <algorithm>

#include "host/transfer/scout.h"
#include "tree/processors.h"

namespace coppice {
namespace {

constexpr std::chrono::minutes kBaseKeptFor{10};
constexpr std::chrono::milliseconds kWarmingRun{60};

// Null if the environment has none.
const tree::Node* AnyClusterOf(const tree::Tree& tree, const std::string& environment) {
  for (const std::string& host : tree.Owners()) {
    for (const tree::Node* node : tree.OwnedBy(host)) {
      if (node->environment() == environment) return node;
    }
  }
  return nullptr;
}

}  // namespace

std::string BaseCuts::ManifestFor(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) -> std::string {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr) return "";
    for (const auto& [key, environment] : tree.environments()) {
      const tree::Checkpoint& checkpoint = environment.checkpoint();
      if (environment.name() != node->environment() ||
          checkpoint.machine_version() != node->machine_version() ||
          checkpoint.architecture() != node->architecture() ||
          !std::ranges::equal(environment.machines(), node->machines())) {
        continue;
      }
      const std::optional<Hash> hash = HashFromBytes(checkpoint.manifest());
      if (hash && storage_.store().Contains(*hash)) return checkpoint.manifest();
    }
    return "";
  });
}

std::shared_ptr<const CutHandle> BaseCuts::Open(const std::shared_ptr<EngineLink>& engine,
                                                const std::string& manifest) {
  if (manifest.empty()) return nullptr;
  const auto turn = opening_.Take(manifest);
  const auto found = bases_.find(manifest);
  if (found == bases_.end() || found->second.loaded.cut == nullptr ||
      found->second.loaded.cut->engine() != engine) {
    const AsyncStore::Hold hold = storage_.TakeHold();
    const absl::StatusOr<LoadedCut> loaded = LoadCut(engine, manifest, 0, {});
    bases_[manifest].loaded = loaded.value_or(LoadedCut());
  }
  Base& base = bases_.at(manifest);
  base.used = WallClock::now();
  return base.loaded.cut;
}

// The scout has the code of a first command translated. It is not tried
// again in a new engine, since it may be what ended the last.
void BaseCuts::WarmOnce(const std::string& manifest) {
  if (std::exchange(bases_.at(manifest).is_warmed, true)) return;
  const LoadedCut cut = bases_.at(manifest).loaded;
  Warm(cut);
  Scout(cut, static_cast<int>(cut.machines.size()), "")
      .RunCommand({"sh", "-c", "/bin/echo; sleep 1"}, kWarmingRun)
      .IgnoreError();
}

void BaseCuts::Tend(const std::shared_ptr<EngineLink>& engine) {
  std::map<std::string, tree::ClusterId> one_of_each;  // By environment.
  journal_.Read([&](const tree::Tree& tree) {
    if (tree.hosts().size() == 1 || tree.IsDrained(journal_.host().name())) return;
    for (const auto& [key, environment] : tree.environments()) {
      if (tree.UseOf(environment.name()).running == 0) continue;
      const tree::Node* node = AnyClusterOf(tree, environment.name());
      if (node != nullptr && tree::CanRun(journal_.host(), *node)) {
        one_of_each.try_emplace(environment.name(), node->id());
      }
    }
  });
  for (const auto& [environment, id] : one_of_each) {
    const std::string manifest = ManifestFor(id);
    const auto found = bases_.find(manifest);
    // One that failed to load may have crashed the engine, and one that is not whole here would be
    // fetched for no client.
    if (found != bases_.end() ? found->second.loaded.cut != nullptr : storage_.Has(manifest)) {
      if (Open(engine, manifest) != nullptr) WarmOnce(manifest);
    }
  }
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(bases_, [&](const auto& entry) {
      const auto is_in_use = [&](const auto& named) {
        return named.second.checkpoint().manifest() == entry.first &&
               AnyClusterOf(tree, named.second.name()) != nullptr;
      };
      return WallClock::now() > entry.second.used + kBaseKeptFor ||
             std::ranges::none_of(tree.environments(), is_in_use);
    });
  });
}

}  // namespace coppice
