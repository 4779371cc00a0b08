#include "cluster/member.h"

#define XXH_INLINE_ALL
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "cluster/gateway.h"
#include "cluster/switch.h"

namespace coppice {
namespace {

constexpr size_t kBytesToAgentPerWindow = 64_KiB;
// More than any agent could copy, but a hostile driver can send the same buffer again and again.
constexpr size_t kBytesFromAgentPerWindow = 4_MiB;

}  // namespace

Member::Member(const Cut::Member& state, GuestDuration link_latency, CodeCache* code_cache,
               std::shared_ptr<const KernelCode> inherited)
    : name_(state.name),
      link_latency_(link_latency),
      machine_(state.machine, code_cache, std::move(inherited)),
      port_(state.port),
      agent_(state.agent, machine_.version()),
      console_(state.console),
      is_destroyed_(state.is_destroyed),
      sent_bytes_(BytesOf(port_.sending)) {}

GuestTime Member::NextWork(GuestTime now) const {
  const bool frame_waits =
      !port_.in_flight.empty() && port_.in_flight.front().released() + link_latency_ < now;
  if (!stalled_ && (frame_waits || !agent_.state().to_guest.empty())) return now;
  return std::max(now, std::min({machine_.next_activity(), FirstArrivalFrom(now),
                                 agent_.next_deadline(), NextCheck()}));
}

GuestTime Member::NextCheck() const {
  return has_monitor() ? agent_.next_check() : GuestTime::max();
}

GuestTime Member::FirstArrivalFrom(GuestTime time) const {
  const auto frame =
      std::ranges::lower_bound(port_.in_flight, time - link_latency_, {}, &Frame::released);
  return frame == port_.in_flight.end() ? GuestTime::max() : frame->released() + link_latency_;
}

void Member::BeginStep(GuestTime start, GuestTime end) {
  reached_ = start;
  step_end_ = end;
  offered_ = false;
}

// The offers at `reached_` may have been made, and the next step would make them again.
GuestTime Member::EarliestStepEnd() const {
  return std::min(std::max(reached_, machine_.now()) + GuestDuration(1), step_end_);
}

bool Member::Run(uint64_t page_allowance) {
  const uint64_t pages_before = machine_.pages_allocated();
  if (!std::exchange(offered_, true)) {
    CatchUp(reached_);
    if (OnGrid(reached_)) {
      stalled_ = true;
      OfferAgentBytes();
      OfferFrames();
    } else if (FirstArrivalFrom(reached_) == reached_) {
      OfferFrames();
    }
  }
  while (!finished_step()) {
    const GuestTime target = std::min(FirstArrivalFrom(reached_ + GuestDuration(1)), step_end_);
    if (machine_.next_activity() < target) stalled_ = false;
    const uint64_t spent = std::min(machine_.pages_allocated() - pages_before, page_allowance);
    const Stop stop = machine_.now() <= target ? machine_.RunUntil(target, page_allowance - spent)
                                               : Stop::kReachedLimit;
    EmptyOutbox();
    if (!FallsBack(stop)) NotePower(stop);
    if (stop == Stop::kPageAllowance) return false;
    if (stop != Stop::kReachedLimit) continue;
    reached_ = target;
    if (!finished_step()) OfferFrames();
  }
  if (OnGrid(step_end_) && agent_.Expire(step_end_)) stalled_ = false;
  if (OnGrid(step_end_) && NextCheck() < step_end_) CheckAgent();
  return true;
}

AgentMonitor::Clock Member::MonitorClock(GuestTime now) const {
  return {now, machine_.idle_time()};
}

// What happens within a window is dated to its end, which does not depend on how it was divided.
GuestTime Member::WindowEnd() const {
  return step_end_ + (link_latency_ - step_end_.time_since_epoch() % link_latency_) % link_latency_;
}

void Member::CheckAgent() {
  stalled_ = false;
  AgentMonitor& monitor = agent_.monitor();
  agent_.Ping(/*again=*/monitor.awaits_answer());
  monitor.Check(MonitorClock(step_end_));
  if (!monitor.is_down()) return;
  if (const auto mode = monitor.fallback()) return PowerCycle(*mode, step_end_);
  agent_.EndAllAsAgentDown();
}

void Member::PowerCycle(protocol::BootMode mode, GuestTime now) {
  machine_.Reset();
  NotePower(Stop::kRebooted);
  if (!has_monitor()) return;
  agent_.RequestBoot(mode);
  agent_.monitor().BeginTrial(mode, MonitorClock(now));
}

// Tells the monitor how the machine stopped, and starts the next boot if one on trial has failed.
bool Member::FallsBack(Stop stop) {
  if (!has_monitor()) return false;
  AgentMonitor& monitor = agent_.monitor();
  const bool failed = stop == Stop::kRebooted
                          ? monitor.NoteReboot(agent_.state().greeted, WindowEnd())
                          : stop == Stop::kPoweredOff || stop == Stop::kPanicked;
  const auto mode = monitor.fallback();
  if (!failed || !mode) return false;
  PowerCycle(*mode, WindowEnd());
  return true;
}

void Member::CatchUp(GuestTime now) {
  if (machine_.now() < now) INVARIANT(machine_.RunUntil(now) == Stop::kReachedLimit);
}

void Member::OfferFrames() {
  auto frame = port_.in_flight.begin();
  for (; frame != port_.in_flight.end() && frame->released() + link_latency_ <= reached_; ++frame) {
    if (machine_.power() != Power::kOn) {
      ++port_.dropped_from[frame->source];
      continue;
    }
    const Delivery delivery = machine_.DeliverFrame(*frame->bytes);
    if (delivery == Delivery::kNoBuffer) break;
    const bool arrived = delivery == Delivery::kDelivered;
    // The counts are part of a cut, and before version 5 a frame that was too long is "delivered".
    ++(arrived || machine_.version() < 5 ? port_.delivered_from
                                         : port_.dropped_from)[frame->source];
    if (!arrived && machine_.version() < 5) ++miscounted_from_[frame->source];
    if (arrived && tap_.received) tap_.frames.push_back({.sent = reached_, .bytes = frame->bytes});
    stalled_ = false;  // A hostile driver may have had it written into the agent's ring.
  }
  port_.in_flight.erase(port_.in_flight.begin(), frame);
}

void Member::OfferAgentBytes() {
  ByteQueue& waiting = agent_.to_guest();
  if (waiting.empty()) return;
  // Buffers with no room take no bytes, but using them up is something that has happened.
  const uint64_t before = machine_.fingerprint();
  waiting.Pop(machine_.DeliverToAgent(waiting.Front(kBytesToAgentPerWindow)));
  if (machine_.fingerprint() != before) stalled_ = false;
}

void Member::EmptyOutbox() {
  Outbox& outbox = machine_.outbox();
  for (Outbox::Frame& frame : outbox.frames) {
    if (port_.sending.size() == kMaxQueuedFrames ||
        sent_bytes_ + frame.bytes.size() > kMaxQueuedBytes) {
      ++port_.unsent;
      continue;
    }
    sent_bytes_ += frame.bytes.size();
    port_.sending.push_back(
        {.sent = frame.sent, .bytes = std::make_shared<const std::string>(std::move(frame.bytes))});
    if (tap_.sent) tap_.frames.push_back(port_.sending.back());
  }
  ReceiveAgentBytes(outbox.agent);
  console_.Append(outbox.console);
  outbox.frames.clear();
  outbox.agent.clear();
  outbox.console.clear();
}

void Member::ReceiveAgentBytes(std::string_view bytes) {
  if (agent_bytes_ > kBytesFromAgentPerWindow) return;
  const std::string_view taken = bytes.substr(0, kBytesFromAgentPerWindow - agent_bytes_);
  if (AgentState* channel = agent_.of_gateway()) {
    gateway_channel::Receive(*channel, taken, WindowEnd(), link_latency_);
  } else {
    agent_.Receive(taken, has_monitor() ? std::optional(WindowEnd()) : std::nullopt);
  }
  agent_bytes_ += bytes.size();
  if (agent_bytes_ > kBytesFromAgentPerWindow) {
    agent_.EndOpened(Output::Ended::AGENT_LOST, "the machine flooded its agent's channel");
  }
}

void Member::NotePower(Stop stop) {
  if (stop == Stop::kRebooted) {
    agent_.Report(Output::REBOOTED);
    agent_.Disconnect("the machine rebooted while the command was running");
    agent_.AnnounceClockShift();
  } else if (stop == Stop::kPoweredOff) {
    agent_.Report(Output::POWERED_OFF);
    agent_.EndAll("the machine powered off");
  } else if (stop == Stop::kPanicked) {
    agent_.Report(Output::PANICKED);
    agent_.EndAll("the machine's kernel panicked: its console says why");
  }
}

void Member::TakeSent(int index, std::vector<Frame>& frames) {
  for (Frame& frame : port_.sending) {
    frame.source = index;
    frames.push_back(std::move(frame));
  }
  port_.sending.clear();
  sent_bytes_ = 0;
  agent_bytes_ = 0;
}

absl::Status Member::Apply(const Input& input, GuestTime now) {
  stalled_ = false;
  AgentState* gateway = agent_.of_gateway();
  if (input.has_outside() != (gateway != nullptr)) {
    return absl::InvalidArgumentError(fmt::format("that input is not for {}", name_));
  }
  if (gateway != nullptr) return gateway_channel::Apply(*gateway, input.outside(), now);
  if (input.has_set_disk()) return SetDisk(input.set_disk(), now);
  if (input.has_reset()) {
    CatchUp(now);
    using protocol::BootMode;
    PowerCycle(input.reset().rescue() ? BootMode::kRescue : BootMode::kNormal, now);
    return absl::OkStatus();
  }
  if (input.has_crash()) {
    CatchUp(now);
    if (input.crash().destroy()) {
      is_destroyed_ = true;
      machine_.RestoreDisk(PageTree(machine_.state().disk.pool(), 0));
    }
    machine_.PowerOff();
    agent_.Report(Output::POWERED_OFF);
    agent_.EndAll("the machine crashed while the command was running");
    return absl::OkStatus();
  }
  const bool had_no_command = agent_.state().commands.empty();
  RETURN_IF_ERROR(agent_.Apply(input, now));
  if (has_monitor() && had_no_command && input.has_start()) agent_.monitor().NoteFirstCommand(now);
  if (is_destroyed_) {
    agent_.EndAll("the machine has been destroyed");
  } else if (machine_.power() == Power::kOff) {
    agent_.EndAll("the machine is powered off: reboot it first");
  } else if (machine_.power() == Power::kPanicked) {
    agent_.EndAll("the machine's kernel has panicked: its console says why; reboot it first");
  }
  return absl::OkStatus();
}

absl::Status Member::SetDisk(const Input::SetDisk& request, GuestTime now) {
  const DataDisks& disks = machine_.state().data_disks();
  const DataDisk* disk = disks.Find(request.name());
  if (disk == nullptr) {
    std::vector<std::string_view> names;
    std::ranges::transform(disks.all, std::back_inserter(names), &DataDisk::name);
    return absl::InvalidArgumentError(
        fmt::format("{} has no disk of that name. Its `disks` in the environment are [{}]", name_,
                    fmt::join(names, ", ")));
  }
  DiskFault fault = request.heal() ? DiskFault() : disk->fault;
  if (request.has_failures()) {
    fault.failed_reads_ppm = request.failures().reads_ppm();
    fault.failed_writes_ppm = request.failures().writes_ppm();
  }
  if (request.has_delay_ns()) fault.delay_ns = request.delay_ns();
  if (!fault.IsPossible())
    return absl::InvalidArgumentError("that is no fault that a disk can have");
  CatchUp(now);
  machine_.SetDiskFault(request.name(), fault);
  if (request.heal()) machine_.SetDiskRoom(request.name(), std::nullopt);
  if (request.has_room_bytes()) {
    machine_.SetDiskRoom(request.name(), request.room_bytes() / kPageBytes);
  }
  return absl::OkStatus();
}

absl::Status Member::CheckClockShift(GuestDuration by) const {
  const GuestDuration sum = agent_.clock_shift();
  if (by >= -kMostClockLag - sum && by <= kMostClockLead - sum) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the jumps and skews of {} may add up to 25 years back or 100 years ahead, and no more",
      name_));
}

void Member::ShiftClock(GuestDuration by) {
  stalled_ = false;
  agent_.ShiftClock(by);
}

void Member::RestoreDisk(const PageTree& first_disk, GuestTime now) {
  CatchUp(now);
  machine_.RestoreDisk(first_disk);
}

void Member::Stall(GuestDuration duration, GuestTime now) {
  CatchUp(now);
  machine_.Stall(duration);
}

void Member::Reseed(uint64_t seed, GuestTime now) {
  stalled_ = false;
  CatchUp(now);
  machine_.Reseed(DeriveSeed(seed, 0));
  // The kernel would not ask its device again for a minute, so the agent rekeys it at once.
  const std::array key = {DeriveSeed(seed, 1), DeriveSeed(seed, 2), DeriveSeed(seed, 3),
                          DeriveSeed(seed, 4)};
  agent_.Reseed(std::string(AsText(std::as_bytes(std::span(key)))));
}

Cut::Member Member::Clone(GuestTime now) {
  CatchUp(now);
  return {name_, machine_.Clone(), port_, agent_.state(), console_, is_destroyed_};
}

uint64_t Member::Fingerprint(GuestTime now, uint64_t seed) {
  CatchUp(now);
  const std::array<uint64_t, 5> summary = {machine_.fingerprint(), port_.in_flight.size(),
                                           agent_.state().commands_started,
                                           agent_.state().commands.size(), agent_.waiting_bytes()};
  seed = XXH3_64bits_withSeed(&summary, sizeof(summary), seed);
  const size_t links = machine_.version() < 7 ? kMaxMembersBeforeVersion7 : kMaxMembers;
  return XXH3_64bits_withSeed(&port_.sent_to, links * sizeof(port_.sent_to[0]), seed);
}

}  // namespace coppice
