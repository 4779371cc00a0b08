#pragma once

#include <span>

#include "base/status.h"
#include "cluster/messages.pb.h"
#include "cluster/port.h"
#include "machine/boot.h"

// The cluster's one Ethernet switch. Each port has a fixed address; a frame for any other, which
// includes broadcast and multicast, goes to every port but its sender's. A frame arrives one window
// after it was sent, plus its link's delay, and waits there until the guest has a buffer for it.
//
// Frames are dropped by these rules alone:
// - A frame shorter than its header, or addressed to its sender, is unsent.
// - So is one that would take what a member sends in one window past the limits below.
// - A frame that would take what is in flight to a member past those limits is dropped.
//   On a link with a delay the limits are half that, so that it cannot choke the other links.
// - So is one that is put on a partitioned link, or that draws a lossy link's short straw.
// - So is one that arrives at a machine that is off, or is too long for its driver.
namespace coppice {

inline constexpr size_t kMaxQueuedFrames = 2048;
inline constexpr size_t kMaxQueuedBytes = 4_MiB;

// The gateway keeps it when a member is added before it.
inline constexpr MacAddress kGatewayMac = {0x02, 0, 0, 0, 1, 0};
MacAddress MemberMac(int member);

size_t BytesOf(std::span<const Frame> frames);

// Puts one window's frames in flight, in order of time and then of sender. Which of them a
// lossy link drops depends only on `seed`, the link, and how many frames that has carried.
void SwitchFrames(std::span<Frame> frames, std::span<Port* const> ports, uint64_t seed = 0);

// Frames that are already in flight arrive as they would have. A refusal changes nothing.
absl::Status SetLinks(const Input::SetLinks& request, std::span<Port* const> ports);

}  // namespace coppice
