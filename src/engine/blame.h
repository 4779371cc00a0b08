#pragma once

#include <cstdint>

#include "base/watchdog.h"

namespace coppice {

// From now on, a thread that crashes this process first says on standard error which cluster it
// was running. It says nothing if the signal came from outside, or if the host has run out of
// memory or threads, since no cluster is to blame for those.
void NameCulpritsOfCrashes();

// Ends the process, and names the cluster that the thread was running, as a crash would. It takes
// no lock and allocates nothing.
[[noreturn]] void ExitHung(const Hang& hang);

// While one exists, a crash or a hang of the calling thread is blamed on this cluster or cut.
class Suspect {
 public:
  explicit Suspect(uint64_t cluster);
  ~Suspect();
  Suspect(const Suspect&) = delete;
  Suspect& operator=(const Suspect&) = delete;
};

}  // namespace coppice
