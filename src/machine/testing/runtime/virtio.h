#pragma once

// The driver's side of virtio over MMIO, with split rings.

#include <linux/virtio_mmio.h>

#include <initializer_list>
#include <optional>

#include "machine/testing/runtime/runtime.h"

namespace bare {

enum class Slot { kBlock, kNet, kRandom, kBalloon, kConsole };

struct Buffer {
  uint64_t address;
  uint32_t bytes;
  bool device_writes;
};
inline Buffer ToDevice(const void* data, uint32_t bytes) { return {AddressOf(data), bytes, false}; }
inline Buffer FromDevice(void* data, uint32_t bytes) { return {AddressOf(data), bytes, true}; }

struct Queue;

// One device's registers.
class Device {
 public:
  explicit Device(Slot slot) : slot_(slot) {}

#ifdef __x86_64__
  uint32_t interrupt_source() const { return 16 + static_cast<uint32_t>(slot_); }
  uint64_t base() const { return 0xfec0'0000 + 0x1000 * interrupt_source(); }
#else
  uint32_t interrupt_source() const { return 1 + static_cast<uint32_t>(slot_); }
  uint64_t base() const { return 0x1000'0000 + 0x1000 * interrupt_source(); }
#endif
  volatile uint32_t& operator[](uint32_t offset) const { return At<uint32_t>(base() + offset); }

  // Resets the device and starts it, with `features` and with `queues` numbered from zero.
  void Start(uint64_t features, std::initializer_list<Queue*> queues) const;
  void AcknowledgeInterrupt() const;

 private:
  Slot slot_;
};

// A ring. Its parts are public so that a test can spoil them.
struct Queue {
  static constexpr uint16_t kSize = 16;
  static constexpr uint16_t kNext = 1, kDeviceWrites = 2, kIndirect = 4;

  struct Descriptor {
    uint64_t address;
    uint32_t bytes;
    uint16_t flags, next;
  };
  struct Used {
    uint32_t head, bytes;
  };

  // Offers a chain, in descriptors from `head` on, and tells the device.
  void Offer(std::initializer_list<Buffer> chain, uint16_t head = 0);
  // The same, for a chain that is already in `descriptors`.
  void Publish(uint16_t head);
  std::optional<Used> TakeUsed();
  // Offers a chain and waits until it is used. Returns how many bytes the device wrote.
  uint32_t Transact(std::initializer_list<Buffer> chain);

  alignas(16) Descriptor descriptors[kSize];
  struct {
    uint16_t flags, index, heads[kSize], event;
  } available;
  struct {
    uint16_t flags, index;
    Used entries[kSize];
    uint16_t event;
  } used;

  uint16_t taken;
  uint32_t number;
  volatile uint32_t* doorbell;
};

}  // namespace bare
