#pragma once

#include <string>

#include "protocol/boot.h"

// Boots that bring the agent up whatever is on the disk.
namespace coppice::init {

struct BootOrders {
  protocol::BootMode mode = protocol::BootMode::kNormal;
  int64_t clock_shift_ns = 0;
  bool has_gateway = false;
};

// What the host has left in the agent's port. It leaves nothing for the defaults.
BootOrders ReadBootOrders();

// Makes an empty root usable: folders, and the rescue shell's programs in /bin.
void FurnishEmptyRoot();

// Becomes a process 1 that keeps the agent running and starts nothing else.
void RunAgentAlone(const std::string& host_name, const std::string& why);

}  // namespace coppice::init
