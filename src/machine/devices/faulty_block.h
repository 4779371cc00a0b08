#pragma once

#include "machine/devices/block.h"
#include "machine/devices/data_disks.h"
#include "machine/devices/rng.h"

namespace coppice {

// The device of a data disk. Without a fault it is like the first disk's.
//
// A slow one serves requests in batches. Suppose that its delay is 10 ms, and requests come at 0, 4
// and 6 ms. The first is a batch by itself, and is served at 10 ms. The other two are then waiting,
// and are served at 20 ms. So a request takes from one to two delays.
//
// One that has been made to fill is like a thin volume whose pool has run out. Suppose that it has
// room for 2 more pages. A write over 3 empty pages fails, and one over 2 leaves it no room. Pages
// that hold data can still be rewritten, and discarding one gives its room back.
class FaultyBlockDevice final : public BlockDevice {
 public:
  struct Clock {
    const uint64_t& now_cycles;
    uint64_t cycles_per_ns;
  };

  // The disk's pages begin at `start_bytes` of `pages`.
  FaultyBlockDevice(DataDisk& disk, GuestRam& ram, PageTree& pages, uint64_t start_bytes,
                    const RandomStream& random, Clock clock);

  // Returns the CPU's cycles that it took.
  uint64_t ServeIfDue(const Stalls& stalls);

 private:
  uint64_t Notify(unsigned queue) override;
  bool Fails(bool is_write) override;
  bool WriteIfRoom(Change change, uint64_t offset, uint64_t bytes,
                   absl::FunctionRef<void()> write) override;
  void BeginBatch();

  DataDisk& own_;
  const RandomStream& random_;
  const Clock clock_;
};

}  // namespace coppice
