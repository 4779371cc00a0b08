#pragma once

#include <array>
#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "images/tool.h"

namespace coppice::images {

inline constexpr std::array kProxyVariables = {"FTP_PROXY",   "HTTPS_PROXY", "HTTP_PROXY",
                                               "NO_PROXY",    "ftp_proxy",   "http_proxy",
                                               "https_proxy", "no_proxy"};

// A use of Docker's builder, which comes with Coppice. The clients of one cache share a daemon,
// which runs for as long as any of them uses it.
class BuildKit {
 public:
  // Starts the daemon if need be, and waits until it answers, it exits or the waiter stops.
  // A client with another network or proxy than the running daemon first waits for that to exit.
  static absl::StatusOr<std::unique_ptr<BuildKit>> Use(const Waiter& waiter);
  // Drops the oldest layers beyond 16 GB. The last user waits a few seconds at most for the daemon
  // to exit.
  ~BuildKit();

  // Runs `buildctl build` with these options in `folder`, where it leaves a link to the socket.
  absl::Status Build(const std::vector<std::string>& options, const std::filesystem::path& folder,
                     const Waiter& waiter) const;

 private:
  BuildKit(std::filesystem::path folder, FileDescriptor use)
      : folder_(std::move(folder)), use_(std::move(use)) {}

  const std::filesystem::path folder_;
  FileDescriptor use_;
};

}  // namespace coppice::images
