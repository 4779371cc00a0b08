#pragma once

#include <optional>

#include "base/units.h"
#include "cluster/saved.pb.h"
#include "protocol/boot.h"

namespace coppice {

// Decides when to ask a machine's agent whether it is there, and when to give up on it. It goes by
// guest time alone and is part of the cut, so siblings and replays decide alike. Machine version 2
// has none.
//
// An agent that could run would do so before its machine idles. So idle time counts against it much
// sooner than busy time does.
class AgentMonitor {
 public:
  static constexpr GuestDuration kAskAfter = std::chrono::seconds(5);
  // So that a command is reported as timed out only if the agent was there to run it.
  static constexpr GuestDuration kAskBeforeTimeout = std::chrono::milliseconds(20);
  // Longer than an agent takes to undo a SIGSTOP, or init to start one that systemd has not.
  static constexpr GuestDuration kLongestIdleSilence = std::chrono::seconds(15);
  static constexpr GuestDuration kLongestSilence = std::chrono::seconds(60);
  // Also how long a new command waits for an agent that is known to be down.
  static constexpr GuestDuration kCheckEvery = std::chrono::seconds(1);

  // A machine's clock, and how much of it the machine has spent idle.
  struct Clock {
    GuestTime now;
    GuestDuration idle;
  };

  AgentMonitor() = default;
  explicit AgentMonitor(saved::AgentMonitor state) : state_(std::move(state)) {}
  const saved::AgentMonitor& state() const { return state_; }

  // The agent has been asked, or is booting, and has said nothing since.
  bool awaits_answer() const { return state_.asked(); }
  bool is_down() const { return state_.down(); }

  // When Check is due. `timeout` is the earliest of the commands', if there are any commands.
  GuestTime NextCheck(std::optional<GuestTime> timeout) const;
  // The agent has just been asked, perhaps not for the first time. It may now be found down.
  void Check(Clock clock);

  // A command has started on a machine that had none.
  void NoteFirstCommand(GuestTime now);
  void NoteAnswer(GuestTime now);

  // After a power cycle, the boot is on trial until its agent answers.
  void BeginTrial(protocol::BootMode mode, Clock clock);
  // The mode to try next if this boot fails.
  std::optional<protocol::BootMode> fallback() const;
  // The guest has rebooted itself. Returns whether it keeps doing so without starting its agent.
  bool NoteReboot(bool agent_had_started, GuestTime now);

 private:
  void BeginWaiting(Clock clock);

  saved::AgentMonitor state_;
};

}  // namespace coppice
