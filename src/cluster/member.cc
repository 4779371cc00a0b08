#include "cluster/member.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/invariant.h"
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
  agent_.Receive(bytes.substr(0, kBytesFromAgentPerWindow - agent_bytes_),
                 has_monitor() ? std::optional(WindowEnd()) : std::nullopt);
  agent_bytes_ += bytes.size();
  if (agent_bytes_ > kBytesFromAgentPerWindow) {
    agent_.EndOpened(Output::Ended::AGENT_LOST, "the machine flooded its agent's channel");
  }
}

void Member::NotePower(Stop stop) {
  if (stop == Stop::kRebooted) {
    agent_.Report(Output::REBOOTED);
    agent_.Disconnect("the machine rebooted while the command was running");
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
  if (input.has_reset()) {
    CatchUp(now);
    using protocol::BootMode;
    PowerCycle(input.reset().rescue() ? BootMode::kRescue : BootMode::kNormal, now);
    return absl::OkStatus();
  }
  if (input.has_crash()) {
    CatchUp(now);
    machine_.PowerOff();
    agent_.Report(Output::POWERED_OFF);
    agent_.EndAll("the machine crashed while the command was running");
    return absl::OkStatus();
  }
  const bool had_no_command = agent_.state().commands.empty();
  RETURN_IF_ERROR(agent_.Apply(input, now));
  if (has_monitor() && had_no_command && input.has_start()) agent_.monitor().NoteFirstCommand(now);
  if (machine_.power() == Power::kOff) {
    agent_.EndAll("the machine is powered off: reboot it first");
  } else if (machine_.power() == Power::kPanicked) {
    agent_.EndAll("the machine's kernel has panicked: its console says why; reboot it first");
  }
  return absl::OkStatus();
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
  return {name_, machine_.Clone(), port_, agent_.state(), console_};
}

uint64_t Member::Fingerprint(GuestTime now, uint64_t seed) {
  CatchUp(now);
  const std::array<uint64_t, 5> summary = {machine_.fingerprint(), port_.in_flight.size(),
                                           agent_.state().commands_started,
                                           agent_.state().commands.size(), agent_.waiting_bytes()};
  seed = XXH3_64bits_withSeed(&summary, sizeof(summary), seed);
  return XXH3_64bits_withSeed(&port_.sent_to, sizeof(port_.sent_to), seed);
}

}  // namespace coppice
