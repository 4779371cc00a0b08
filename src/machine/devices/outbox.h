#pragma once

#include <string>
#include <vector>

#include "base/units.h"

namespace coppice {

inline constexpr size_t kMaxFrameBytes = 65535 + 18;

// What a machine has sent to the world since this was last emptied.
struct Outbox {
  struct Frame {
    GuestTime sent;
    std::string bytes;  // Ethernet, with no checksum trailer. Any length up to kMaxFrameBytes.
  };

  std::vector<Frame> frames;
  std::string agent;
  std::string console;
};

}  // namespace coppice
