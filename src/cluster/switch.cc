#include "cluster/switch.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <tuple>

namespace coppice {
namespace {

constexpr size_t kEthernetHeaderBytes = 14;

std::optional<int> AddressedMember(const std::string& frame, int member_count) {
  const int member = static_cast<uint8_t>(frame[sizeof(MacAddress) - 1]) - 1;
  if (member < 0 || member >= member_count) return std::nullopt;
  if (std::memcmp(frame.data(), MemberMac(member).data(), sizeof(MacAddress)) != 0) {
    return std::nullopt;
  }
  return member;
}

}  // namespace

MacAddress MemberMac(int member) { return {0x02, 0, 0, 0, 0, static_cast<uint8_t>(member + 1)}; }

size_t BytesOf(std::span<const Frame> frames) {
  size_t bytes = 0;
  for (const Frame& frame : frames) bytes += frame.bytes->size();
  return bytes;
}

void SwitchFrames(std::span<Frame> frames, std::span<Port* const> ports) {
  std::ranges::stable_sort(frames, {}, [](const Frame& f) { return std::tuple(f.sent, f.source); });
  const int member_count = static_cast<int>(ports.size());
  std::array<size_t, kMaxMembers> queued_bytes;
  for (int i = 0; i < member_count; ++i) queued_bytes[i] = BytesOf(ports[i]->in_flight);

  const auto send = [&](const Frame& frame, int to) {
    Port& port = *ports[to];
    ++ports[frame.source]->sent_to[to];
    if (port.in_flight.size() >= kMaxQueuedFrames ||
        queued_bytes[to] + frame.bytes->size() > kMaxQueuedBytes) {
      ++port.dropped_from[frame.source];
      return;
    }
    queued_bytes[to] += frame.bytes->size();
    port.in_flight.push_back(frame);
  };

  for (const Frame& frame : frames) {
    const bool runt = frame.bytes->size() < kEthernetHeaderBytes;
    const std::optional<int> to = runt ? std::nullopt : AddressedMember(*frame.bytes, member_count);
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

}  // namespace coppice
