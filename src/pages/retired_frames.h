#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "pages/page.h"

namespace coppice {

// Which frames the pool has taken from under its trees, and in which epoch. With it, whoever keeps
// raw pointers from one Access to the next need not drop them all whenever the epoch has changed.
// It is a table by hash, so it also accuses a few frames that are still good. Thread-safe.
class RetiredFrames {
 public:
  // These are called in the epoch that is about to end, by the one thread that ends it.
  void Note(const void* frame, uint64_t epoch) {
    epochs_[SlotOf(frame)].store(static_cast<uint8_t>(epoch), std::memory_order_relaxed);
  }
  void NoteAll(uint64_t epoch) { all_at_ = epoch; }

  // Whether it can say which frames went from epoch `then` on, to a reader in epoch `now`.
  bool CanTell(uint64_t then, uint64_t now) const { return all_at_ < then && now - then < 32; }
  bool MayBeGone(const void* frame, uint64_t then, uint64_t now) const {
    const uint8_t epoch = epochs_[SlotOf(frame)].load(std::memory_order_relaxed);
    return static_cast<uint8_t>(epoch - then) <= now - then;
  }

 private:
  static constexpr int kSlotBits = 18;

  static size_t SlotOf(const void* frame) {
    return reinterpret_cast<uintptr_t>(frame) / kPageBytes * 0x9e37'79b9'7f4a'7c15 >>
           (64 - kSlotBits);
  }

  std::array<std::atomic<uint8_t>, 1 << kSlotBits> epochs_{};
  std::atomic<uint64_t> all_at_ = 0;
};

}  // namespace coppice
