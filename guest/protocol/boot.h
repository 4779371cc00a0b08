#pragma once

#include <cstdint>

// What the host, init and the agent agree on about a boot.
namespace coppice::protocol {

// Each mode trusts the disk less than the one before.
enum class BootMode : uint32_t {
  kNormal,    // Runs the disk's /sbin/init.
  kRescue,    // Mounts the disk as the root, and runs nothing that is on it.
  kDiskless,  // Does not read the disk. The root is in memory.
};

// Init leaves these in memory, on a read-only mount.
inline constexpr char kOwnFolder[] = "/run/coppice";
inline constexpr char kAgentProgram[] = "/run/coppice/coppice-agent";
// The agent under another name, which clusters that were saved with an earlier agent lack.
inline constexpr char kFileTool[] = "/run/coppice/coppice-files";
// The agent under yet another name, which systemd runs before it starts any unit.
inline constexpr char kClockGenerator[] = "/run/systemd/system-generators/coppice-clock";
inline constexpr char kRescueShell[] = "/run/coppice/sh";  // A static BusyBox.
// On amd64, it runs in place of a program for another architecture.
inline constexpr char kForeignProgram[] = "/run/coppice/coppice-foreign";

// Set for the agent, and for its commands, unless the boot is normal. Its value says why.
inline constexpr char kRescueVariable[] = "COPPICE_RESCUE";

}  // namespace coppice::protocol
