#include "machine/devices/agent_port.h"

#include "base/units.h"

namespace coppice {
namespace {

// Port 0 is by convention a terminal, so it is left out.
constexpr uint32_t kPort = 1;
constexpr std::string_view kPortName = "coppice.agent";
enum : unsigned { kControlToGuest = 2, kControlFromGuest, kToGuest, kFromGuest };

constexpr uint64_t kFeatureMultiport = 1 << 1;
constexpr VirtioDevice::Identity kIdentity = {
    .id = 3, .features = kFeatureMultiport, .queue_count = 6, .queue_size = 32};
constexpr uint64_t kMaxRequestBytes = 256_KiB;

struct ConfigurationSpace {
  uint32_t terminal_size = 0;
  uint32_t port_count = kPort + 1;
};

struct Control {
  enum Event : uint16_t { kDeviceReady = 0, kAdd = 1, kPortReady = 3, kOpen = 6, kName = 7 };
  uint32_t port;
  Event event;
  uint16_t value;
};

// Bits of device_flags: a message that the guest is owed, or that it has the port open.
constexpr uint32_t Owed(Control::Event event) { return 1 << event; }
constexpr uint32_t kOpenInGuest = 1 << 16;

}  // namespace

AgentPort::AgentPort(VirtioState& state, GuestRam& ram, Outbox& outbox)
    : VirtioDevice(kIdentity, state, ram), outbox_(outbox) {}

size_t AgentPort::Deliver(std::string_view bytes) {
  if (!(state_.device_flags & kOpenInGuest)) return 0;
  Virtqueue queue = Queue(kToGuest);
  size_t taken = 0;
  for (uint32_t used = 0; used < Virtqueue::kMaxSize && taken < bytes.size(); ++used) {
    std::optional<Request> request = queue.Front(kMaxRequestBytes);
    if (!request) break;
    taken += request->out.Write(AsBytes(bytes.substr(taken)));
    queue.Complete(*request);
  }
  return taken;
}

std::optional<uint16_t> AgentPort::StalledAt(const VirtioState& device, const PageTree& memory,
                                             uint64_t ram_base) {
  const QueueState& queue = device.queues[kToGuest];
  uint16_t offered = 0;
  const uint64_t offset = queue.available + sizeof(uint16_t) - ram_base;  // After the ring's flags.
  if (offset > memory.size_bytes() - sizeof(offered)) return offered;
  memory.Read(offset, std::as_writable_bytes(std::span(&offered, 1)));
  // Linux keeps the ring full, and offers each buffer again once it has been read.
  const bool all_read = static_cast<uint16_t>(offered - queue.next) == queue.size;
  if (all_read && (device.device_flags & kOpenInGuest)) return std::nullopt;
  return offered;
}

std::string AgentPort::Configuration() const { return BytesOf(ConfigurationSpace{}); }

uint64_t AgentPort::Notify(unsigned queue) {
  if (queue == kFromGuest) {
    return Queue(queue).ServeAll(
        kMaxRequestBytes, [this](Request& request) { request.in.ReadRestInto(outbox_.agent); });
  }
  const uint64_t cost_cycles =
      Queue(kControlFromGuest).ServeAll(kMaxRequestBytes, [this](Request& it) {
        ReceiveControl(it);
      });
  SendOwedControl();
  return cost_cycles;
}

void AgentPort::ReceiveControl(Request& request) {
  const std::optional<Control> control = request.in.Read<Control>();
  if (!control) return;
  uint32_t& flags = state_.device_flags;
  if (control->event == Control::kDeviceReady) flags |= Owed(Control::kAdd);
  if (control->port != kPort) return;
  if (control->event == Control::kPortReady) flags |= Owed(Control::kName) | Owed(Control::kOpen);
  if (control->event == Control::kOpen) {
    flags = (flags & ~kOpenInGuest) | (control->value ? kOpenInGuest : 0);
  }
}

void AgentPort::SendOwedControl() {
  Virtqueue queue = Queue(kControlToGuest);
  for (const Control::Event event : {Control::kAdd, Control::kName, Control::kOpen}) {
    if (!(state_.device_flags & Owed(event))) continue;
    std::optional<Request> request = queue.Front(kMaxRequestBytes);
    if (!request) return;
    request->out.WriteValue(Control{kPort, event, 1});
    if (event == Control::kName) request->out.Write(AsBytes(kPortName));
    queue.Complete(*request);
    state_.device_flags &= ~Owed(event);
  }
}

}  // namespace coppice
