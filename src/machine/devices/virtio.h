#pragma once

#include <optional>
#include <string>

#include "machine/devices/stalls.h"
#include "machine/devices/virtqueue.h"

namespace coppice {

// The virtio-mmio transport, version 2, that every virtio device shares. A device keeps no state of
// its own, only references into the MachineState. It serves requests at the moment that it is
// notified, so none is ever half done in a clone.
class VirtioDevice {
 public:
  struct Identity {
    uint32_t id;
    uint64_t features;
    uint32_t queue_count;
    uint32_t queue_size;
  };

  virtual ~VirtioDevice() = default;

  std::optional<uint64_t> Load(uint64_t offset, unsigned bytes) const;
  // Returns the CPU's cycles of work that the store caused.
  std::optional<uint64_t> Store(uint64_t offset, unsigned bytes, uint32_t value,
                                const Stalls& stalls);

 protected:
  VirtioDevice(const Identity& identity, VirtioState& state, GuestRam& ram)
      : state_(state), ram_(ram), identity_(identity) {}

  // The device's configuration space. It reads as zero past this, and ignores writes.
  virtual std::string Configuration() const { return {}; }
  // Serves a queue, and returns the CPU's cycles that it took.
  virtual uint64_t Notify(unsigned queue) = 0;

  Virtqueue Queue(unsigned index) { return {state_, index, ram_, work_.descriptors}; }

  template <typename T>
  static std::string BytesOf(const T& value) {
    static_assert(std::has_unique_object_representations_v<T>);
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }

  VirtioState& state_;
  GuestRam& ram_;
  // What the notification that is being served has caused so far, as Stalls counts it.
  struct Work {
    uint64_t descriptors = 0;
    uint64_t reported_pages = 0;
  } work_;

 private:
  uint64_t NotifyAndCharge(unsigned queue, const Stalls& stalls);
  uint64_t features() const;
  QueueState* selected_queue() const;
  uint32_t LoadRegister(uint64_t offset) const;
  void StoreStatus(uint32_t value);
  void StoreQueueRegister(uint64_t offset, uint32_t value);

  const Identity identity_;
};

}  // namespace coppice
