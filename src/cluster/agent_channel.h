#pragma once

#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cluster/agent_state.h"
#include "cluster/messages.pb.h"
#include "machine/version.h"

namespace coppice {

// Runs one machine's commands, by speaking to its agent. It trusts nothing that the guest says, and
// ends every command exactly once, whatever becomes of the agent.
//
// What it tells the guest depends only on the inputs and on what the guest has said, never on when
// outputs are taken. So a slow client can hold a guest up only through an input, which is recorded.
class AgentChannel {
 public:
  static constexpr size_t kMaxCommands = 1000;
  static constexpr size_t kMaxWaitingBytes = 64_MiB;
  static constexpr uint64_t kDefaultOutputBytes = 16_MiB;

  explicit AgentChannel(AgentState state, MachineVersion version = kNewestMachineVersion)
      : state_(std::move(state)), version_(version) {}

  // For the inputs that start a command or name one. One that is refused changes nothing.
  absl::Status Apply(const Input& input, GuestTime now);
  void Reseed(std::string seed);
  // The guest is told at once, or else when its agent next greets.
  void ShiftClock(GuestDuration by);
  GuestDuration clock_shift() const { return state_.clock_shift.value_or(GuestDuration()); }
  // Call it when a boot begins, so that init reads it.
  void AnnounceClockShift();
  // Its cluster has a gateway, which its commands must trust.
  void TrustGateway() { trusts_gateway_ = true; }

  // With `answered_at`, each frame from an agent that has been greeted is an answer to the monitor.
  // Nothing depends on how the stream is divided among calls.
  void Receive(std::string_view bytes, std::optional<GuestTime> answered_at = {});
  ByteQueue& to_guest() { return state_.to_guest; }

  // Gives up the commands that the agent may have seen, and all that it has yet to read.
  void EndOpened(Output::Ended::Reason reason, std::string_view why);
  // The machine has rebooted. Commands that its last agent never saw will go to the next.
  void Disconnect(std::string_view why);
  // The machine is off.
  void EndAll(std::string_view why);
  // Ends the commands whose deadline is before `instant`. Returns whether there were any. While the
  // agent's answer is awaited none ends, since it is not yet known whether a command was to blame.
  bool Expire(GuestTime instant);

  // The channel tells the monitor only of answers. Its owner does the rest, and calls these for it.
  AgentMonitor& monitor() { return state_.monitor; }
  GuestTime next_check() const;
  void Ping(bool again);
  void EndAllAsAgentDown();
  // For a machine that has just been reset.
  void RequestBoot(protocol::BootMode mode);

  GuestTime next_deadline() const;
  int awaited_commands(uint64_t after = 0) const;  // Of those with a higher number.
  size_t waiting_bytes() const;
  size_t memory_bytes() const;  // That those take.
  const AgentState& state() const { return state_; }
  // Null unless the machine is a gateway, whose channel is run by gateway.h.
  AgentState* of_gateway() { return state_.gateway ? &state_ : nullptr; }

  // Without their instant and machine. The caller takes all of them out at once. However the guest
  // frames what it says, there are only a few for each command.
  std::vector<Output>& outputs() { return outputs_; }
  void Report(Output::Change change);

 private:
  using Command = AgentState::Command;

  bool HoldsTimeouts() const;
  GuestTime FirstDeadline() const;
  absl::Status CheckRoom(size_t bytes) const;
  absl::Status Start(const Input& input, GuestTime now);
  absl::Status Write(const Input::Write& write);
  absl::Status Tell(uint64_t number, protocol::Type type, std::string_view payload);
  Command* Find(uint64_t number);

  void NoteAnswer(GuestTime now);
  void Greet(const protocol::Frame& hello);
  void Receive(protocol::Frame frame, Command& command);
  void ReceiveOutput(protocol::Frame frame, Command& command);
  void ReceiveEarlyExit(const protocol::Frame& frame);

  // Sends the agent whatever it may now have for this command: the request, input and credit.
  void Advance(uint64_t number, Command& command);
  void Send(protocol::Type type, uint64_t number, std::string_view payload = {});

  Output& AddOutput(uint64_t number);
  // The untaken output into which the next of this type for this command goes, which may be new.
  Output& OutputToExtend(uint64_t number, protocol::Type type);
  void End(uint64_t number, Output::Ended ended);
  void Abort(uint64_t number, Output::Ended::Reason reason, std::string_view why);

  AgentState state_;
  MachineVersion version_;
  bool trusts_gateway_ = false;
  std::vector<Output> outputs_;
  std::map<std::pair<uint64_t, protocol::Type>, size_t> latest_outputs_;  // Indexes in outputs_.
  std::set<uint64_t> exited_early_;           // So that a guest cannot repeat that without end.
  std::multiset<uint64_t> early_exit_parts_;  // A command's number for each. They are limited too.
};

}  // namespace coppice
