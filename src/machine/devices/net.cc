#include "machine/devices/net.h"

namespace coppice {
namespace {

enum : unsigned { kReceiveQueue, kTransmitQueue };

constexpr uint64_t kFeatureMac = 1 << 5;
constexpr VirtioDevice::Identity kIdentity = {
    .id = 1, .features = kFeatureMac, .queue_count = 2, .queue_size = 256};

// Before every frame. No offloads are offered, so it says nothing.
struct Header {
  uint16_t offloads[5] = {};
  uint16_t buffer_count = 1;
};

constexpr uint64_t kMaxRequestBytes = sizeof(Header) + kMaxFrameBytes;

}  // namespace

NetDevice::NetDevice(VirtioState& state, GuestRam& ram, const uint64_t& now_cycles,
                     uint64_t cycles_per_ns, const MacAddress& mac, Outbox& outbox)
    : VirtioDevice(kIdentity, state, ram),
      now_cycles_(now_cycles),
      cycles_per_ns_(cycles_per_ns),
      mac_(mac),
      outbox_(outbox) {}

bool NetDevice::Deliver(std::string_view frame) {
  Virtqueue queue = Queue(kReceiveQueue);
  std::optional<Request> request = queue.Front(kMaxRequestBytes);
  if (!request) return false;
  if (request->out.remaining() >= sizeof(Header) + frame.size()) {
    request->out.WriteValue(Header{});
    request->out.Write(AsBytes(frame));
    queue.Complete(*request);
  }
  return true;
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
