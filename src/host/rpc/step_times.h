#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "host/rpc/loop.h"

namespace coppice {

// Divides a request's time into consecutive steps, for Calls::NoteSteps.
class StepTimes {
 public:
  struct Step {
    std::string_view name;
    double seconds = 0;
  };

  // Ends the step that began when the last one ended. `name` must be a literal.
  void End(std::string_view name) {
    const WallClock::time_point now = WallClock::now();
    steps_.push_back({name, std::chrono::duration<double>(now - latest_).count()});
    latest_ = now;
  }

  const std::vector<Step>& steps() const { return steps_; }
  WallClock::duration total() const { return latest_ - began_; }

 private:
  const WallClock::time_point began_ = WallClock::now();
  WallClock::time_point latest_ = began_;
  std::vector<Step> steps_;
};

}  // namespace coppice
