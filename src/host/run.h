#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

struct HostOptions {
  std::string name;
  std::string listen;             // "address:port".
  std::string advertise;          // What others call, if it is not `listen`.
  std::vector<std::string> etcd;  // Likewise.
  std::string web;                // Where to serve its pages over HTTPS too, if anywhere.
  std::string rack;               // What it may fail together with, if anything.
  std::filesystem::path dir;
  std::filesystem::path tls_dir;
  uint64_t memory_bytes = 0;
  int threads = 0;         // That run guests. By default, one for each CPU.
  double overcommit = 1;   // Admits live clusters as if it had this many times its threads.
  size_t warm_hosts = 12;  // The most other hosts that it keeps a likely parent warm on.
  bool rebalance = true;   // Moves clusters away while it cannot keep them at pace.
  // A cluster in use is sent to its heir for each so much CPU time. Less makes failover faster, and
  // costs CPU time and traffic all the while.
  double standby_every_cpu_seconds = 12;
};

// Makes this process a host. On SIGTERM or SIGINT it checkpoints every cluster and exits, so this
// returns only if the host cannot start. Call it before starting any thread.
absl::Status RunHost(const HostOptions& options);

}  // namespace coppice
