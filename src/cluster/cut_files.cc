// A cut as files, and back.

#include <algorithm>
#include <utility>

#include "cluster/agent_channel.h"
#include "cluster/cut.h"
#include "cluster/gateway.h"
#include "cluster/saved.pb.h"
#include "cluster/switch.h"
#include "machine/devices/outbox.h"

namespace coppice {
namespace {

constexpr char kClusterFile[] = "cluster.state";
constexpr char kFirstDiskFile[] = "first.disk";
// No cluster can count this far, and none that starts below it can overflow.
constexpr uint64_t kMaxCount = uint64_t{1} << 62;
constexpr uint64_t kMaxFileBytes = 4 * AgentChannel::kMaxWaitingBytes;
// A guest may ask for its waiting input a byte at a time, and each byte then has a frame to itself.
constexpr uint64_t kMaxAgentFileBytes = kMaxStringFileBytes;

absl::Status Damaged(const std::string& name) {
  return absl::InvalidArgumentError(fmt::format("the file {} is missing or damaged", name));
}

absl::StatusOr<std::string> Contents(const StateFiles& files, const std::string& name) {
  const auto found = files.find(name);
  const uint64_t limit_bytes = name.ends_with("/agent") ? kMaxAgentFileBytes : kMaxFileBytes;
  if (found == files.end() || SizeOf(found->second) > limit_bytes) return Damaged(name);
  return BytesOf(found->second);
}

template <typename Message>
absl::StatusOr<Message> Parse(const StateFiles& files, const std::string& name) {
  ASSIGN_OR_RETURN(const std::string bytes, Contents(files, name));
  Message message;
  if (!message.ParseFromString(bytes)) return Damaged(name);
  message.DiscardUnknownFields();
  return message;
}

using SavedFrames = google::protobuf::RepeatedPtrField<saved::Network::Frame>;

void SaveFrames(const std::vector<Frame>& frames, SavedFrames& into) {
  for (const Frame& frame : frames) {
    saved::Network::Frame& saved = *into.Add();
    saved.set_sent_ns(ToNs(frame.sent));
    saved.set_source(frame.source);
    saved.set_bytes(*frame.bytes);
    saved.set_delay_ns(frame.delay.count());
  }
}

std::string SaveNetwork(const Port& port) {
  saved::Network network;
  SaveFrames(port.in_flight, *network.mutable_frames());
  return network.SerializeAsString();
}

void SaveFaults(const Port& port, size_t members, saved::Cluster::Member& into) {
  for (uint32_t source = 0; source < members; ++source) {
    const LinkFault& fault = port.fault_from[source];
    if (fault == LinkFault()) continue;
    saved::Cluster::LinkFault& saved = *into.add_faults();
    saved.set_source(source);
    saved.set_partitioned(fault.partitioned);
    saved.set_loss_ppm(fault.loss_ppm);
    saved.set_delay_ns(fault.delay.count());
  }
}

bool IsDelay(uint64_t ns) { return std::cmp_less_equal(ns, LinkFault::kMaxDelay.count()); }

bool LoadFaults(const saved::Cluster::Member& from, uint32_t members, Port& port) {
  for (const saved::Cluster::LinkFault& saved : from.faults()) {
    if (saved.source() >= members || saved.loss_ppm() > LinkFault::kAllLost ||
        !IsDelay(saved.delay_ns())) {
      return false;
    }
    port.fault_from[saved.source()] = {saved.partitioned(), saved.loss_ppm(),
                                       GuestDuration(saved.delay_ns())};
  }
  return true;
}

// False unless they were sent between those two instants, and are in the order of their arrival.
bool LoadFrames(const SavedFrames& from, uint64_t first_ns, uint64_t last_ns, uint32_t members,
                std::vector<Frame>& frames) {
  for (const saved::Network::Frame& saved : from) {
    if (saved.sent_ns() < first_ns || saved.sent_ns() > last_ns || !IsDelay(saved.delay_ns()) ||
        saved.bytes().size() > kMaxFrameBytes || saved.source() >= members) {
      return false;
    }
    frames.push_back({GuestTimeFromNs(saved.sent_ns()), static_cast<int>(saved.source()),
                      std::make_shared<const std::string>(saved.bytes()),
                      GuestDuration(saved.delay_ns())});
  }
  return std::ranges::is_sorted(frames, {}, &Frame::released) &&
         frames.size() <= kMaxQueuedFrames && BytesOf(frames) <= kMaxQueuedBytes;
}

absl::Status LoadNetwork(const StateFiles& files, const std::string& name,
                         const saved::Cluster& cluster, const saved::Cluster::Member& saved,
                         Port& port) {
  ASSIGN_OR_RETURN(const auto network, Parse<saved::Network>(files, name));
  const uint64_t now_ns = cluster.instant_ns();
  const uint64_t grid_ns = now_ns - now_ns % cluster.window_ns();
  if (!LoadFrames(network.frames(), 0, grid_ns, cluster.members_size(), port.in_flight)) {
    return Damaged(name);
  }
  if (!LoadFrames(saved.sending(), grid_ns, now_ns, cluster.members_size(), port.sending) ||
      (!port.sending.empty() && grid_ns == now_ns) ||
      !LoadFaults(saved, cluster.members_size(), port)) {
    return Damaged(kClusterFile);
  }
  return absl::OkStatus();
}

std::string SaveAgent(const AgentState& agent) {
  saved::Agent saved;
  saved.set_greeted(agent.greeted);
  saved.set_commands_started(agent.commands_started);
  for (const auto& [number, command] : agent.commands) {
    saved::Agent::Command& saved_command = *saved.add_commands();
    saved_command.set_number(number);
    *saved_command.mutable_progress() = command.progress;
    saved_command.set_input(command.input.Front(command.input.size()));
  }
  saved.set_pending_seed(agent.pending_seed);
  saved.set_to_guest(agent.to_guest.Front(agent.to_guest.size()));
  saved.set_from_guest(agent.from_guest.partial);
  if (agent.monitor.state().ByteSizeLong() != 0) *saved.mutable_monitor() = agent.monitor.state();
  if (agent.gateway) *saved.mutable_gateway() = *agent.gateway;
  if (agent.clock_shift) saved.mutable_clock_shift()->set_ns(agent.clock_shift->count());
  return saved.SerializeAsString();
}

bool IsSound(const saved::AgentMonitor& monitor) {
  const uint64_t latest_ns = ToNs(kEndOfTime + AgentMonitor::kCheckEvery);
  return std::max({monitor.quiet_since_ns(), monitor.idle_ns(), monitor.check_ns()}) <= latest_ns &&
         monitor.fallback() <= static_cast<uint32_t>(protocol::BootMode::kDiskless) &&
         (monitor.asked() || !monitor.down());
}

absl::StatusOr<AgentState> LoadAgent(const StateFiles& files, const std::string& name) {
  ASSIGN_OR_RETURN(const auto saved, Parse<saved::Agent>(files, name));
  AgentState agent{.greeted = saved.greeted(),
                   .commands_started = saved.commands_started(),
                   .pending_seed = saved.pending_seed(),
                   .from_guest = {saved.from_guest()},
                   .monitor = AgentMonitor(saved.monitor())};
  if (saved.has_clock_shift()) {
    agent.clock_shift = GuestDuration(saved.clock_shift().ns());
    if (agent.clock_shift < -kMostClockLag || agent.clock_shift > kMostClockLead) {
      return Damaged(name);
    }
  }
  agent.to_guest.PushSaved(saved.to_guest());
  if (saved.has_gateway()) agent.gateway = saved.gateway();
  for (const saved::Agent::Command& saved_command : saved.commands()) {
    const saved::CommandProgress& progress = saved_command.progress();
    if (saved_command.number() > agent.commands_started ||
        progress.output_received() > progress.output_limit() ||
        progress.output_limit() > ToNs(kEndOfTime) || progress.deadline_ns() > INT64_MAX) {
      return Damaged(name);
    }
    AgentState::Command& command = agent.commands[saved_command.number()];
    command.progress = progress;
    command.input.Push(saved_command.input());
  }
  if (agent.commands.size() > AgentChannel::kMaxCommands || !IsSound(saved.monitor()) ||
      agent.commands_started > kMaxCount ||
      agent.pending_seed.size() > protocol::kMaxPayloadBytes) {
    return Damaged(name);
  }
  return agent;
}

absl::StatusOr<Cut::Member> LoadMember(const StateFiles& files, const saved::Cluster& cluster,
                                       const saved::Cluster::Member& saved) {
  const std::string prefix = saved.name() + "/";
  ASSIGN_OR_RETURN(MachineState machine, MachineFromStateFiles(files, prefix));
  Cut::Member member{.name = saved.name(), .machine = std::move(machine)};
  RETURN_IF_ERROR(LoadNetwork(files, prefix + "network", cluster, saved, member.port));
  ASSIGN_OR_RETURN(member.agent, LoadAgent(files, prefix + "agent"));
  member.port.is_gateway = saved.name() == kGatewayName;
  const std::optional<saved::Gateway>& gateway = member.agent.gateway;
  if (member.port.is_gateway != gateway.has_value() ||
      (gateway && !gateway_channel::IsSound(*gateway, GuestTimeFromNs(cluster.instant_ns()),
                                            GuestDuration(cluster.window_ns())))) {
    return Damaged(prefix + "agent");
  }
  ASSIGN_OR_RETURN(const std::string console, Contents(files, prefix + "console"));
  if (saved.console_offset() > kMaxCount) return Damaged(kClusterFile);
  member.console = ConsoleLog(saved.console_offset(), console);

  for (const auto& [from, to] : {std::pair(&saved.sent_to(), &member.port.sent_to),
                                 std::pair(&saved.delivered_from(), &member.port.delivered_from),
                                 std::pair(&saved.dropped_from(), &member.port.dropped_from)}) {
    if (from->size() != cluster.members_size()) return Damaged(kClusterFile);
    std::ranges::copy(*from, to->begin());
  }
  member.port.unsent = saved.unsent();
  member.port.other_zones = saved.other_zones();
  member.port.zone_delay = GuestDuration(saved.zone_delay_ns());
  member.is_destroyed = saved.destroyed();
  if (!IsDelay(saved.zone_delay_ns()) ||
      (member.is_destroyed && member.machine.power() != Power::kOff)) {
    return Damaged(kClusterFile);
  }
  return member;
}

absl::Status LoadFirstDisk(const StateFiles& files, Cut& cut) {
  const auto found = files.find(kFirstDiskFile);
  if (found == files.end()) return absl::OkStatus();
  const auto* disk = std::get_if<PageTree>(&found->second);
  if (disk == nullptr) return Damaged(kFirstDiskFile);
  cut.first_disk = *disk;
  return absl::OkStatus();
}

}  // namespace

StateFiles ToStateFiles(const Cut& cut) {
  StateFiles files;
  saved::Cluster cluster;
  cluster.set_instant_ns(ToNs(cut.instant));
  cluster.set_window_ns(cut.window.count());
  if (cut.epoch_seconds != protocol::Identity::kDefaultEpochSeconds) {
    cluster.set_epoch_seconds(cut.epoch_seconds);
  }
  if (cut.first_disk) files.emplace(kFirstDiskFile, *cut.first_disk);
  for (const Cut::Member& member : cut.members) {
    const std::string prefix = member.name + "/";
    AddStateFiles(member.machine, prefix, files);
    files.emplace(prefix + "network", SaveNetwork(member.port));
    files.emplace(prefix + "agent", SaveAgent(member.agent));
    files.emplace(prefix + "console", std::string(member.console.text()));

    saved::Cluster::Member& saved = *cluster.add_members();
    saved.set_name(member.name);
    SaveFrames(member.port.sending, *saved.mutable_sending());
    SaveFaults(member.port, cut.members.size(), saved);
    saved.set_console_offset(member.console.offset());
    saved.set_unsent(member.port.unsent);
    saved.set_other_zones(member.port.other_zones);
    saved.set_zone_delay_ns(member.port.zone_delay.count());
    saved.set_destroyed(member.is_destroyed);
    for (size_t other = 0; other < cut.members.size(); ++other) {
      saved.add_sent_to(member.port.sent_to[other]);
      saved.add_delivered_from(member.port.delivered_from[other]);
      saved.add_dropped_from(member.port.dropped_from[other]);
    }
  }
  files.emplace(kClusterFile, cluster.SerializeAsString());
  return files;
}

absl::StatusOr<Cut> CutFromStateFiles(const StateFiles& files) {
  ASSIGN_OR_RETURN(const auto cluster, Parse<saved::Cluster>(files, kClusterFile));
  Cut cut{.instant = GuestTimeFromNs(cluster.instant_ns()),
          .window = GuestDuration(cluster.window_ns())};
  if (cluster.epoch_seconds() != 0) cut.epoch_seconds = cluster.epoch_seconds();
  std::vector<std::string> names;
  for (const auto& member : cluster.members()) names.push_back(member.name());
  if (!names.empty() && names.size() <= kMaxMembers && names.back() == kGatewayName) {
    names.pop_back();
  }
  if (!CheckMemberNames(names).ok() || !CheckWindow(cut.window).ok() ||
      !CheckEpoch(cut.epoch_seconds).ok() || cluster.instant_ns() > ToNs(kEndOfTime)) {
    return Damaged(kClusterFile);
  }
  RETURN_IF_ERROR(LoadFirstDisk(files, cut));

  for (const saved::Cluster::Member& saved : cluster.members()) {
    ASSIGN_OR_RETURN(Cut::Member member, LoadMember(files, cluster, saved));
    cut.members.push_back(std::move(member));
  }
  if (const absl::Status status = CheckConsistent(cut); !status.ok()) {
    return absl::InvalidArgumentError(status.message());
  }
  return cut;
}

}  // namespace coppice
