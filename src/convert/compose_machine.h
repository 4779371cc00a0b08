#pragma once

#include <string>

#include "convert/compose_project.h"

namespace coppice::convert {

// The machine that a Compose project's services ask for, as far as one can be that large.
struct ComposeMachine {
  // It has the CPUs of the service that wants most, since services share them, and the memory that
  // all want together.
  static ComposeMachine For(const ComposeProject::Json& services);

  // The CPUs that this setting of a service needs there to be, such as 3 for a `cpuset` of "0-2".
  static double CpusFor(const ComposeProject::Json& service, const std::string& setting);
  static constexpr const char* kCpuSettings[] = {"/cpu_count", "/cpus", "/cpuset",
                                                 "/deploy/resources/limits/cpus",
                                                 "/deploy/resources/reservations/cpus"};

  int cpus = 1;
  int memory_gib = 8;
};

}  // namespace coppice::convert
