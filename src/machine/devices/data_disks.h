#pragma once

#include <algorithm>
#include <optional>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "machine/devices/power.h"
#include "machine/devices/virtio_state.h"

namespace coppice {

// What has been done to a data disk, out of its guest's sight. It outlasts a reboot.
struct DiskFault {
  static constexpr uint32_t kAllFail = 1'000'000;
  static constexpr GuestDuration kMaxDelay = std::chrono::hours(1);

  bool IsPossible() const;

  uint32_t failed_reads_ppm = 0;
  uint32_t failed_writes_ppm = 0;
  uint64_t delay_ns = 0;
};

// The state of one of a machine's further disks, but for its pages. Those follow the boot files in
// MachineState::disk, one disk after another.
struct DataDisk {
  // It is the disk's serial number, for which virtio has this much room.
  static constexpr size_t kMaxNameBytes = 20;
  static bool IsName(std::string_view name);

  std::string_view name() const;
  // How many more pages it will store, if it has been made to fill. A page of zeros takes no room.
  std::optional<uint64_t> room_pages() const;
  void set_room_pages(std::optional<uint64_t> pages);

  std::array<char, kMaxNameBytes> padded_name = {};
  uint32_t room_pages_plus_one = 0;  // Zero if there is no limit. It outlasts a reboot.
  uint64_t capacity_bytes = 0;
  DiskFault fault;
  uint64_t lots_drawn = 0;  // For requests that might have failed.

  // A reset clears these.
  VirtioState virtio;
  uint64_t due_cycles = kNever;  // When a slow disk will serve requests,
  uint64_t due_requests = 0;     // and how many.
};
static_assert(std::has_unique_object_representations_v<DataDisk>, "It is saved as bytes");

// All of a machine's data disks, from machine version 7. Most machines have none.
struct DataDisks {
  static constexpr size_t kMax = 8;

  DataDisk* Find(std::string_view name);
  const DataDisk* Find(std::string_view name) const {
    return const_cast<DataDisks*>(this)->Find(name);
  }
  uint64_t capacity_bytes() const;
  uint32_t InterruptLines() const {  // A bit for each.
    uint32_t lines = 0;
    for (size_t i = 0; i < all.size(); ++i) lines |= (all[i].virtio.interrupts != 0) << i;
    return lines;
  }
  uint64_t NextDueCycles() const {
    uint64_t first_cycles = kNever;
    for (const DataDisk& disk : all) first_cycles = std::min(first_cycles, disk.due_cycles);
    return first_cycles;
  }
  void Reset();

  std::string_view bytes() const;
  bool Load(std::string_view bytes);  // False if they are damaged.

  std::vector<DataDisk> all;
};

}  // namespace coppice
