#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <string_view>

#include "host/rpc/loop.h"

namespace coppice {

// Why a host that is alive would hold up every group that it had a part of.
enum class Sickness { kRestarts, kPauses, kStolenCpu, kLink, kDisk };
inline constexpr std::array kSicknesses = {Sickness::kRestarts, Sickness::kPauses,
                                           Sickness::kStolenCpu, Sickness::kLink, Sickness::kDisk};

// As in the API, the log and the metrics.
std::string_view NameOf(Sickness sickness);

// Decides from a host's checks of itself whether it is sick. Nothing here waits or reads a clock.
//
// Say that its link drops for two seconds in every three. The fifth failure among the last ten
// checks of the link makes it sick, and it stays so until 10 s after the last such failure. If it
// then falls sick again within five minutes, the next recovery takes 20 s, and so on up to 160 s.
// That matters when only load shows the fault, since a host that is shunned soon has no load.
class Diagnosis {
 public:
  using TimePoint = WallClock::time_point;

  void NoteCheck(Sickness sickness, bool has_failed, TimePoint now);
  // For a sign that needs no repeating. The host is sick for at least `least`.
  void Declare(Sickness sickness, WallClock::duration least, TimePoint now);

  // The first of kSicknesses that it has, since the earlier ones make later checks fail too.
  std::optional<Sickness> At(TimePoint now) const;
  // Whether a check for it has failed lately, and the host is not yet known to be sick.
  bool IsSuspected(Sickness sickness, TimePoint now) const;

 private:
  struct Record {
    std::bitset<10> failures;  // Of the latest checks.
    TimePoint sick_until = TimePoint::min();
    WallClock::duration recovery = {};
  };

  Record& RecordOf(Sickness sickness) { return records_[static_cast<size_t>(sickness)]; }
  const Record& RecordOf(Sickness sickness) const {
    return records_[static_cast<size_t>(sickness)];
  }

  std::array<Record, kSicknesses.size()> records_;
};

}  // namespace coppice
