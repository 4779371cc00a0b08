#pragma once

#include <csignal>

#include "host/options.h"
#include "host/short_lives.h"
#include "tls/credentials.h"

namespace coppice {

// Makes a host's folder one that earlier releases refuse, since they would take what they cannot
// read there for damage. They check no format, but cannot start if its lock is a folder. Call it
// before locking that. It does nothing while another host has the lock, or if the disk fails.
void KeepEarlierReleasesOut(const std::filesystem::path& dir);

// Waits until this host may join its fleet, or returns why it may not. Call it before opening the
// journal, which deposes the host's last process. A stop signal meanwhile ends this process.
absl::Status Preflight(const HostOptions& options, const Credentials& credentials,
                       const Credentials& for_etcd, const ShortLives& short_lives,
                       const sigset_t& stop_signals);

}  // namespace coppice
