#pragma once

#include <cstdint>

namespace coppice {

// From now on, a thread that crashes this process first says on standard error which cluster it
// was running. It says nothing if the signal came from outside, or if the host has run out of
// memory or threads, since no cluster is to blame for those.
void NameCulpritsOfCrashes();

// While one exists, a crash of the calling thread is blamed on this cluster.
class Suspect {
 public:
  explicit Suspect(uint64_t cluster);
  ~Suspect();
  Suspect(const Suspect&) = delete;
  Suspect& operator=(const Suspect&) = delete;
};

}  // namespace coppice
