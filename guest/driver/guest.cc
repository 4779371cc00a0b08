#include "driver/guest.h"

#include <algorithm>

#include "protocol/identity.h"

namespace coppice {

MachineConfig Guest::DefaultConfig() {
  return {.memory_bytes = 4_GiB,
          .disk_bytes = 16_GiB,
          .mac = {2, 0, 0, 0, 0, 1},
          .seed = 1,
          .kernel_arguments = protocol::KernelArguments({})};
}

absl::StatusOr<Guest> Guest::Boot(const Image& image, const MachineConfig& config,
                                  CodeCache* code_cache) {
  ASSIGN_OR_RETURN(MachineState state, PowerOn(image, config));
  Guest guest(std::move(state), code_cache);
  if (guest.RunUntil([&] { return guest.agent_.greetings() > 0; })) return guest;
  return absl::UnavailableError("the agent never answered. The console says:\n" + guest.console_);
}

Guest::Guest(MachineState state, CodeCache* code_cache)
    : code_cache_(code_cache), machine_(std::move(state), code_cache) {}

Guest Guest::Fork() {
  Guest fork(machine_.Clone(), code_cache_);
  fork.agent_ = agent_;
  return fork;
}

Reply Guest::Exec(std::string script, GuestDuration timeout) {
  const protocol::Command command{.arguments = {"sh", "-c", std::move(script)},
                                  .timeout_ns = static_cast<uint64_t>(timeout.count())};
  return Wait(Start(command), timeout + kPatience);
}

uint64_t Guest::Start(const protocol::Command& command) {
  return agent_.Open(protocol::Type::kExec, protocol::Encode(command));
}

Reply Guest::Wait(uint64_t id, GuestDuration patience) {
  RunUntil([&] { return agent_.reply(id).result.has_value(); }, patience);
  return agent_.Take(id);
}

bool Guest::RunUntil(absl::FunctionRef<bool()> condition, GuestDuration patience) {
  const GuestTime deadline = machine_.now() + patience;
  while (!condition()) {
    if (machine_.now() >= deadline || machine_.power() != Power::kOn) return false;
    Step(deadline);
  }
  return true;
}

void Guest::RunFor(GuestDuration duration) {
  RunUntil([] { return false; }, duration);
}

void Guest::Step(GuestTime deadline) {
  agent_.unsent().erase(0, machine_.DeliverToAgent(agent_.unsent()));
  const GuestTime busy = std::min(machine_.next_activity(), deadline);
  const GuestTime limit = busy - busy.time_since_epoch() % kStep + kStep;
  for (Stop stop = Stop::kOutboxFull; stop != Stop::kReachedLimit;) {
    stop = run ? run(machine_, limit) : machine_.RunUntil(limit);
    if (stop == Stop::kRebooted || stop == Stop::kPoweredOff || stop == Stop::kPanicked) {
      last_power_event_ = stop;
    }
    const Outbox sent = std::exchange(machine_.outbox(), {});
    console_ += sent.console;
    agent_.Receive(sent.agent);
  }
}

}  // namespace coppice
