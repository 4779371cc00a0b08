#pragma once

#include "base/status.h"

namespace coppice {

// The user and group that root's engine becomes: Debian's nobody and nogroup.
inline constexpr int kNobody = 65534;

// Leaves this process with no capability, no way to gain one, no right to a higher priority than it
// has, and no core dump, which would hold every guest's memory. It must have started no thread.
//
// Root also becomes nobody, unless it could then no longer signal or inspect the process, as in
// most containers. There it stays root in name alone.
absl::Status DropPrivileges();

}  // namespace coppice
