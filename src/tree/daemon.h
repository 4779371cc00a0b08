#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice {

// A background process that may outlive whoever started it. It is found again through a file that
// holds its pid and start time, so an unrelated process that gets the same pid is never signalled.
class Daemon {
 public:
  Daemon(std::string name, std::filesystem::path pid_file, std::filesystem::path log_file)
      : name_(std::move(name)), pid_file_(std::move(pid_file)), log_file_(std::move(log_file)) {}

  enum class Lifetime { kIndependent, kDiesWithThisThread };
  enum class Priority { kOrdinary, kPrompt };  // kPrompt goes ahead of guests, where it may.
  // It inherits the environment, or only the variables that `inherited` names, if there are any.
  absl::Status Start(const std::vector<std::string>& command, Lifetime lifetime,
                     Priority priority = Priority::kOrdinary,
                     const std::vector<std::string_view>& inherited = {});
  // Writes the file by which the process is found.
  absl::Status Record(pid_t pid) const;
  // If that file was deleted or replaced, records the process whose command has all these words.
  absl::Status Rediscover(const std::vector<std::string>& words) const;
  // Waits until `serves` is true. If it exits first, the error quotes what it last logged.
  absl::Status AwaitServing(const std::function<bool()>& serves,
                            std::chrono::seconds timeout) const;

  std::optional<pid_t> pid() const;  // If it is running.
  // If its file is only a copy of that of a running process, where that one is. It is then not
  // ours.
  std::optional<std::filesystem::path> FindOriginal() const;
  // If it is running, and the folder in which its file was written has gone, where that file was.
  std::optional<std::filesystem::path> FindFormerPlace() const;
  bool is_paused() const;
  void Signal(int signal) const;
  bool AwaitExit(std::chrono::milliseconds timeout) const;
  // A process that has exited or been killed lasts until its last thread has run, which on a busy
  // machine is long enough to be taken for one that serves.
  void AwaitExitIfKilled() const;
  // SIGKILL, and waits for it to be gone.
  void Kill() const;

  // The last lines that it has logged since it was started, if this object started it.
  std::string LogTail(int lines) const;

  const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::filesystem::path pid_file_;
  std::filesystem::path log_file_;
  size_t log_start_ = 0;
};

// A loopback "address:port" for a new daemon. That port and the next two are free, and stay so even
// while the daemon is down: all of this user's processes take ports in turn, and from below those
// that the kernel gives to outgoing connections.
absl::StatusOr<std::string> FreeLoopbackAddress();
// An error that names the port, if something listens there already.
absl::Status CheckAddressIsFree(const std::string& address);
// "address:port", with a port that is higher by `count`.
std::string PortsAbove(const std::string& address, int count);

}  // namespace coppice
