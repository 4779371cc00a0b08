#pragma once

#include <chrono>
#include <csignal>
#include <optional>
#include <string>

#include "base/status.h"

// The ways in which a host's process ends. They flush the log, and unwind nothing: every other way
// out is a crash, which must be safe anyway.
namespace coppice {

// The exit code of a host that has stopped cleanly, and whose disk the fleet still needs. The
// systemd unit and `coppice job` know it too.
inline constexpr int kExitDiskIsNeeded = 3;

// What a host that was told to stop has achieved.
struct Stopped {
  absl::Status failure;
  // Reset it only on proof that the fleet can do without this host's disk.
  std::optional<std::string> why_disk_is_needed = "its copies have not been counted";
};

// Says in the log whether the disk may go, and exits with 0 only if it may.
[[noreturn]] void ExitAfterSignal(const Stopped& stopped);
[[noreturn]] void ExitAfterFailure();

// Whether one of these blocked signals is pending, or arrives within `limit`.
bool AwaitStopSignal(const sigset_t& stop_signals, std::chrono::milliseconds limit);

}  // namespace coppice
