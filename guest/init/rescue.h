#pragma once

#include <string>

#include "protocol/boot.h"

// Boots that bring the agent up whatever is on the disk.
namespace coppice::init {

// The mode that the host has left in the agent's port, which for a normal boot is nothing.
protocol::BootMode ReadBootMode();

// Makes an empty root usable: folders, and the rescue shell's programs in /bin.
void FurnishEmptyRoot();

// Becomes a process 1 that keeps the agent running and starts nothing else.
void RunAgentAlone(const std::string& host_name, const std::string& why);

}  // namespace coppice::init
