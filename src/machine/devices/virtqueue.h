#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "machine/devices/virtio_state.h"
#include "machine/memory/guest_ram.h"

namespace coppice {

// A list of ranges of guest RAM, consumed from the front as one run of bytes.
class Buffers {
 public:
  explicit Buffers(GuestRam& ram) : ram_(&ram) {}

  uint64_t remaining() const { return remaining_; }
  uint64_t consumed() const { return consumed_; }

  // These consume as much as they can, and return how much that was.
  uint64_t Read(std::span<std::byte> out);
  uint64_t Write(std::span<const std::byte> in);
  uint64_t Skip(uint64_t bytes);
  void ReadRestInto(std::string& out);

  template <typename T>
  std::optional<T> Read() {
    T value;
    if (Read(std::as_writable_bytes(std::span(&value, 1))) != sizeof value) return {};
    return value;
  }
  template <typename T>
  void WriteValue(const T& value) {
    Write(std::as_bytes(std::span(&value, 1)));
  }

  // If the next bytes are one whole page of RAM, consumes them and returns it.
  std::optional<PageIndex> TakeWholePage();
  // How many whole pages come next, one after another in RAM.
  uint64_t WholePagesAhead() const;

 private:
  friend class Virtqueue;

  struct Range {
    uint64_t address;
    uint64_t bytes;
  };

  template <typename Visit>
  uint64_t Consume(uint64_t bytes, Visit visit);

  GuestRam* ram_;
  absl::InlinedVector<Range, 4> ranges_;  // None is empty, and all are RAM.
  size_t front_ = 0;
  uint64_t remaining_ = 0;
  uint64_t consumed_ = 0;
};

// One chain of descriptors.
struct Request {
  uint16_t head;
  Buffers in;   // What the device may read.
  Buffers out;  // What it may write.
};

// A view of one split ring. It trusts nothing in it: a ring or descriptor that breaks the rules
// marks the device as needing a reset, and the device then does nothing until it gets one.
class Virtqueue {
 public:
  static constexpr uint32_t kMaxSize = 256;

  // It adds to `descriptors_read`.
  Virtqueue(VirtioState& device, unsigned index, GuestRam& ram, uint64_t& descriptors_read)
      : device_(device),
        queue_(device.queues[index]),
        ram_(ram),
        descriptors_read_(descriptors_read) {}

  // The oldest request that is not complete. One of over `max_bytes` breaks the rules.
  std::optional<Request> Front(uint64_t max_bytes) { return Peek(0, max_bytes); }
  // Likewise, but the one that has `position` others before it.
  std::optional<Request> Peek(uint32_t position, uint64_t max_bytes);
  // How many requests the driver says are not complete.
  uint32_t CountWaiting();
  // Requires that `request` is the oldest.
  void Complete(const Request& request);

  // Completes each request that is waiting after passing it to `serve`, and returns the CPU's
  // cycles that this costs. Charging for the work keeps a guest's hold on a host thread in
  // proportion to its own clock.
  template <typename Serve>
  uint64_t ServeAll(uint64_t max_bytes, Serve serve, uint64_t max_requests = kMaxSize) {
    uint64_t cost_cycles = 0;
    uint64_t bytes_left = std::max(max_bytes, kMaxNotificationBytes);
    // Bounded, since a request may overwrite the ring and so submit more.
    for (uint32_t served = 0; served < std::min<uint64_t>(max_requests, kMaxSize); ++served) {
      std::optional<Request> request = Front(std::min(max_bytes, bytes_left));
      if (!request) break;
      const uint64_t bytes = request->in.remaining() + request->out.remaining();
      bytes_left -= bytes;
      cost_cycles += kRequestCycles + bytes / kBytesPerCycle;
      serve(*request);
      Complete(*request);
    }
    return cost_cycles;
  }

 private:
  static constexpr uint64_t kRequestCycles = 200;
  static constexpr uint64_t kBytesPerCycle = 16;
  // One instruction serves them all, so this bounds how far it can overrun a page allowance or an
  // outbox. A driver that keeps to the sizes that a device offers cannot reach it.
  static constexpr uint64_t kMaxNotificationBytes = 17 << 20;

  bool RingIsSound() const;
  std::optional<Request> FollowChain(uint16_t head, uint64_t max_bytes);
  std::nullopt_t Break();

  template <typename T>
  T Load(uint64_t address) const;
  template <typename T>
  void Store(uint64_t address, T value);

  VirtioState& device_;
  QueueState& queue_;
  GuestRam& ram_;
  uint64_t& descriptors_read_;
};

}  // namespace coppice
