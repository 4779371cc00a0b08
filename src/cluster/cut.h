#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cluster/agent_state.h"
#include "cluster/console_log.h"
#include "cluster/messages.pb.h"
#include "cluster/port.h"
#include "cluster/shape.h"
#include "machine/boot.h"
#include "machine/state.h"
#include "pages/state_files.h"
#include "protocol/identity.h"

namespace coppice {

// A cluster's whole state at one instant of guest time. It shares its pages and queued bytes with
// the cluster that it was taken from, so taking one costs the same however much that has written.
struct Cut {
  struct Member {
    std::string name;
    MachineState machine;
    Port port;  // Includes the frames that were sent to it but not yet delivered.
    AgentState agent;
    ConsoleLog console;
    bool is_destroyed = false;
  };

  GuestTime instant;
  GuestDuration window;
  std::vector<Member> members;
  // What the wall clocks showed at guest time zero.
  uint64_t epoch_seconds = protocol::Identity::kDefaultEpochSeconds;
  // What every member's disk held at power-on, to reimage one with. Absent if that was nothing, and
  // before machine version 7.
  std::optional<PageTree> first_disk;

  // A gateway is the last member. It is not one of the machines that users see.
  bool has_gateway() const { return members.back().port.is_gateway; }
  size_t machine_count() const { return members.size() - (has_gateway() ? 1 : 0); }
  MachineVersion version() const { return members.front().machine.version; }  // Every member's.
  Architecture architecture() const {
    return ArchitectureOf(members.front().machine);
  }  // Likewise.
};

// The version that `config` gives a cluster.
MachineVersion VersionOf(const ClusterConfig& config);
Architecture ArchitectureOf(const ClusterConfig& config);

// A cluster at guest time zero, with every member about to boot `image`.
absl::StatusOr<Cut> PowerOn(const Image& image, const ClusterConfig& config);

// Adds a member that is off, and is otherwise like the first, with a copy of its disk. The others
// cannot tell until it is booted. Requires a cut that no recorded history leads to.
absl::Status AddSpare(Cut& cut, const std::string& name);

// The `index`th of the unrelated seeds that `seed` gives.
uint64_t DeriveSeed(uint64_t seed, uint64_t index);

// The members have one version and architecture, each one's clock reads the cut's instant, and on
// every link, sent = delivered + in flight + dropped.
absl::Status CheckConsistent(const Cut& cut);

// For each member NAME/memory, disk, clock, registers, network, agent and console; "first.disk";
// and "cluster.state". They hold nothing that tells siblings apart. Reading trusts nothing in them.
StateFiles ToStateFiles(const Cut& cut);
absl::StatusOr<Cut> CutFromStateFiles(const StateFiles& files);

}  // namespace coppice
