#pragma once

// The limits that a container, a service or a batch job puts on this process. Both versions of
// control groups are read. `root` stands for "/".

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace coppice {

// The folders of this process's group for a controller, and of all those above it. Some may be
// absent: a container may see its own group at the top of the mount, whatever its name.
std::vector<std::filesystem::path> ControlGroups(std::string_view controller,
                                                 const std::filesystem::path& root = "/");

// The tightest limit among those groups.
std::optional<uint64_t> MemoryLimitBytes(const std::filesystem::path& root = "/");

}  // namespace coppice
