#pragma once

#include <filesystem>
#include <optional>

#include "base/architecture.h"
#include "images/tool.h"

// A built folder is what a client sends for an environment whose entries have `build`, `pull` or
// `pack`. It has the environment.toml, what each `from` names, and an archive for each such entry.
// So no host sees a build's context, a Dockerfile or a registry's credentials.
namespace coppice::images {

// False too if its file is broken, which the host will explain.
bool NeedsBuilding(const std::filesystem::path& environment_folder);

// Pins today's date in a new environment.lock, if the environment needs a date and has no such
// file. If the file cannot be written, it says so through `waiter`.
void PinDate(const std::filesystem::path& environment_folder, const Waiter& waiter);

// `output` must be an empty folder. `architecture` takes the place of the file's own.
absl::Status WriteBuiltFolder(const std::filesystem::path& environment_folder,
                              std::optional<Architecture> architecture,
                              const std::filesystem::path& output, const Waiter& waiter);

}  // namespace coppice::images
