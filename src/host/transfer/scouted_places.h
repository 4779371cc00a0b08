#pragma once

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <vector>

namespace coppice {

// The places that a scout's command last touched, for each of the latest environments that this
// host has sent a cut of. A command touches much the same places in all that descend from one boot.
class ScoutedPlaces {
 public:
  using ByMachine = std::vector<std::vector<uint64_t>>;

  // Empty until a scout has filled it in.
  std::shared_ptr<ByMachine> Of(const std::string& environment) {
    const auto found = std::ranges::find(entries_, environment, &Entry::environment);
    if (found != entries_.end()) {
      entries_.splice(entries_.begin(), entries_, found);
    } else {
      entries_.push_front({environment});
      if (entries_.size() > kMostEnvironments) entries_.pop_back();
    }
    return entries_.front().places;
  }

 private:
  static constexpr size_t kMostEnvironments = 64;

  struct Entry {
    std::string environment;
    std::shared_ptr<ByMachine> places = std::make_shared<ByMachine>();
  };
  std::list<Entry> entries_;  // The latest first.
};

}  // namespace coppice
