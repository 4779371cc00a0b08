#pragma once

#include "base/file_descriptor.h"

namespace coppice::agent {

// Makes the closing of a connected Unix socket a reset for its peer, as SO_LINGER does for TCP.
// It has no effect if no process has accepted the connection yet.
void ResetUnixSocketAtClose(const FileDescriptor& socket);

}  // namespace coppice::agent
