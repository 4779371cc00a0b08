#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace coppice::agent {

// As vfork, but the child is born in the cgroup with this folder, which costs far less than to move
// it there. If the group cannot take it, it is born in the caller's. The child calls `run`, which
// must exec or exit. Returns -1, with errno, if there is no child.
pid_t VforkInto(const FileDescriptor& group, void (*run)(void*), void* argument);

}  // namespace coppice::agent
