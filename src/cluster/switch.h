#pragma once

#include <span>

#include "cluster/port.h"
#include "machine/boot.h"

// The cluster's one Ethernet switch. Each port has a fixed address; a frame for any other, which
// includes broadcast and multicast, goes to every port but its sender's. A frame arrives one window
// after it was sent, and waits there until the guest has a buffer for it.
//
// Frames are dropped by these rules alone:
// - A frame shorter than its header, or addressed to its sender, is unsent.
// - So is one that would take what a member sends in one window past the limits below.
// - A frame that would take what is in flight to a member past those limits is dropped.
// - So is one that arrives at a machine that is off.
namespace coppice {

inline constexpr size_t kMaxQueuedFrames = 2048;
inline constexpr size_t kMaxQueuedBytes = 4_MiB;

MacAddress MemberMac(int member);

size_t BytesOf(std::span<const Frame> frames);

// Puts one window's frames in flight, in order of time and then of sender.
void SwitchFrames(std::span<Frame> frames, std::span<Port* const> ports);

}  // namespace coppice
