#include "host/transfer/base_cuts.h"

#include <algorithm>
#include <cstring>

#include "host/transfer/scout.h"
#include "tree/processors.h"

namespace coppice {
namespace {

constexpr std::chrono::minutes kBaseKeptFor{10};
constexpr std::chrono::seconds kCloseBasesEvery{1};
constexpr std::chrono::milliseconds kWarmingRun{60};  // In guest time.
// In wall time. This scout reads its pages from the disk, and has all of its code translated.
constexpr std::chrono::seconds kLongestWarmingScout{5};

// A manifest is a hash, so its first bytes will do.
uint64_t NumberOf(const std::string& manifest) {
  uint64_t number = 0;
  std::memcpy(&number, manifest.data(), std::min(manifest.size(), sizeof number));
  return number;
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

// The scout has the pages of a first command read and its code translated, so it goes before the
// rest of the memory. It is not tried again in a new engine, since it may be what ended the last.
void BaseCuts::WarmOnce(const std::string& manifest) {
  if (bases_.at(manifest).warmth != Warmth::kCold) return;
  bases_.at(manifest).warmth = Warmth::kWarming;
  const LoadedCut cut = bases_.at(manifest).loaded;
  Scout(cut, static_cast<int>(cut.machines.size()), "", kLongestWarmingScout)
      .RunCommand({"sh", "-c", "/bin/echo; sleep 1"}, kWarmingRun)
      .IgnoreError();
  Warm(cut, engine::Warm::ALL_AHEAD);
  bases_.at(manifest).warmth = Warmth::kWarm;
}

std::optional<uint64_t> BaseCuts::NumberFor(const tree::ClusterId& id) const {
  const std::string manifest = ManifestFor(id);
  return manifest.empty() ? std::nullopt : std::optional(NumberOf(manifest));
}

std::vector<uint64_t> BaseCuts::Warmed() const {
  std::vector<uint64_t> numbers;
  for (const auto& [manifest, base] : bases_) {
    if (base.warmth == Warmth::kWarm) numbers.push_back(NumberOf(manifest));
  }
  return numbers;
}

void BaseCuts::AwaitWork() {
  work_came_.AwaitFor(kCloseBasesEvery, [this] { return has_work_; });
  has_work_ = false;
}

void BaseCuts::NoteRunning(const std::string& environment) {
  if (running_.insert(environment).second) Wake();
}

void BaseCuts::Wake() {
  has_work_ = true;
  work_came_.Notify();
}

void BaseCuts::Tend(const std::shared_ptr<EngineLink>& engine) {
  std::map<std::string, tree::ClusterId> one_of_each;  // By environment.
  journal_.Read([&](const tree::Tree& tree) {
    std::erase_if(running_, [&](const std::string& name) { return tree.UseOf(name).running == 0; });
    if (tree.hosts().size() == 1 || tree.IsDrained(journal_.host().name())) return;
    for (const auto& [key, environment] : tree.environments()) {
      if (tree.UseOf(environment.name()).running == 0) continue;
      const tree::Node* node = tree.FindAnyClusterOf(environment.name());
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
               tree.FindAnyClusterOf(named.second.name()) != nullptr;
      };
      return WallClock::now() > entry.second.used + kBaseKeptFor ||
             std::ranges::none_of(tree.environments(), is_in_use);
    });
  });
}

}  // namespace coppice
