#include "machine/devices/virtio.h"

#include <cstring>

namespace coppice {
namespace {

enum Register : uint64_t {
  kMagic = 0x00,
  kVersion = 0x04,
  kDeviceId = 0x08,
  kVendorId = 0x0c,
  kDeviceFeatures = 0x10,
  kDeviceFeaturesHalf = 0x14,
  kDriverFeatures = 0x20,
  kDriverFeaturesHalf = 0x24,
  kQueueSelect = 0x30,
  kQueueSizeMax = 0x34,
  kQueueSize = 0x38,
  kQueueReady = 0x44,
  kQueueNotify = 0x50,
  kInterruptStatus = 0x60,
  kInterruptAcknowledge = 0x64,
  kStatus = 0x70,
  kQueueDescriptors = 0x80,
  kQueueAvailable = 0x90,
  kQueueUsed = 0xa0,
  kConfiguration = 0x100,
};

constexpr uint64_t kFeatureVersion1 = uint64_t{1} << 32;

void SetHalf(uint64_t& whole, uint64_t half, uint32_t value) {
  if (half > 1) return;
  whole = (whole & ~(uint64_t{UINT32_MAX} << 32 * half)) | uint64_t{value} << 32 * half;
}

}  // namespace

std::optional<uint64_t> VirtioDevice::Load(uint64_t offset, unsigned bytes) const {
  if (offset < kConfiguration) {
    if (bytes != 4 || offset % 4 != 0) return {};
    return LoadRegister(offset);
  }
  const std::string configuration = Configuration();
  uint64_t value = 0;
  if (const uint64_t start = offset - kConfiguration; start < configuration.size()) {
    configuration.copy(reinterpret_cast<char*>(&value), bytes, start);
  }
  return value;
}

std::optional<uint64_t> VirtioDevice::Store(uint64_t offset, unsigned bytes, uint32_t value,
                                            const Stalls& stalls) {
  if (offset >= kConfiguration) return 0;
  if (bytes != 4 || offset % 4 != 0) return {};
  switch (offset) {
    case kDeviceFeaturesHalf: state_.device_features_half = value; break;
    case kDriverFeaturesHalf: state_.driver_features_half = value; break;
    case kDriverFeatures:
      SetHalf(state_.driver_features, state_.driver_features_half, value);
      break;
    case kQueueSelect: state_.selected_queue = value; break;
    case kQueueNotify: return value < identity_.queue_count ? NotifyAndCharge(value, stalls) : 0;
    case kInterruptAcknowledge: state_.interrupts &= ~value; break;
    case kStatus: StoreStatus(value); break;
    default: StoreQueueRegister(offset, value);
  }
  return 0;
}

uint64_t VirtioDevice::NotifyAndCharge(unsigned queue, const Stalls& stalls) {
  work_ = {};
  const uint64_t transfer_cycles = Notify(queue);
  return transfer_cycles + work_.descriptors * stalls.descriptor_cycles +
         work_.reported_pages * stalls.reported_page_cycles;
}

uint64_t VirtioDevice::features() const { return identity_.features | kFeatureVersion1; }

QueueState* VirtioDevice::selected_queue() const {
  const uint32_t index = state_.selected_queue;
  return index < identity_.queue_count ? &state_.queues[index] : nullptr;
}

uint32_t VirtioDevice::LoadRegister(uint64_t offset) const {
  switch (offset) {
    case kMagic: return 0x74726976;  // "virt"
    case kVersion: return 2;
    case kDeviceId: return identity_.id;
    case kVendorId: return 0x43505043;  // "CPPC"
    case kDeviceFeatures:
      return state_.device_features_half < 2 ? features() >> 32 * state_.device_features_half : 0;
    case kQueueSizeMax: return selected_queue() ? identity_.queue_size : 0;
    case kQueueReady: return selected_queue() ? selected_queue()->ready : 0;
    case kInterruptStatus: return state_.interrupts;
    case kStatus: return state_.status;
    default: return 0;
  }
}

void VirtioDevice::StoreStatus(uint32_t value) {
  if (value == 0) {
    state_ = {};
    return;
  }
  if (state_.driver_features & ~features()) value &= ~VirtioState::kFeaturesOk;
  state_.status = (value & 0xff) | (state_.status & VirtioState::kNeedsReset);
}

void VirtioDevice::StoreQueueRegister(uint64_t offset, uint32_t value) {
  QueueState* queue = selected_queue();
  if (queue == nullptr) return;
  switch (offset) {
    case kQueueSize: queue->size = value; break;
    case kQueueReady: queue->ready = value & 1; break;
    case kQueueDescriptors:
    case kQueueDescriptors + 4: SetHalf(queue->descriptors, offset / 4 % 2, value); break;
    case kQueueAvailable:
    case kQueueAvailable + 4: SetHalf(queue->available, offset / 4 % 2, value); break;
    case kQueueUsed:
    case kQueueUsed + 4: SetHalf(queue->used, offset / 4 % 2, value); break;
    default: break;
  }
}

}  // namespace coppice
