#pragma once

#include <absl/strings/cord.h>

#include "base/status.h"

namespace coppice {

// The payload of a NotFound status that says what is missing, as a name of v1::Error::Missing.
inline constexpr char kMissingPayload[] = "coppice.v1.Error.Missing";

inline absl::Status WithMissing(absl::Status status, const std::string& what) {
  status.SetPayload(kMissingPayload, absl::Cord(what));
  return status;
}

inline absl::Status ClusterNotFound(const std::string& message) {
  return WithMissing(absl::NotFoundError(message), "CLUSTER");
}

inline absl::Status MachineNotFound(const std::string& message) {
  return WithMissing(absl::NotFoundError(message), "MACHINE");
}

inline absl::Status TaskNotFound(const std::string& message) {
  return WithMissing(absl::NotFoundError(message), "TASK");
}

}  // namespace coppice
