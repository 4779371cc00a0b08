#pragma once

#include <atomic>
#include <cstddef>

namespace coppice {

// What every thread touches often is split into stripes, so that threads seldom share a cache line.
// Two threads may still have the same stripe.
inline constexpr size_t kStripes = 64;
inline constexpr size_t kCacheLineBytes = 64;

inline size_t ThisThreadsStripe() {
  static std::atomic<size_t> threads{0};
  thread_local size_t stripe = kStripes;
  if (stripe == kStripes) [[unlikely]] {
    stripe = threads.fetch_add(1, std::memory_order_relaxed) % kStripes;
  }
  return stripe;
}

}  // namespace coppice
