#pragma once

#include <filesystem>
#include <string>

#include "image/apt.h"

namespace coppice::image {

// A shell with the usual programs built in, which needs no library.
absl::StatusOr<std::string> DownloadShell(const Apt& apt);

// A folder for LoadImage, with Debian's amd64 kernel and no disk. Its initramfs loads the virtio
// drivers, and runs that shell on the agent's port.
absl::StatusOr<std::filesystem::path> BuildAmd64ShellImage();

}  // namespace coppice::image
