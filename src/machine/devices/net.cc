#include "machine/devices/net.h"

namespace coppice {
namespace {

enum : unsigned { kReceiveQueue, kTransmitQueue };

constexpr uint64_t kFeatureMac = 1 << 5;
constexpr uint64_t kFeatureMergedBuffers = 1 << 15;

constexpr uint64_t FeaturesOf(uint32_t machine_version) {
  return machine_version >= 5 ? kFeatureMac | kFeatureMergedBuffers : kFeatureMac;
}

// Before every frame. No offloads are offered, so it says only how many buffers the frame takes.
struct Header {
  uint16_t offloads[5] = {};
  uint16_t buffer_count = 1;
};

constexpr uint64_t kMaxRequestBytes = sizeof(Header) + kMaxFrameBytes;

}  // namespace

NetDevice::NetDevice(VirtioState& state, GuestRam& ram, const uint64_t& now_cycles,
                     uint64_t cycles_per_ns, const MacAddress& mac, Outbox& outbox,
                     uint32_t machine_version)
    : VirtioDevice(
          {.id = 1, .features = FeaturesOf(machine_version), .queue_count = 2, .queue_size = 256},
          state, ram),
      now_cycles_(now_cycles),
      cycles_per_ns_(cycles_per_ns),
      mac_(mac),
      outbox_(outbox),
      offered_features_(FeaturesOf(machine_version)) {}

Delivery NetDevice::Deliver(std::string_view frame) {
  const bool merges = state_.driver_features & offered_features_ & kFeatureMergedBuffers;
  work_ = {};
  Virtqueue queue = Queue(kReceiveQueue);
  absl::InlinedVector<Request, 1> buffers;
  for (uint64_t room = 0; room < sizeof(Header) + frame.size();) {
    // A driver that has used every descriptor of its table can add no buffer.
    if (!buffers.empty() && (!merges || work_.descriptors >= state_.queues[kReceiveQueue].size)) {
      return Delivery::kTooLong;
    }
    std::optional<Request> next = queue.Peek(buffers.size(), kMaxRequestBytes);
    if (!next) return Delivery::kNoBuffer;
    if (next->out.remaining() < sizeof(Header)) return Delivery::kTooLong;
    room += next->out.remaining();
    buffers.push_back(*std::move(next));
  }

  buffers.front().out.WriteValue(Header{.buffer_count = static_cast<uint16_t>(buffers.size())});
  for (Request& buffer : buffers) {
    frame.remove_prefix(buffer.out.Write(AsBytes(frame)));
    queue.Complete(buffer);
  }
  return Delivery::kDelivered;
}

uint64_t NetDevice::Notify(unsigned queue) {
  if (queue != kTransmitQueue) return 0;
  return Queue(queue).ServeAll(kMaxRequestBytes, [this](Request& request) {
    if (request.in.Skip(sizeof(Header)) != sizeof(Header)) return;
    outbox_.frames.push_back({.sent = GuestTimeFromNs(now_cycles_ / cycles_per_ns_)});
    request.in.ReadRestInto(outbox_.frames.back().bytes);
  });
}

}  // namespace coppice
