#include "base/cpus.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <sstream>

#include "base/control_groups.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

// "max" in version 2, and -1 in version 1, mean that there is none.
std::optional<double> QuotaOf(const fs::path& group) {
  double quota_us = 0;
  double period_us = 0;
  if (std::ifstream both(group / "cpu.max"); both.is_open()) {
    both >> quota_us >> period_us;
  } else {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
    std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  }
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return quota_us / period_us;
}

}  // namespace

std::optional<double> CpuQuota(const fs::path& root) {
  std::optional<double> tightest;
  for (const fs::path& group : ControlGroups("cpu", root)) {
    const std::optional<double> quota = QuotaOf(group);
    if (quota && (!tightest || *quota < *tightest)) tightest = quota;
  }
  return tightest;
}

CpuTimes ReadCpuTimes(const fs::path& root) {
  CpuTimes times;
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return times;
  const auto ticks_a_second = static_cast<double>(::sysconf(_SC_CLK_TCK));
  std::ifstream file(root / "proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;  // The sum over all of them.
    std::istringstream fields(line.substr(3));
    size_t cpu = 0;
    std::array<double, 8> ticks = {};
    fields >> cpu;
    for (double& each : ticks) fields >> each;
    if (!fields || !CPU_ISSET(cpu, &allowed)) continue;
    const auto [user, nice, system, idle, iowait, irq, softirq, steal] = ticks;
    times.busy_seconds += (user + nice + system + irq + softirq) / ticks_a_second;
    times.stolen_seconds += steal / ticks_a_second;
  }
  return times;
}

int UsableCpus() {
  cpu_set_t cpus;
  const int allowed = ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : 1;
  // A thread more than the quota pays for would have them all stopped for part of each period.
  return static_cast<int>(std::clamp<double>(std::floor(CpuQuota().value_or(allowed)), 1, allowed));
}

}  // namespace coppice
