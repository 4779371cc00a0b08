#pragma once

#include <map>
#include <set>
#include <string>

#include "host/rpc/loop.h"

namespace coppice {

// Which hosts have said that they are sick, and whether they are few enough to do without.
class SickHosts {
 public:
  // A sick host may answer only now and then, so its last word stands for this long.
  static constexpr std::chrono::seconds kWordStandsFor{30};

  void Note(const std::string& host, bool is_sick, WallClock::time_point now) {
    words_[host] = {is_sick, now};
  }

  // Empty if over a third of those heard from are sick. The cause is then likely to be common to
  // all, and the rest could not do their work.
  std::set<std::string> Shunned(WallClock::time_point now) const {
    std::set<std::string> sick;
    size_t heard = 0;
    for (const auto& [host, word] : words_) {
      if (now > word.at + kWordStandsFor) continue;
      ++heard;
      if (word.is_sick) sick.insert(host);
    }
    if (3 * sick.size() > heard) sick.clear();
    return sick;
  }

 private:
  struct Word {
    bool is_sick = false;
    WallClock::time_point at;
  };
  std::map<std::string, Word> words_;
};

}  // namespace coppice
