#pragma once

// Errors are values: absl::Status, whose codes are gRPC's. A message says what was wrong, with the
// numbers, and what to do next.

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/format.h>

#include <utility>

#define RETURN_IF_ERROR(expression)                                      \
  do {                                                                   \
    if (absl::Status error_ = (expression); !error_.ok()) return error_; \
  } while (false)

#define COPPICE_JOIN_(a, b) a##b
#define COPPICE_JOIN(a, b) COPPICE_JOIN_(a, b)
#define COPPICE_ASSIGN_OR_RETURN(result, target, expression) \
  auto result = (expression);                                \
  if (!result.ok()) return std::move(result).status();       \
  target = *std::move(result)
#define ASSIGN_OR_RETURN(target, expression) \
  COPPICE_ASSIGN_OR_RETURN(COPPICE_JOIN(result_, __LINE__), target, expression)

namespace coppice {

// The same error, with `context` in front of its message.
inline absl::Status WithContext(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", context, std::string(status.message()))};
}

}  // namespace coppice
