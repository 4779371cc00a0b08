#pragma once

// The members that `coppice up` starts have no supervisor, and etcd ends within 30 s of losing its
// folder. So one process holds the files of all of them open, and puts back any that were deleted.
// It also audits any database that etcd sends to a member (copy_audit.h).

#include <functional>
#include <span>

#include "etcd_supervisor/local_etcd.h"

namespace coppice::tree {

// Returns once no member runs, and nothing is left to put back or the fleet no longer `exists`.
// It changes a member's folder only while it has what `try_lock` gives.
void KeepEtcdFiles(std::span<const LocalEtcd> members, const std::function<bool()>& exists,
                   const std::function<absl::StatusOr<FileDescriptor>()>& try_lock);

}  // namespace coppice::tree
