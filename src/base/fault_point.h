#pragma once

// Named places where a test can make production code go wrong.
//
// They exist only in a build with COPPICE_TEST_HOOKS, where each is off unless the process starts
// with its name in an environment variable that holds a comma-separated list. In the release they
// are constants, so the compiler removes the planted bugs and their names. They let a test reach
// a failure for certain, and each can lose data, so turn one on only in a test
// (journal/two-builds.md; cmake/Toolchain.cmake has the build's switch).

#include <string_view>

namespace coppice {

#ifdef COPPICE_TEST_HOOKS

inline constexpr bool kHasTestHooks = true;

// Kills this process with SIGKILL if COPPICE_CRASH_AT holds `name`, or holds `name:N` and this is
// the Nth time that it is reached. It tests that a crash at this point loses nothing.
// COPPICE_FREEZE_AT does the same with SIGSTOP, so that a test can break something else there.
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

#else

inline constexpr bool kHasTestHooks = false;
constexpr void FaultPoint(std::string_view /*name*/) {}
constexpr bool BugPlanted(std::string_view /*name*/) { return false; }
constexpr bool AnyBugPlanted() { return false; }

#endif

}  // namespace coppice
