#include "cluster/cut.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "cluster/switch.h"
#include "machine/machine.h"
#include "protocol/identity.h"

namespace coppice {
namespace {

// A boot's time and pages grow with the memory that the kernel must describe.
constexpr uint64_t kMaxSpareMemoryBytes = 512_MiB;

absl::Status CheckLinksTo(const Cut& cut, size_t to) {
  const Port& port = cut.members[to].port;
  Port::Counts in_flight = {};
  for (const Frame& frame : port.in_flight) ++in_flight[frame.source];
  for (size_t from = 0; from < cut.members.size(); ++from) {
    const uint64_t sent = cut.members[from].port.sent_to[to];
    if (sent == port.delivered_from[from] + in_flight[from] + port.dropped_from[from]) continue;
    return absl::InternalError(fmt::format(
        "the cut is not consistent: {} sent {} frames to {}, but {} were delivered, {} are in "
        "flight and {} were dropped",
        cut.members[from].name, sent, cut.members[to].name, port.delivered_from[from],
        in_flight[from], port.dropped_from[from]));
  }
  return absl::OkStatus();
}

protocol::Tuning TuningOf(MachineVersion version) {
  return version >= 4 ? protocol::Tuning::kNewest : protocol::Tuning::kBeforeVersion4;
}

}  // namespace

uint64_t DeriveSeed(uint64_t seed, uint64_t index) {
  const std::array words = {seed, index};
  return XXH3_64bits(&words, sizeof(words));
}

MachineVersion VersionOf(const ClusterConfig& config) {
  return config.machine_version() != 0 ? config.machine_version() : kNewestMachineVersion;
}

Architecture ArchitectureOf(const ClusterConfig& config) {
  return static_cast<Architecture>(config.architecture());
}

absl::StatusOr<Cut> PowerOn(const Image& image, const ClusterConfig& config) {
  protocol::Identity identity{.members = {}};
  for (const auto& member : config.members()) identity.members.push_back(member.name());
  RETURN_IF_ERROR(CheckMemberNames(identity.members));
  Cut cut{.window = config.window_ns() != 0 ? GuestDuration(config.window_ns()) : kDefaultWindow};
  RETURN_IF_ERROR(CheckWindow(cut.window));

  const protocol::Tuning tuning = TuningOf(VersionOf(config));
  for (const ClusterConfig::Member& member : config.members()) {
    identity.index = cut.members.size();
    absl::StatusOr<MachineState> machine = PowerOn(
        image, MachineConfig{.memory_bytes = member.memory_bytes(),
                             .disk_bytes = member.disk_bytes(),
                             .cpu_gigahertz = std::max(config.cpu_gigahertz(), 1u),
                             .mac = MemberMac(static_cast<int>(identity.index)),
                             .seed = DeriveSeed(config.seed(), identity.index),
                             .kernel_arguments = protocol::KernelArguments(identity, tuning) + " " +
                                                 config.kernel_arguments(),
                             .version = VersionOf(config)});
    RETURN_IF_ERROR(WithContext(machine.status(), member.name()));
    cut.members.push_back({.name = member.name(), .machine = *std::move(machine)});
  }
  return cut;
}

absl::Status AddSpare(Cut& cut, const std::string& name) {
  protocol::Identity identity{.members = {}, .index = cut.members.size()};
  for (const Cut::Member& member : cut.members) identity.members.push_back(member.name);
  identity.members.push_back(name);
  RETURN_IF_ERROR(CheckMemberNames(identity.members));

  const MachineState& first = cut.members.front().machine;
  const MachineConfig config = {
      .memory_bytes = std::min(first.memory.size_bytes(), kMaxSpareMemoryBytes),
      .cpu_gigahertz = first.cycles_per_ns(),
      .mac = MemberMac(static_cast<int>(identity.index)),
      .seed = DeriveSeed(first.random_seed(), identity.index),
      .kernel_arguments = protocol::KernelArguments(identity, TuningOf(cut.version())),
      .version = cut.version()};
  ASSIGN_OR_RETURN(MachineState state, PowerOn(ImageOf(first), config));
  Machine spare(std::move(state));
  spare.PowerOff();
  while (spare.now() < cut.instant) spare.RunUntil(cut.instant);
  cut.members.push_back({.name = name, .machine = spare.Clone()});
  return absl::OkStatus();
}

absl::Status CheckConsistent(const Cut& cut) {
  for (size_t i = 0; i < cut.members.size(); ++i) {
    const Cut::Member& member = cut.members[i];
    if (ArchitectureOf(member.machine) != cut.architecture()) {
      return absl::InternalError(fmt::format(
          "the cut is not consistent: its first member is {}, but {} is {}",
          NameOf(cut.architecture()), member.name, NameOf(ArchitectureOf(member.machine))));
    }
    if (member.machine.now() != cut.instant) {
      return absl::InternalError(
          fmt::format("the cut is not consistent: it is at {} ns, but {} is at {} ns",
                      ToNs(cut.instant), member.name, ToNs(member.machine.now())));
    }
    if (member.machine.version != cut.version()) {
      return absl::InternalError(
          fmt::format("the cut is not consistent: it has machine version {}, but {} has {}",
                      cut.version(), member.name, member.machine.version));
    }
    if (member.machine.cycles_per_ns() != cut.members[0].machine.cycles_per_ns()) {
      return absl::InternalError(fmt::format(
          "the cut is not consistent: {} has a CPU of another speed than the first member's",
          member.name));
    }
    RETURN_IF_ERROR(CheckLinksTo(cut, i));
  }
  return absl::OkStatus();
}

}  // namespace coppice
