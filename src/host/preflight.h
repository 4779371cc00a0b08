#pragma once

#include <csignal>

#include "base/file_descriptor.h"
#include "host/options.h"
#include "host/short_lives.h"
#include "tls/credentials.h"

namespace coppice {

// Makes a host's folder one that earlier releases refuse, since they would take what they cannot
// read there for damage. They check no format, but cannot start if its lock is a folder. It takes
// the lock at `path`, and returns the one to hold from now on.
absl::StatusOr<FileDescriptor> KeepEarlierReleasesOut(const std::filesystem::path& path,
                                                      FileDescriptor lock);

// Waits until this host may join its fleet, or returns why it may not. Call it before opening the
// journal, which deposes the host's last process. A stop signal meanwhile ends this process.
absl::Status Preflight(const HostOptions& options, const Credentials& credentials,
                       const Credentials& for_etcd, const ShortLives& short_lives,
                       const sigset_t& stop_signals);

}  // namespace coppice
