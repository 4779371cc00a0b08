#include "store/disk_calls.h"

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <set>
#include <utility>

#include "base/mutex.h"

namespace coppice {
namespace {

struct Caller {
  Caller();
  ~Caller();
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;

  int depth = 0;
  std::atomic<uint64_t> edges = 0;  // Beginnings and ends, so it is odd during a call.
  // These two are for LookAtDiskCalls, under the registry's lock.
  uint64_t edges_seen = 0;
  int looks = 0;
};

struct Registry {
  Mutex mutex;
  std::set<Caller*> callers ABSL_GUARDED_BY(mutex);
  std::atomic<int> last_look = 0;
};

// Threads may outlive main, so it is never destroyed.
Registry& TheRegistry() {
  static auto& registry = *new Registry;
  return registry;
}

Caller::Caller() {
  const Lock lock(TheRegistry().mutex);
  TheRegistry().callers.insert(this);
}

Caller::~Caller() {
  const Lock lock(TheRegistry().mutex);
  TheRegistry().callers.erase(this);
}

Caller& ThisThread() {
  thread_local Caller caller;
  return caller;
}

}  // namespace

DiskCall::DiskCall() {
  if (Caller& caller = ThisThread(); caller.depth++ == 0) ++caller.edges;
}

DiskCall::~DiskCall() {
  if (Caller& caller = ThisThread(); --caller.depth == 0) ++caller.edges;
}

int LookAtDiskCalls() {
  const Lock lock(TheRegistry().mutex);
  int most = 0;
  for (Caller* caller : TheRegistry().callers) {
    const uint64_t edges = caller->edges;
    const bool is_same_call = std::exchange(caller->edges_seen, edges) == edges && edges % 2 == 1;
    caller->looks = is_same_call ? caller->looks + 1 : 0;
    most = std::max(most, caller->looks);
  }
  TheRegistry().last_look = most;
  return most;
}

int LastLookAtDiskCalls() { return TheRegistry().last_look; }

}  // namespace coppice
