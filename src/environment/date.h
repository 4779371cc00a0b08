#pragma once

// The date on which an environment's clusters are powered on.

#include <filesystem>
#include <optional>

#include "environment/table.h"

namespace coppice {

// The key of the date, in environment.toml and in environment.lock.
inline constexpr char kDateKey[] = "date";

// The file's own `date`, as seconds since 1970.
absl::StatusOr<std::optional<uint64_t>> ReadStatedDate(const Table& top);

// The date in the folder's environment.lock. Earlier releases pinned none, and their environments
// keep the only date that they had, 2030-01-01.
absl::StatusOr<uint64_t> ReadPinnedDate(const std::filesystem::path& folder);

}  // namespace coppice
