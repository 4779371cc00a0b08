#include "machine/devices/faulty_block.h"

#include <utility>

namespace coppice {

FaultyBlockDevice::FaultyBlockDevice(DataDisk& disk, GuestRam& ram, PageTree& pages,
                                     uint64_t start_bytes, const RandomStream& random, Clock clock)
    : BlockDevice(disk.virtio, ram, pages, disk.capacity_bytes, start_bytes, disk.name()),
      own_(disk),
      random_(random),
      clock_(clock) {}

uint64_t FaultyBlockDevice::Notify(unsigned queue) {
  if (own_.due_cycles != kNever) return 0;
  if (own_.fault.delay_ns == 0) return BlockDevice::Notify(queue);
  BeginBatch();
  return 0;
}

void FaultyBlockDevice::BeginBatch() {
  own_.due_requests = Queue(0).CountWaiting();
  if (own_.due_requests == 0) return;
  own_.due_cycles = clock_.now_cycles + own_.fault.delay_ns * clock_.cycles_per_ns;
}

uint64_t FaultyBlockDevice::ServeIfDue(const Stalls& stalls) {
  if (own_.due_cycles > clock_.now_cycles) return 0;
  own_.due_cycles = kNever;
  work_ = {};
  const uint64_t batch = std::exchange(own_.due_requests, 0);
  const bool is_slow = own_.fault.delay_ns != 0;
  const uint64_t cycles = ServeUpTo(is_slow ? batch : Virtqueue::kMaxSize);
  if (is_slow) BeginBatch();
  return cycles + work_.descriptors * stalls.descriptor_cycles;
}

// As on a lossy link, the lots depend on the machine's seed, and not on what its guest has drawn.
bool FaultyBlockDevice::Fails(bool is_write) {
  const uint32_t ppm = is_write ? own_.fault.failed_writes_ppm : own_.fault.failed_reads_ppm;
  if (ppm == 0) return false;
  RandomStream lots = {.seed = random_.seed + start_bytes(), .position = own_.lots_drawn++};
  return lots.Next() % DiskFault::kAllFail < ppm;
}

// It goes by the pages' bytes. Whether a page of zeros is a hole differs between siblings.
bool FaultyBlockDevice::WriteIfRoom(Change change, uint64_t offset, uint64_t bytes,
                                    absl::FunctionRef<void()> write) {
  const std::optional<uint64_t> room = own_.room_pages();
  if (!room || bytes == 0) return BlockDevice::WriteIfRoom(change, offset, bytes, write);
  const uint64_t touched = PagesFor(offset + bytes) - offset / kPageBytes;
  const uint64_t held = pages().CountData(PageAt(offset), touched);
  if (change == Change::kData && touched - held > *room) return false;
  write();
  own_.set_room_pages(*room + held - pages().CountData(PageAt(offset), touched));
  return true;
}

}  // namespace coppice
