#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/file_descriptor.h"

namespace coppice {

// Reads an engine's standard error to its end, and returns the cluster that it first blamed for a
// crash, or 0. The engine is not given the daemon's own, or it could read a terminal, forge the log
// or fill the disk: `hear` gets its lines, as printable ASCII and only up to a limit.
uint64_t HearComplaints(const FileDescriptor& socket,
                        const std::function<void(std::string_view)>& hear);

}  // namespace coppice
