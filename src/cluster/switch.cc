#include "cluster/switch.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <tuple>
#include <utility>

namespace coppice {
namespace {

constexpr size_t kEthernetHeaderBytes = 14;

std::optional<int> AddressedMember(const std::string& frame, std::span<Port* const> ports) {
  int member_count = static_cast<int>(ports.size());
  if (ports.back()->is_gateway) {
    --member_count;
    if (std::memcmp(frame.data(), kGatewayMac.data(), sizeof(MacAddress)) == 0) return member_count;
  }
  const int member = static_cast<uint8_t>(frame[sizeof(MacAddress) - 1]) - 1;
  if (member < 0 || member >= member_count) return std::nullopt;
  if (std::memcmp(frame.data(), MemberMac(member).data(), sizeof(MacAddress)) != 0) {
    return std::nullopt;
  }
  return member;
}

bool Loses(const LinkFault& fault, const std::array<uint64_t, 4>& straw) {
  if (fault.partitioned) return true;
  return fault.loss_ppm != 0 &&
         XXH3_64bits(&straw, sizeof(straw)) % LinkFault::kAllLost < fault.loss_ppm;
}

}  // namespace

MacAddress MemberMac(int member) { return {0x02, 0, 0, 0, 0, static_cast<uint8_t>(member + 1)}; }

size_t BytesOf(std::span<const Frame> frames) {
  size_t bytes = 0;
  for (const Frame& frame : frames) bytes += frame.bytes->size();
  return bytes;
}

void SwitchFrames(std::span<Frame> frames, std::span<Port* const> ports, uint64_t seed) {
  std::ranges::stable_sort(frames, {}, [](const Frame& f) { return std::tuple(f.sent, f.source); });
  const int member_count = static_cast<int>(ports.size());
  std::array<size_t, kMaxMembers> queued_bytes;
  for (int i = 0; i < member_count; ++i) queued_bytes[i] = BytesOf(ports[i]->in_flight);

  const auto send = [&](const Frame& frame, int to) {
    Port& port = *ports[to];
    const LinkFault& fault = port.fault_from[frame.source];
    const uint64_t number = ++ports[frame.source]->sent_to[to];
    const size_t share = fault.delay == GuestDuration::zero() ? 1 : 2;
    if (port.in_flight.size() >= kMaxQueuedFrames / share ||
        queued_bytes[to] + frame.bytes->size() > kMaxQueuedBytes / share ||
        Loses(fault,
              {seed, static_cast<uint64_t>(frame.source), static_cast<uint64_t>(to), number})) {
      ++port.dropped_from[frame.source];
      return;
    }
    queued_bytes[to] += frame.bytes->size();
    const GuestDuration delay = port.other_zones & SetOfMember(frame.source)
                                    ? std::min(fault.delay + port.zone_delay, LinkFault::kMaxDelay)
                                    : fault.delay;
    const auto later =
        std::ranges::upper_bound(port.in_flight, frame.sent + delay, {}, &Frame::released);
    port.in_flight.insert(later, frame)->delay = delay;
  };

  for (const Frame& frame : frames) {
    const bool runt = frame.bytes->size() < kEthernetHeaderBytes;
    const std::optional<int> to = runt ? std::nullopt : AddressedMember(*frame.bytes, ports);
    if (runt || to == frame.source) {
      ++ports[frame.source]->unsent;
    } else if (to) {
      send(frame, *to);
    } else {
      for (int other = 0; other < member_count; ++other) {
        if (other != frame.source) send(frame, other);
      }
    }
  }
}

absl::Status SetLinks(const Input::SetLinks& request, std::span<Port* const> ports) {
  if (std::cmp_not_equal(request.targets_size(), ports.size()) ||
      request.loss_ppm() > LinkFault::kAllLost ||
      std::cmp_greater(request.delay_ns(), LinkFault::kMaxDelay.count())) {
    return absl::InvalidArgumentError("that is no fault that this cluster's links can have");
  }
  for (int from = 0; from < request.targets_size(); ++from) {
    for (int to = 0; to < request.targets_size(); ++to) {
      if (from == to || (request.targets(from) >> to & 1) == 0) continue;
      LinkFault& fault = ports[to]->fault_from[from];
      if (request.partition()) fault.partitioned = true;
      if (request.has_delay_ns()) fault.delay = GuestDuration(request.delay_ns());
      if (request.has_loss_ppm()) fault.loss_ppm = request.loss_ppm();
      if (request.heal()) fault = {};
    }
  }
  return absl::OkStatus();
}

}  // namespace coppice
