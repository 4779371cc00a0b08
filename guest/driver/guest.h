#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <string>

#include "driver/agent_client.h"
#include "machine/boot.h"
#include "machine/machine.h"

namespace coppice {

// One machine that runs an image, driven through its agent on the calling thread, for tests and
// benchmarks. Time moves only inside these calls, and frames that it sends go nowhere.
class Guest {
 public:
  // Bytes cross the channel at multiples of this, as they do in a cluster.
  static constexpr GuestDuration kStep = std::chrono::microseconds(200);
  static constexpr GuestDuration kPatience = std::chrono::minutes(5);

  // 4 GiB of memory, 16 GiB of disk, and the identity of a lone member named m0.
  static MachineConfig DefaultConfig();

  // Returns once the agent has said hello.
  static absl::StatusOr<Guest> Boot(const Image& image,
                                    const MachineConfig& config = DefaultConfig(),
                                    CodeCache* code_cache = nullptr);

  explicit Guest(MachineState state, CodeCache* code_cache = nullptr);
  // An exact copy, open requests included.
  Guest Fork();

  // Runs `sh -c script` to its end.
  Reply Exec(std::string script, GuestDuration timeout = kPatience);
  // Starts a command, and returns its request's id.
  uint64_t Start(const protocol::Command& command);
  // Runs until that request is done, or for `patience`, and returns what came.
  Reply Wait(uint64_t id, GuestDuration patience = kPatience);

  // False if `patience` ran out or the machine is off.
  bool RunUntil(absl::FunctionRef<bool()> condition, GuestDuration patience = kPatience);
  void RunFor(GuestDuration duration);

  // If set, it is called in place of Machine::RunUntil, and may break the run up, or swap the
  // machine for a clone that has taken over its outbox.
  std::function<Stop(Machine&, GuestTime limit)> run;

  Machine& machine() { return machine_; }
  AgentClient& agent() { return agent_; }
  const std::string& console() const { return console_; }
  // The last Stop that was about power, or else kReachedLimit.
  Stop last_power_event() const { return last_power_event_; }

 private:
  void Step(GuestTime deadline);

  CodeCache* code_cache_;
  Machine machine_;
  AgentClient agent_;
  std::string console_;
  Stop last_power_event_ = Stop::kReachedLimit;
};

}  // namespace coppice
