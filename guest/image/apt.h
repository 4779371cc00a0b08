#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace coppice::image {

inline constexpr std::string_view kSuite = "trixie";

// The host's apt, pointed at a folder of its own, and at one architecture. It
// resolves dependencies, checks signatures, and keeps what it has downloaded. It installs nothing.
class Apt {
 public:
  // Locks `folder` for as long as the result lives, and brings its package lists up to date. The
  // mirror is $COPPICE_MIRROR, or else the one that the host takes Debian from.
  static absl::StatusOr<Apt> Open(const std::filesystem::path& folder,
                                  const std::string& architecture);

  // The files of Debian's essential packages, of these, and of all that they depend on.
  absl::StatusOr<std::vector<std::filesystem::path>> Download(
      const std::vector<std::string>& packages) const;

  // The file of one package, without what it depends on.
  absl::StatusOr<std::filesystem::path> DownloadAlone(const std::string& package) const;

  // The file of the current kernel, without the boot-time tools that it depends on.
  absl::StatusOr<std::filesystem::path> DownloadKernel() const;

 private:
  Apt(std::filesystem::path folder, FileDescriptor lock, std::string architecture)
      : folder_(std::move(folder)),
        lock_(std::move(lock)),
        architecture_(std::move(architecture)) {}

  absl::StatusOr<std::string> Run(const std::vector<std::string>& arguments,
                                  std::string_view downloads = "debs") const;
  // For a run that downloads. A power cut leaves nothing of it that a later one would trust.
  absl::Status RunDurably(const std::vector<std::string>& arguments) const;
  absl::StatusOr<std::vector<std::filesystem::path>> Fetch(std::vector<std::string> request) const;

  std::filesystem::path folder_;
  FileDescriptor lock_;
  std::string architecture_;
};

}  // namespace coppice::image
