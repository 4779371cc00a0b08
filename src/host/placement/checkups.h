#pragma once

#include <absl/random/random.h>

#include <functional>
#include <string>
#include <vector>

#include "host/placement/diagnosis.h"
#include "host/rpc/clock.h"

namespace coppice {

// A host's checks of itself, whose outcomes go to its Diagnosis. Each of the three methods makes
// one check and rests until the next is due, so each needs a fiber of its own.
class Checkups {
 public:
  struct Surroundings {
    // Two other hosts that are thought to be up, or none if there are not so many.
    std::function<std::vector<std::string>()> witnesses;
    // Whether the host returns so many bytes within the limit.
    std::function<bool(const std::string& host, size_t bytes, WallClock::duration limit)> echoes;
    // Writes a byte to the host's disk, and waits until it is durable or the write has failed.
    std::function<void()> sync_disk;
    // As in CpuSteal::part.
    std::function<double()> stolen_part;
  };

  Checkups(Clock& clock, Diagnosis& diagnosis, Surroundings surroundings)
      : clock_(clock), diagnosis_(diagnosis), surroundings_(std::move(surroundings)) {}

  // Whether its timers fire on time, and its hypervisor grants it its cores. However long one pause
  // of the process lasts, it fails only one check.
  void CheckCpu();
  // A check fails only if both witnesses are slow, since either of them may be the sick one.
  void CheckLink();
  void CheckDisk();

 private:
  bool IsPrompt(const std::string& witness) const;
  void NoteAndRest(Sickness sickness, bool has_failed);

  Clock& clock_;
  Diagnosis& diagnosis_;
  const Surroundings surroundings_;
  absl::BitGen random_;
};

}  // namespace coppice
