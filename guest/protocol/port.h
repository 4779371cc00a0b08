#pragma once

#include "base/file_descriptor.h"

namespace coppice::protocol {

// Opens the guest's end of the channel, without blocking. One process at a time can have it open.
// On failure errno is EBUSY if another has, and ENOENT if the driver has not yet made the port.
FileDescriptor TryOpenPort();

}  // namespace coppice::protocol
