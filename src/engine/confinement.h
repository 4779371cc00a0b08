#pragma once

#include "base/status.h"

namespace coppice {

// From now on this process has no privileges, it dies with the thread that started it, and none of
// its threads can open a file or socket, start a program, or signal or inspect another process. It
// can compute, map memory that is not executable, make threads, and use the descriptors that it
// has. Any other system call fails with EPERM. It must have started no thread.
absl::Status Confine();

}  // namespace coppice
