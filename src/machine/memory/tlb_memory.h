#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/invariant.h"

namespace coppice {

// One block of memory for all the tables of a Tlb. A block of over half a huge page is one, so that
// it takes a single entry of the host's own TLB.
class TlbMemory {
 public:
  static constexpr uint64_t kAlignment = 64;

  TlbMemory() = default;
  explicit TlbMemory(uint64_t bytes);

  uint64_t bytes() const { return block_.get_deleter().bytes; }

  // Fills the next part of the block. `count` must be such that it ends on a multiple of
  // kAlignment.
  template <typename T>
  std::span<T> Make(uint64_t count) {
    static_assert(std::is_trivially_destructible_v<T>);
    INVARIANT(used_bytes_ % kAlignment == 0 && used_bytes_ + count * sizeof(T) <= bytes());
    T* first = reinterpret_cast<T*>(block_.get() + used_bytes_);
    std::uninitialized_default_construct_n(first, count);
    used_bytes_ += count * sizeof(T);
    return {first, count};
  }

 private:
  struct Free {
    uint64_t bytes;
    void operator()(std::byte* block) const;
  };

  std::unique_ptr<std::byte, Free> block_{nullptr, {}};
  uint64_t used_bytes_ = 0;
};

}  // namespace coppice
