#include "engine/thread_spreader.h"

#include <utility>

namespace coppice {
namespace {

// Empty if the machine has more CPUs than a cpu_set_t holds.
cpu_set_t AllowedCpus() {
  cpu_set_t cpus = {};
  ::sched_getaffinity(0, sizeof cpus, &cpus);
  return cpus;
}

}  // namespace

ThreadSpreader::ThreadSpreader() {
  const cpu_set_t allowed = AllowedCpus();
  cpu_count_ = CPU_COUNT(&allowed);
}

void ThreadSpreader::Claim::Renew() {
  const int cpu = ::sched_getcpu();
  if (cpu < 0 || cpu >= CPU_SETSIZE) return;
  if (cpu != cpu_) {
    Release();
    cpu_ = cpu;
    if (spreader_.claims_[cpu]++ == 0) ++spreader_.claimed_cpus_;
  }
  if (spreader_.claims_[cpu] > 1 && spreader_.claimed_cpus_ < spreader_.cpu_count_) {
    MoveToUnclaimedCpu();
  }
}

void ThreadSpreader::Claim::Release() {
  const int cpu = std::exchange(cpu_, kNoCpu);
  if (cpu != kNoCpu && --spreader_.claims_[cpu] == 0) --spreader_.claimed_cpus_;
}

// The search starts from the present CPU, so that hosts which share a machine choose differently.
void ThreadSpreader::Claim::MoveToUnclaimedCpu() {
  const cpu_set_t allowed = AllowedCpus();
  spreader_.cpu_count_ = CPU_COUNT(&allowed);
  for (int step = 1; step < CPU_SETSIZE; ++step) {
    const int cpu = (cpu_ + step) % CPU_SETSIZE;
    int none = 0;
    if (!CPU_ISSET(cpu, &allowed) || !spreader_.claims_[cpu].compare_exchange_strong(none, 1)) {
      continue;
    }
    ++spreader_.claimed_cpus_;
    Release();
    cpu_ = cpu;
    cpu_set_t only = {};
    CPU_SET(cpu, &only);
    ::sched_setaffinity(0, sizeof only, &only);
    ::sched_setaffinity(0, sizeof allowed, &allowed);
    return;
  }
}

}  // namespace coppice
