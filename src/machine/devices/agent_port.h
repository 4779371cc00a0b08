#pragma once

#include "machine/devices/outbox.h"
#include "machine/devices/virtio.h"

namespace coppice {

// The byte stream to and from the agent: a virtio console with one named port. It needs nothing of
// the guest's network, and Linux gives it to the agent without a terminal in between.
class AgentPort final : public VirtioDevice {
 public:
  AgentPort(VirtioState& state, GuestRam& ram, Outbox& outbox);

  // Returns how many bytes the guest took. It takes none while no program has the port open, since
  // Linux would throw them away.
  size_t Deliver(std::string_view bytes);

  // If no program has the port open, or Linux holds delivered bytes that none has read: how many
  // buffers the guest has offered, which changes when one is read. The guest cannot tell.
  static std::optional<uint16_t> StalledAt(const VirtioState& device, const PageTree& memory,
                                           uint64_t ram_base);

 private:
  std::string Configuration() const override;
  uint64_t Notify(unsigned queue) override;

  void ReceiveControl(Request& request);
  void SendOwedControl();

  Outbox& outbox_;
};

}  // namespace coppice
