#pragma once

// Named places where a test can make production code go wrong. Both kinds are off unless the
// process starts with them in its environment, as a comma-separated list of names.

#include <string_view>

namespace coppice {

// Kills this process with SIGKILL if COPPICE_CRASH_AT holds `name`, or holds `name:N` and this is
// the Nth time that it is reached. It tests that a crash at this point loses nothing.
void FaultPoint(std::string_view name);

// Whether COPPICE_PLANT holds `name`. The caller then commits that bug on purpose, which tests that
// the check against it can fail.
bool BugPlanted(std::string_view name);
bool AnyBugPlanted();

// Plants a bug for a scope, in a test that runs no other thread when the scope begins and ends.
class PlantedBug {
 public:
  explicit PlantedBug(std::string_view name);
  ~PlantedBug();
  PlantedBug(const PlantedBug&) = delete;
  PlantedBug& operator=(const PlantedBug&) = delete;
};

}  // namespace coppice
