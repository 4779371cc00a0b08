#pragma once

#include <filesystem>
#include <optional>

namespace coppice {

// How many CPUs this process can keep busy: those that it may run on, or fewer if a control group's
// quota of CPU time says so.
int UsableCpus();

// The tightest quota on this process's control group and those above it, in CPUs. `root` stands
// for "/". Both versions of control groups are read.
std::optional<double> CpuQuota(const std::filesystem::path& root = "/");

struct CpuTimes {
  double busy_seconds = 0;    // In any program.
  double stolen_seconds = 0;  // In which they had work, and a hypervisor ran something else.
};
// Sums over the CPUs that this process may run on, since the machine started. Zero if unknown.
CpuTimes ReadCpuTimes(const std::filesystem::path& root = "/");

}  // namespace coppice
