#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "cluster/shape.h"

namespace coppice {

// Ethernet bytes on their way to one member. The copies in siblings, and those of a broadcast,
// share the bytes.
struct Frame {
  // It arrives one link latency after this.
  GuestTime released() const { return sent + delay; }

  GuestTime sent;
  int source = 0;
  std::shared_ptr<const std::string> bytes;
  GuestDuration delay = {};  // Its link's, when it was switched.
};

// What has been done to the link from one member to another.
struct LinkFault {
  static constexpr uint32_t kAllLost = 1'000'000;
  static constexpr GuestDuration kMaxDelay = std::chrono::hours(1);

  bool operator==(const LinkFault&) const = default;

  bool partitioned = false;
  uint32_t loss_ppm = 0;
  GuestDuration delay = {};
};

// A member's place on the switch. Each end of a link keeps its own count, as in Mattern's
// algorithm, so that a cut can be checked for frames that it lost or made up.
struct Port {
  using Counts = std::array<uint64_t, kMaxMembers>;

  std::vector<Frame> in_flight;  // To this member, in the order of their arrival.
  std::vector<Frame> sending;    // From this member, until the window ends and they are switched.
  Counts sent_to = {};
  Counts delivered_from = {};
  Counts dropped_from = {};
  uint64_t unsent = 0;  // Frames that it sent but that got onto no link.
  std::array<LinkFault, kMaxMembers> fault_from = {};
  bool is_gateway = false;        // Only the last port can be. Its address is kGatewayMac.
  MemberSet other_zones = 0;      // The members that are in another zone than this one.
  GuestDuration zone_delay = {};  // What their frames take longer to reach it. It is no fault.
};

}  // namespace coppice
