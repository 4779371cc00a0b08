// gRPC starts a thread for each CPU, up to 32, and has no setting for that. They only run its
// timers, since we bring our own threads for calls. So these take the place of its CPU count.

#include <grpc/support/cpu.h>
#include <sched.h>

// NOLINTBEGIN(readability-identifier-naming)
unsigned gpr_cpu_num_cores() { return 2; }
unsigned gpr_cpu_current_cpu() { return static_cast<unsigned>(sched_getcpu()) % 2; }
// NOLINTEND(readability-identifier-naming)
