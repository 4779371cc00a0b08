#pragma once

#include <map>
#include <set>

#include "environment/container_archive.h"
#include "environment/environment.h"
#include "environment/step_budget.h"

namespace coppice {

// Turns an environment's image archives into the steps that load them.
class ImageSteps {
 public:
  enum class Runtime { kDocker, kContainerd };
  enum class Origin { kSaved, kPulled, kBuilt };

  ImageSteps(Architecture architecture, Runtime runtime, StepBudget& budget)
      : architecture_(architecture), runtime_(runtime), budget_(budget) {}

  // `step` has the archive as its source, and its description. `name` is as ReadContainerArchive's.
  absl::Status Add(Environment::Step step, const std::string& name, Origin origin);
  std::vector<Environment::Step> Finish() &&;

 private:
  struct LoadedImage {
    Hash id;
    std::string archive;
  };

  absl::Status ClaimNames(const ContainerArchive& archive, const Environment::Step& step);
  absl::Status AddByLayers(const ContainerArchive& archive, Environment::Step step, Origin origin);
  // Returns how many of them every one of the machines had before.
  size_t ClaimLayers(const std::vector<ContainerArchive::Layer>& layers,
                     const std::vector<int>& machines);

  Architecture architecture_;
  Runtime runtime_;
  StepBudget& budget_;
  std::map<std::pair<int, std::string>, LoadedImage> loaded_;  // By machine and name.
  std::set<std::pair<int, Hash>> chains_;  // By machine: each layer, with all those below it.
  std::vector<Environment::Step> steps_;
  std::vector<Environment::Step> last_steps_;
};

}  // namespace coppice
