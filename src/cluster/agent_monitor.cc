#include "cluster/agent_monitor.h"

#include <algorithm>

namespace coppice {

using protocol::BootMode;

GuestTime AgentMonitor::NextCheck(std::optional<GuestTime> timeout) const {
  if (!timeout && (is_down() || !awaits_answer())) return GuestTime::max();
  if (awaits_answer()) return GuestTimeFromNs(state_.check_ns());
  const GuestTime quiet_since = GuestTimeFromNs(state_.quiet_since_ns());
  const GuestTime before_timeout = *timeout - kAskBeforeTimeout;
  const GuestTime regular = quiet_since + kAskAfter;
  return before_timeout > quiet_since ? std::min(before_timeout, regular) : regular;
}

void AgentMonitor::Check(Clock clock) {
  if (!awaits_answer()) BeginWaiting(clock);
  state_.set_check_ns(ToNs(clock.now + kCheckEvery));
  if (clock.now - GuestTimeFromNs(state_.quiet_since_ns()) >= kLongestSilence ||
      clock.idle - GuestDuration(state_.idle_ns()) >= kLongestIdleSilence) {
    state_.set_down(true);
  }
}

void AgentMonitor::BeginWaiting(Clock clock) {
  state_.set_asked(true);
  state_.set_quiet_since_ns(ToNs(clock.now));
  state_.set_idle_ns(clock.idle.count());
  state_.set_check_ns(ToNs(clock.now + kCheckEvery));
}

void AgentMonitor::NoteFirstCommand(GuestTime now) {
  if (is_down()) state_.set_check_ns(ToNs(now + kCheckEvery));
  if (!awaits_answer()) state_.set_quiet_since_ns(ToNs(now));
}

void AgentMonitor::NoteAnswer(GuestTime now) {
  state_.Clear();
  state_.set_quiet_since_ns(ToNs(now));
}

void AgentMonitor::BeginTrial(BootMode mode, Clock clock) {
  state_.Clear();
  BeginWaiting(clock);
  if (mode != BootMode::kDiskless) state_.set_fallback(static_cast<uint32_t>(mode) + 1);
}

std::optional<BootMode> AgentMonitor::fallback() const {
  if (state_.fallback() == 0) return std::nullopt;
  return BootMode{state_.fallback()};
}

// A sound system may reboot once while it starts, to finish a repair or an upgrade.
bool AgentMonitor::NoteReboot(bool agent_had_started, GuestTime now) {
  if (agent_had_started) {
    NoteAnswer(now);
    return false;
  }
  const bool again = state_.rebooted_itself();
  state_.set_rebooted_itself(true);
  return again;
}

}  // namespace coppice
