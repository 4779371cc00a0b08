#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/status.h"
#include "machine/boot.h"

namespace coppice {

struct ImageSpec {
  // Debian 13 packages, beyond the base: Debian's essential ones, and those that docs/guest.md
  // names. Services that they enable start at boot. One more name is known,
  // "coppice-kubernetes", which is made here (kubernetes_package.h).
  std::vector<std::string> packages;
  Architecture architecture = Architecture::kRiscv64;
};

// Is given one line at a time, for a person who waits.
using Progress = std::function<void(const std::string&)>;

// Returns a folder of the cache with the files "kernel", "initramfs" and "disk", building it unless
// it is there. The folder's name identifies the spec and the code that went into it. Callers that
// want the same image at once, in any process, share one build.
//
// Boot it with protocol::KernelArguments. Its file system grows to fill the machine's disk.
absl::StatusOr<std::filesystem::path> BuildImage(const ImageSpec& spec,
                                                 const Progress& progress = nullptr);

// The name of that folder, whether or not it has been built.
std::string ImageName(const ImageSpec& spec);

absl::StatusOr<Image> LoadImage(Pool& pool, const std::filesystem::path& folder,
                                Architecture architecture);

// Builds it if need be, and loads it.
absl::StatusOr<Image> LoadImage(Pool& pool, const ImageSpec& spec,
                                const Progress& progress = nullptr);

}  // namespace coppice
