#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>

#include "base/mutex.h"
#include "pages/stripe.h"

namespace coppice {

// Tells when no thread can still hold a pointer that was taken out of shared view. Readers never
// wait: they count themselves in under the current epoch. It is sleepable read-copy-update.
class Epochs {
 public:
  class Reader {
   public:
    explicit Reader(Epochs& epochs) {
      auto& readers = epochs.stripes_[ThisThreadsStripe()].readers;
      while (true) {
        epoch_ = epochs.epoch_.load();
        count_ = &readers[epoch_ % 2];
        count_->fetch_add(1);
        if (epochs.epoch_.load() == epoch_) return;
        count_->fetch_sub(1);
      }
    }
    ~Reader() { count_->fetch_sub(1, std::memory_order_release); }
    Reader(const Reader&) = delete;
    Reader& operator=(const Reader&) = delete;

    // Raw pointers from an earlier reader remain good only if that had the same epoch.
    uint64_t epoch() const { return epoch_; }

   private:
    std::atomic<uint32_t>* count_;
    uint64_t epoch_;
  };

  // Starts the next epoch, and waits for the readers of this one. The caller must not be one.
  // `ending` is first told which one that is.
  void Advance(absl::FunctionRef<void(uint64_t)> ending = [](uint64_t) {});

 private:
  struct alignas(kCacheLineBytes) Stripe {
    std::array<std::atomic<uint32_t>, 2> readers{};
  };

  std::array<Stripe, kStripes> stripes_;
  std::atomic<uint64_t> epoch_{1};
  Mutex advancing_;
};

}  // namespace coppice
