#pragma once

// Limits on a state that comes from a client. Opening one holds each file that is not whole pages
// in memory, and a sparse file costs its sender nothing. So their sizes are checked first.

#include "host/api/api.h"

namespace coppice::api {

// Whoever holds more than this takes a turn of `large_imports`.
inline constexpr uint64_t kSmallImportBytes = 4_MiB;

// BUDGET_EXCEEDED if a host may not hold so much for one state.
absl::Status CheckMayHold(const ClusterParts& host, uint64_t bytes);
// The same for opening these stored objects. It waits for the store, and returns the bytes.
absl::StatusOr<uint64_t> CheckMayOpen(const ClusterParts& host, std::span<const std::string> roots);

}  // namespace coppice::api
