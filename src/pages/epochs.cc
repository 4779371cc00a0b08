#include "pages/epochs.h"

#include <thread>

namespace coppice {

void Epochs::Advance(absl::FunctionRef<void(uint64_t)> ending) {
  const Lock lock(advancing_);
  ending(epoch_.load());
  const uint64_t ended = epoch_.fetch_add(1);
  for (const Stripe& stripe : stripes_) {
    while (stripe.readers[ended % 2].load() != 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  }
}

}  // namespace coppice
