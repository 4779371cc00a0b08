#include "machine/testing/runtime/virtio.h"

#include <linux/virtio_config.h>

namespace bare {
namespace {

void Fence() { __sync_synchronize(); }

}  // namespace

void Device::Start(uint64_t features, std::initializer_list<Queue*> queues) const {
  const Device& registers = *this;
  const auto write_wide = [&](uint32_t offset, const void* address) {
    registers[offset] = AddressOf(address);
    registers[offset + 4] = AddressOf(address) >> 32;
  };

  constexpr uint32_t kFound = VIRTIO_CONFIG_S_ACKNOWLEDGE | VIRTIO_CONFIG_S_DRIVER;
  registers[VIRTIO_MMIO_STATUS] = 0;
  registers[VIRTIO_MMIO_STATUS] = kFound;
  features |= uint64_t{1} << VIRTIO_F_VERSION_1;
  for (uint32_t half : {0, 1}) {
    registers[VIRTIO_MMIO_DRIVER_FEATURES_SEL] = half;
    registers[VIRTIO_MMIO_DRIVER_FEATURES] = features >> (32 * half);
  }
  registers[VIRTIO_MMIO_STATUS] = kFound | VIRTIO_CONFIG_S_FEATURES_OK;
  REQUIRE(registers[VIRTIO_MMIO_STATUS] & VIRTIO_CONFIG_S_FEATURES_OK);

  uint32_t number = 0;
  for (Queue* queue : queues) {
    *queue = {.number = number++, .doorbell = &registers[VIRTIO_MMIO_QUEUE_NOTIFY]};
    Fence();
    registers[VIRTIO_MMIO_QUEUE_SEL] = queue->number;
    registers[VIRTIO_MMIO_QUEUE_NUM] = Queue::kSize;
    write_wide(VIRTIO_MMIO_QUEUE_DESC_LOW, queue->descriptors);
    write_wide(VIRTIO_MMIO_QUEUE_AVAIL_LOW, &queue->available);
    write_wide(VIRTIO_MMIO_QUEUE_USED_LOW, &queue->used);
    registers[VIRTIO_MMIO_QUEUE_READY] = 1;
  }
  registers[VIRTIO_MMIO_STATUS] = kFound | VIRTIO_CONFIG_S_FEATURES_OK | VIRTIO_CONFIG_S_DRIVER_OK;

  EnableInterrupt(interrupt_source());
}

void Device::AcknowledgeInterrupt() const {
  (*this)[VIRTIO_MMIO_INTERRUPT_ACK] = uint32_t{(*this)[VIRTIO_MMIO_INTERRUPT_STATUS]};
}

void Queue::Offer(std::initializer_list<Buffer> chain, uint16_t head) {
  uint16_t at = head;
  for (const Buffer& buffer : chain) {
    const bool last = &buffer + 1 == chain.end();
    const uint16_t flags = (last ? 0 : kNext) | (buffer.device_writes ? kDeviceWrites : 0);
    descriptors[at] = {buffer.address, buffer.bytes, flags, static_cast<uint16_t>(at + 1)};
    ++at;
  }
  Publish(head);
}

void Queue::Publish(uint16_t head) {
  available.heads[available.index++ % kSize] = head;
  Fence();
  *doorbell = number;
  Fence();
}

std::optional<Queue::Used> Queue::TakeUsed() {
  Fence();
  if (taken == used.index) return std::nullopt;
  return used.entries[taken++ % kSize];
}

uint32_t Queue::Transact(std::initializer_list<Buffer> chain) {
  Offer(chain);
  for (;;) {
    if (const auto entry = TakeUsed()) return entry->bytes;
    WaitForDevices();
  }
}

}  // namespace bare
