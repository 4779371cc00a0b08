#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

struct HostOptions {
  std::string name;
  // Then hosts on other machines may have the same name by accident.
  bool is_named_after_dir = false;
  std::string listen;             // "address:port".
  std::string advertise;          // What others call, if it is not `listen`.
  std::vector<std::string> etcd;  // Likewise.
  // See tree::JournalOptions. One thread calls it.
  std::function<absl::Status()> check_etcd = [] { return absl::OkStatus(); };
  // Where to serve its pages over HTTPS too, if anywhere.
  // Gain: Prometheus, which speaks only HTTP, can scrape it. That is not a matter of speed, and
  // nothing was measured. Off because it costs each host a thread and an open port, and `coppice
  // web` needs neither. Turn it on if you run Prometheus (journal/the-web-page.md).
  std::string web;
  // What it may fail together with, if anything.
  // Gain: copies go to other racks, so they survive the loss of one. No figure was measured. Off
  // because only the operator knows the racks. Set it on every host if some share power or a switch
  // (journal/three-copies.md).
  std::string rack;
  // Gain: any number of such hosts can vanish at once with nothing lost. Off because it then gives
  // the fleet no disk, and sends each checkpoint to three hosts in place of two. Turn it on for a
  // machine that can be taken away (journal/hosts-that-come-and-go.md).
  bool ephemeral = false;
  // What guests may download through it, as in outside/reach.h.
  // Gain: environments' `allow` works. That is not a matter of speed. Off because a host must not
  // lend its network to guests unless its operator says so. Give every host the same
  // (journal/a-gateway-machine.md).
  std::vector<std::string> outside;
  // Where unused clusters and environments go: s3://BUCKET/PREFIX or a folder, if anywhere.
  // Gain: a cluster that is only kept takes none of a host's memory or disk. Off because only the
  // operator has a store that is as durable as three disks. Give every host the same, if you keep
  // more clusters than they hold (journal/an-object-store.md).
  std::string objects;
  std::filesystem::path dir;
  std::filesystem::path tls_dir;
  uint64_t memory_bytes = 0;
  int threads = 0;  // That run guests. By default, one for each CPU.
  // Admits live clusters as if it had this many times its threads. At 1 it is off.
  // Gain: fewer forks are refused. The factor itself was not measured, but promising 0.9 of 8 cores
  // instead of 0.72 cut refusals from 108 to 44 of 400. Off because only 75% of those admitted then
  // kept pace, instead of 98%, which makes rewards noisy. Raise it where wall pace does not matter,
  // as in tests (journal/admission.md).
  double overcommit = 1;
  size_t warm_hosts = 32;  // The most other hosts that it keeps a likely parent warm on.
  bool rebalance = true;   // Moves clusters away while it cannot keep them at pace.
  bool checkups = true;    // Checks whether it is sick, so that other hosts can do without it.
  // A cluster in use is sent to its heir for each so much CPU time. Less makes failover faster, and
  // costs CPU time and traffic all the while.
  double standby_every_cpu_seconds = 12;
};

// A file in a host's folder, with its pid, from when it serves until it has stopped cleanly. That
// is for those who are not its parent.
inline constexpr char kRunningMark[] = "running";
// Another: what it has seen etcd confirm, by which it can tell a rollback.
inline constexpr char kRevisionFile[] = "etcd-revision";

// What a host that was told to stop logs, after its pid, for as long as it cannot.
inline constexpr char kHasLastCopy[] = "has the last copy of a cluster in its memory";

}  // namespace coppice
