#include "cluster/cut.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "cluster/gateway.h"
#include "cluster/initramfs.h"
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

absl::Status CheckVersionHas(const ClusterConfig& config) {
  const auto is_plain = [](const ClusterConfig::Member& member) {
    return member.zone().empty() && !member.off();
  };
  if (VersionOf(config) >= 7 || std::ranges::all_of(config.members(), is_plain)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      fmt::format("zones and machines that start off need machine version 7, and this cluster "
                  "would have version {}",
                  VersionOf(config)));
}

absl::Status CheckMembers(const protocol::Identity& identity, MachineVersion version) {
  RETURN_IF_ERROR(CheckMemberNames(identity.members));
  if (version >= 7 || identity.members.size() <= kMaxMembersBeforeVersion7) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("a cluster of machine version {} has 1 to {} machines, not {}", version,
                  kMaxMembersBeforeVersion7, identity.members.size()));
}

void PlaceInZone(const ClusterConfig& config, int index, Port& port) {
  for (int other = 0; other < config.members_size(); ++other) {
    if (config.members(other).zone() == config.members(index).zone()) continue;
    port.other_zones |= SetOfMember(other);
    port.zone_delay = GuestDuration(config.zone_delay_ns());
  }
}

// `image`, with the members' names in it if they are too many for the kernel's arguments.
Image WithNames(Image image, const protocol::Identity& identity) {
  using protocol::Identity;
  if (identity.members.size() > Identity::kMaxNamesInArguments) {
    AddToInitramfs(Identity::kNamesFile, protocol::NamesArgument(identity), 0644, image);
  }
  return image;
}

std::vector<std::pair<std::string, uint64_t>> DataDisksOf(const ClusterConfig::Member& member) {
  std::vector<std::pair<std::string, uint64_t>> disks;
  for (const auto& disk : member.disks()) disks.emplace_back(disk.name(), disk.bytes());
  return disks;
}

MachineState TurnedOffUntil(GuestTime instant, MachineState state) {
  Machine machine(std::move(state));
  machine.PowerOff();
  while (machine.now() < instant) machine.RunUntil(instant);
  return machine.Clone();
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
  RETURN_IF_ERROR(CheckMembers(identity, VersionOf(config)));
  RETURN_IF_ERROR(CheckVersionHas(config));
  Cut cut{.window = config.window_ns() != 0 ? GuestDuration(config.window_ns()) : kDefaultWindow};
  RETURN_IF_ERROR(CheckWindow(cut.window));
  if (std::cmp_greater(config.zone_delay_ns(), LinkFault::kMaxDelay.count())) {
    return absl::InvalidArgumentError("the latency between zones can be an hour at most");
  }
  if (VersionOf(config) >= 7) {
    if (config.epoch_seconds() != 0) cut.epoch_seconds = config.epoch_seconds();
    if (image.disk.page_count() != 0) cut.first_disk = image.disk;
  }
  RETURN_IF_ERROR(CheckEpoch(cut.epoch_seconds));
  identity.epoch_seconds = cut.epoch_seconds;

  const Image named_image = WithNames(image, identity);
  const protocol::Tuning tuning = TuningOf(VersionOf(config));
  for (const ClusterConfig::Member& member : config.members()) {
    identity.index = cut.members.size();
    absl::StatusOr<MachineState> machine = PowerOn(
        named_image,
        MachineConfig{.memory_bytes = member.memory_bytes(),
                      .disk_bytes = member.disk_bytes(),
                      .cpu_gigahertz = std::max(config.cpu_gigahertz(), 1u),
                      .mac = MemberMac(static_cast<int>(identity.index)),
                      .seed = DeriveSeed(config.seed(), identity.index),
                      .kernel_arguments = protocol::KernelArguments(identity, tuning) + " " +
                                          config.kernel_arguments(),
                      .version = VersionOf(config),
                      .cpus = std::max(member.cpus(), 1u),
                      .cpu_slice = config.cpu_slice_ns() != 0 ? GuestDuration(config.cpu_slice_ns())
                                                              : kDefaultCpuSlice,
                      .data_disks = DataDisksOf(member)});
    RETURN_IF_ERROR(WithContext(machine.status(), member.name()));
    if (member.off()) machine = TurnedOffUntil(cut.instant, *std::move(machine));
    cut.members.push_back({.name = member.name(), .machine = *std::move(machine)});
    PlaceInZone(config, static_cast<int>(identity.index), cut.members.back().port);
  }
  return cut;
}

absl::Status AddSpare(Cut& cut, const std::string& name) {
  const bool has_gateway = cut.has_gateway();
  if (cut.members.size() == kMaxMembers && has_gateway) {
    return absl::InvalidArgumentError("the cluster has no room for another machine");
  }
  protocol::Identity identity{
      .members = {}, .index = cut.machine_count(), .epoch_seconds = cut.epoch_seconds};
  for (size_t i = 0; i < identity.index; ++i) identity.members.push_back(cut.members[i].name);
  identity.members.push_back(name);
  RETURN_IF_ERROR(CheckMembers(identity, cut.version()));

  const MachineState& first = cut.members.front().machine;
  const MachineConfig config = {
      .memory_bytes = std::min(first.memory.size_bytes(), kMaxSpareMemoryBytes),
      .cpu_gigahertz = first.cycles_per_ns(),
      .mac = MemberMac(static_cast<int>(identity.index)),
      .seed = DeriveSeed(first.random_seed(), identity.index),
      .kernel_arguments = protocol::KernelArguments(identity, TuningOf(cut.version())),
      .version = cut.version()};
  ASSIGN_OR_RETURN(MachineState state, PowerOn(WithNames(ImageOf(first), identity), config));
  cut.members.push_back({.name = name, .machine = TurnedOffUntil(cut.instant, std::move(state))});
  if (has_gateway) MoveGatewayToEnd(cut);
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
