#pragma once

namespace coppice {

[[noreturn]] void InvariantBroken(const char* condition, const char* file, int line);

}  // namespace coppice

// Stops the process, in release builds too. It is for our own mistakes: never for bad input.
#define INVARIANT(condition)          \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::coppice::InvariantBroken(#condition, __FILE__, __LINE__))
