#pragma once

#include <array>
#include <cstdint>

namespace coppice {

enum VirtioSlot : unsigned { kBlockSlot, kNetSlot, kRngSlot, kBalloonSlot, kAgentSlot, kSlotCount };

// How many addresses the registers of one slot take, and of all.
inline constexpr uint64_t kVirtioSlotBytes = 4096;
inline constexpr uint64_t kVirtioBytes = kVirtioSlotBytes * kSlotCount;

struct QueueState {
  // The guest's physical addresses of the ring's three parts.
  uint64_t descriptors = 0;
  uint64_t available = 0;
  uint64_t used = 0;
  uint32_t size = 0;
  uint16_t ready = 0;
  uint16_t next = 0;  // Requests complete in order, so one index serves both rings.
};

// The virtio-mmio registers of one device.
struct VirtioState {
  static constexpr unsigned kMaxQueues = 6;

  // Bits of status.
  static constexpr uint32_t kDriverOk = 4;
  static constexpr uint32_t kFeaturesOk = 8;
  static constexpr uint32_t kNeedsReset = 64;
  // Bits of interrupts.
  static constexpr uint32_t kBufferUsed = 1;
  static constexpr uint32_t kConfigurationChanged = 2;

  uint64_t driver_features = 0;
  uint32_t device_features_half = 0;
  uint32_t driver_features_half = 0;
  uint32_t selected_queue = 0;
  uint32_t status = 0;
  uint32_t interrupts = 0;
  uint32_t device_flags = 0;  // Whatever else the device remembers until it is reset.
  std::array<QueueState, kMaxQueues> queues = {};
};

// A bit for each VirtioSlot that is asserting its interrupt.
inline uint32_t InterruptLinesOf(const std::array<VirtioState, kSlotCount>& devices) {
  uint32_t lines = 0;
  for (unsigned slot = 0; slot < kSlotCount; ++slot)
    lines |= (devices[slot].interrupts != 0) << slot;
  return lines;
}

}  // namespace coppice
