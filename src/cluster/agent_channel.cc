#include "cluster/agent_channel.h"

#include <algorithm>

#include "cluster/request.h"
#include "protocol/messages.h"

namespace coppice {
namespace {

using protocol::kWindowBytes;
using protocol::Type;
using Ended = Output::Ended;

// Larger amounts of bytes or nanoseconds count as this, so that no sum overflows.
constexpr uint64_t kUnlimited = uint64_t{1} << 61;

// Until this many outputs wait to be taken, they keep the order in which the guest spoke.
constexpr size_t kMaxOrderedOutputs = 64;

// Of all of a machine's commands together. The host holds each, of up to 256 KiB.
constexpr size_t kMaxEarlyExitParts = 128;

uint64_t Sum(uint64_t a, uint64_t b) { return std::min(a + std::min(b, kUnlimited), kUnlimited); }

bool IsOpened(const AgentState::Command& command) { return command.progress.request().empty(); }

}  // namespace

absl::Status AgentChannel::Apply(const Input& input, GuestTime now) {
  switch (input.kind_case()) {
    case Input::kStart: return Start(input, now);
    case Input::kWrite: return Write(input.write());
    case Input::kSignal:
      return Tell(input.signal().command(), Type::kSignal,
                  protocol::Encode<protocol::Count>(input.signal().signal()));
    case Input::kResize:
      return Tell(input.resize().command(), Type::kResize,
                  protocol::Encode(ToProtocol(input.resize().size())));
    case Input::kGrant:
      if (Command* command = Find(input.grant().command())) {
        saved::CommandProgress& progress = command->progress;
        progress.set_output_limit(Sum(progress.output_limit(), input.grant().bytes()));
        Advance(input.grant().command(), *command);
      }
      return absl::OkStatus();
    case Input::kCancel:
      if (Find(input.cancel().command())) {
        Abort(input.cancel().command(), Ended::CANCELLED, "the command was cancelled");
      }
      return absl::OkStatus();
    default: return absl::InvalidArgumentError("the input is of no known kind");
  }
}

absl::Status AgentChannel::CheckRoom(size_t bytes) const {
  if (waiting_bytes() + bytes <= kMaxWaitingBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "{} bytes are waiting to enter the machine, and {} more would pass the limit of {}: send "
      "them in parts, as the guest takes them",
      waiting_bytes(), bytes, kMaxWaitingBytes));
}

absl::Status AgentChannel::Start(const Input& input, GuestTime now) {
  const Input::Start& start = input.start();
  if (state_.commands.size() >= kMaxCommands) {
    return absl::ResourceExhaustedError(fmt::format(
        "the machine is running {} commands, which is the most: let some end", kMaxCommands));
  }
  const uint64_t number = state_.commands_started + 1;
  ASSIGN_OR_RETURN(std::string request, RequestFrame(start, number, trusts_gateway_));
  RETURN_IF_ERROR(CheckRoom(request.size() + start.input().size()));

  state_.commands_started = number;
  Command& command = state_.commands[number];
  saved::CommandProgress& progress = command.progress;
  progress.set_request(std::move(request));
  progress.set_background(start.background());
  if (start.timeout_ns() != 0) progress.set_deadline_ns(ToNs(now) + Sum(0, start.timeout_ns()));
  if (TakesInput(start)) {
    command.input.Push(start.input());
    progress.set_input_open(start.more_input());
    progress.set_owes_input_end(true);
    progress.set_input_credit(kWindowBytes);
  }
  const uint64_t limit = start.output_bytes() != 0 ? start.output_bytes() : kDefaultOutputBytes;
  progress.set_streaming(start.streaming());
  progress.set_output_credit(kWindowBytes);
  progress.set_output_limit(Sum(0, start.streaming() ? std::max(limit, kWindowBytes) : limit));

  AddOutput(number).mutable_started()->set_sequence(input.sequence());
  Advance(number, command);
  return absl::OkStatus();
}

absl::Status AgentChannel::Write(const Input::Write& write) {
  Command* command = Find(write.command());
  if (!command) return absl::OkStatus();
  if (!command->progress.input_open()) {
    return absl::FailedPreconditionError("the command's input has been closed");
  }
  RETURN_IF_ERROR(CheckRoom(write.bytes().size()));
  command->input.Push(write.bytes());
  command->progress.set_input_open(!write.close());
  Advance(write.command(), *command);
  return absl::OkStatus();
}

absl::Status AgentChannel::Tell(uint64_t number, Type type, std::string_view payload) {
  Command* command = Find(number);
  if (!command) return absl::OkStatus();
  RETURN_IF_ERROR(CheckRoom(payload.size()));
  if (IsOpened(*command)) {
    Send(type, number, payload);
  } else {
    protocol::AppendFrame(type, number, payload, *command->progress.mutable_request());
  }
  return absl::OkStatus();
}

AgentState::Command* AgentChannel::Find(uint64_t number) {
  const auto found = state_.commands.find(number);
  return found == state_.commands.end() ? nullptr : &found->second;
}

void AgentChannel::Reseed(std::string seed) {
  if (state_.greeted) {
    Send(Type::kReseed, 0, seed);
  } else {
    state_.pending_seed = std::move(seed);
  }
}

void AgentChannel::ShiftClock(GuestDuration by) {
  state_.clock_shift = clock_shift() + by;
  if (state_.greeted) AnnounceClockShift();
}

void AgentChannel::AnnounceClockShift() {
  if (!state_.clock_shift) return;
  Send(Type::kClockShift, 0, protocol::Encode<protocol::Nanoseconds>(clock_shift().count()));
}

void AgentChannel::Receive(std::string_view bytes, std::optional<GuestTime> answered_at) {
  while (std::optional<protocol::Frame> frame = state_.from_guest.Next(bytes)) {
    if (frame->type == Type::kHello) {
      Greet(*frame);
    } else if (Command* command = Find(frame->id); command && IsOpened(*command)) {
      Receive(*std::move(frame), *command);
    } else if (frame->type == Type::kEarlyExit || frame->type == Type::kEarlyExitPart) {
      ReceiveEarlyExit(*frame);
    }
    if (answered_at && state_.greeted) NoteAnswer(*answered_at);
  }
}

GuestTime AgentChannel::next_check() const {
  return state_.monitor.NextCheck(state_.commands.empty() ? std::nullopt
                                                          : std::optional(FirstDeadline()));
}

// It is asked again and again, since a ping can be lost with a flood. They must not pile up.
void AgentChannel::Ping(bool again) {
  if (state_.greeted && (!again || state_.to_guest.empty())) Send(Type::kPing, 0);
}

void AgentChannel::NoteAnswer(GuestTime now) {
  const bool was_down = state_.monitor.is_down();
  state_.monitor.NoteAnswer(now);
  if (!was_down) return;
  for (auto& [number, command] : state_.commands) Advance(number, command);
}

void AgentChannel::EndAllAsAgentDown() {
  const char* how = state_.greeted ? "does not answer" : "has not started since it booted";
  while (!state_.commands.empty()) {
    const auto& [number, command] = *state_.commands.begin();
    Abort(number, Ended::AGENT_DOWN,
          fmt::format("the machine is on, but its agent {}. {}", how,
                      IsOpened(command) ? "The request may have run, in whole or in part"
                                        : "The request was not started"));
  }
}

void AgentChannel::RequestBoot(protocol::BootMode mode) {
  if (trusts_gateway_) Send(Type::kHasGateway, 0);
  if (mode == protocol::BootMode::kNormal) return;
  Send(Type::kBootMode, 0, protocol::Encode(static_cast<protocol::Count>(mode)));
}

void AgentChannel::Greet(const protocol::Frame& hello) {
  if (protocol::Decode<protocol::Count>(hello.payload) != protocol::kVersion) return;
  EndOpened(Ended::AGENT_LOST, "the machine's agent restarted while the command was running");
  state_.greeted = true;
  Send(Type::kWelcome, hello.id);
  AnnounceClockShift();
  if (!state_.pending_seed.empty()) Reseed(std::exchange(state_.pending_seed, {}));
  Report(Output::AGENT_READY);
  for (auto& [number, command] : state_.commands) Advance(number, command);
}

void AgentChannel::Receive(protocol::Frame frame, Command& command) {
  saved::CommandProgress& progress = command.progress;
  switch (frame.type) {
    case Type::kOutput:
    case Type::kError:
      if (progress.output_received() + frame.payload.size() > progress.output_credit()) break;
      return ReceiveOutput(std::move(frame), command);
    case Type::kOutputEnd: {
      if (progress.output_ended()) break;
      progress.set_output_ended(true);
      Output::Data& data = *AddOutput(frame.id).mutable_data();
      data.set_offset(progress.output_received());
      return data.set_end(true);
    }
    case Type::kCredit:
      if (const auto bytes = protocol::Decode<protocol::Count>(frame.payload)) {
        // The real agent never gives less than a frame's worth. A false one would have each byte
        // framed by itself, at twelve times its size, and read none.
        const bool is_piling_up = version_ >= 5 && state_.to_guest.size() > 1_MiB;
        const uint64_t least_bytes = is_piling_up ? protocol::kMaxDataBytes : 0;
        progress.set_input_credit(
            Sum(progress.input_credit(), std::max<uint64_t>(*bytes, least_bytes)));
        return Advance(frame.id, command);
      }
      break;
    case Type::kDone:
      if (const auto result = protocol::Decode<protocol::Result>(frame.payload)) {
        return End(frame.id, EndedBy(*result));
      }
      break;
    default: break;
  }
  Abort(frame.id, Ended::AGENT_LOST, "the machine's agent broke its protocol");
}

void AgentChannel::ReceiveOutput(protocol::Frame frame, Command& command) {
  saved::CommandProgress& progress = command.progress;
  const uint64_t offset = progress.output_received();
  const bool too_much = offset + frame.payload.size() > progress.output_limit();
  if (too_much) frame.payload.resize(progress.output_limit() - offset);
  progress.set_output_received(offset + frame.payload.size());

  if (!frame.payload.empty()) {
    Output::Data& data = *OutputToExtend(frame.id, frame.type).mutable_data();
    data.set_is_stderr(frame.type == Type::kError);
    data.mutable_bytes()->append(frame.payload);
    data.set_offset(progress.output_received() - data.bytes().size());
  }

  if (!too_much) return Advance(frame.id, command);
  Abort(frame.id, Ended::OUTPUT_LIMIT,
        fmt::format("the command was killed for writing over {} bytes of output: send it to a "
                    "file, or stream it",
                    progress.output_limit()));
}

// It must leave the state alone, since earlier builds run the same machine versions and ignore it.
void AgentChannel::ReceiveEarlyExit(const protocol::Frame& frame) {
  const auto exit = protocol::Decode<protocol::EarlyExit>(frame.payload);
  const Command* command = exit ? Find(exit->id) : nullptr;
  if (!exit || !command || !IsOpened(*command) || !command->progress.streaming()) return;
  const bool partial = frame.type == Type::kEarlyExitPart;
  if (partial) {
    // A command's first is always taken, since that tells of its exit.
    if (early_exit_parts_.size() >= kMaxEarlyExitParts && early_exit_parts_.contains(exit->id))
      return;
    early_exit_parts_.insert(exit->id);
  } else if (!exited_early_.insert(exit->id).second) {
    return;
  }
  const auto copy = [](const protocol::Tail& from, Output::EarlyExit::Tail& to) {
    to.set_offset(from.offset);
    to.set_bytes(from.bytes);
  };
  Output::EarlyExit& output = *AddOutput(exit->id).mutable_early_exit();
  *output.mutable_ended() = EndedBy(exit->result);
  output.set_partial(partial);
  copy(exit->output, *output.mutable_output());
  copy(exit->error, *output.mutable_error());
}

void AgentChannel::Advance(uint64_t number, Command& command) {
  if (!state_.greeted || state_.monitor.is_down()) return;
  saved::CommandProgress& progress = command.progress;
  state_.to_guest.Push(std::exchange(*progress.mutable_request(), {}));

  const uint64_t sent_before = progress.input_sent();
  while (!command.input.empty() && progress.input_sent() < progress.input_credit()) {
    const std::string bytes = command.input.Front(
        std::min(protocol::kMaxDataBytes, progress.input_credit() - progress.input_sent()));
    command.input.Pop(bytes.size());
    progress.set_input_sent(progress.input_sent() + bytes.size());
    Send(Type::kInput, number, bytes);
  }
  if (progress.input_open()) {
    if (progress.input_sent() != sent_before) {
      Output& output = OutputToExtend(number, Type::kCredit);
      output.mutable_consumed()->set_total_bytes(progress.input_sent());
    }
  } else if (command.input.empty() && progress.owes_input_end()) {
    progress.set_owes_input_end(false);
    Send(Type::kInputEnd, number);
  }

  // Credit goes in large steps, except for the last before a stream must wait for its reader.
  const uint64_t ceiling = progress.streaming() ? progress.output_limit() : kUnlimited;
  const uint64_t credit = std::min(progress.output_received() + kWindowBytes, ceiling);
  if (credit <= progress.output_credit()) return;
  const uint64_t step = credit - progress.output_credit();
  if (step < kWindowBytes / 4 && credit != ceiling) return;
  progress.set_output_credit(credit);
  Send(Type::kCredit, number, protocol::Encode(static_cast<protocol::Count>(step)));
}

void AgentChannel::Send(Type type, uint64_t number, std::string_view payload) {
  std::string frame;
  protocol::AppendFrame(type, number, payload, frame);
  state_.to_guest.Push(std::move(frame));
}

void AgentChannel::Disconnect(std::string_view why) {
  EndOpened(Ended::MACHINE_STOPPED, why);
  state_.greeted = false;
  state_.from_guest = {};
}

void AgentChannel::EndAll(std::string_view why) {
  state_.monitor = {};
  Disconnect(why);
  while (!state_.commands.empty()) {
    End(state_.commands.begin()->first, EndedBy(Ended::MACHINE_STOPPED, why));
  }
}

bool AgentChannel::HoldsTimeouts() const {
  return state_.monitor.is_down() || (state_.greeted && state_.monitor.awaits_answer());
}

bool AgentChannel::Expire(GuestTime instant) {
  if (HoldsTimeouts()) return false;
  const size_t count_before = state_.commands.size();
  for (auto next = state_.commands.begin(); next != state_.commands.end();) {
    const auto& [number, command] = *next++;
    const uint64_t deadline_ns = command.progress.deadline_ns();
    if (deadline_ns == 0 || deadline_ns >= ToNs(instant)) continue;
    Abort(number, Ended::TIMED_OUT,
          IsOpened(command) ? "the command timed out, and was killed"
                            : "the command timed out while the machine was still booting");
  }
  return state_.commands.size() != count_before;
}

GuestTime AgentChannel::next_deadline() const {
  return HoldsTimeouts() ? GuestTime::max() : FirstDeadline();
}

GuestTime AgentChannel::FirstDeadline() const {
  GuestTime next = GuestTime::max();
  for (const auto& [number, command] : state_.commands) {
    const uint64_t deadline_ns = command.progress.deadline_ns();
    if (deadline_ns != 0) next = std::min(next, GuestTimeFromNs(deadline_ns));
  }
  return next;
}

int AgentChannel::awaited_commands(uint64_t after) const {
  return static_cast<int>(std::ranges::count_if(state_.commands, [&](const auto& entry) {
    const saved::CommandProgress& progress = entry.second.progress;
    const bool waits_for_reader =
        progress.streaming() && progress.output_received() == progress.output_limit();
    return entry.first > after && !progress.background() && !waits_for_reader;
  }));
}

size_t AgentChannel::waiting_bytes() const {
  size_t bytes = state_.to_guest.size();
  for (const auto& [number, command] : state_.commands) {
    bytes += command.progress.request().size() + command.input.size();
  }
  return bytes;
}

size_t AgentChannel::memory_bytes() const {
  size_t bytes = state_.to_guest.memory_bytes();
  if (state_.gateway) bytes += state_.gateway->ByteSizeLong();
  for (const auto& [number, command] : state_.commands) {
    bytes += command.progress.request().size() + command.input.memory_bytes();
  }
  return bytes;
}

void AgentChannel::Report(Output::Change change) {
  if (outputs_.empty() || !outputs_.back().has_change() || outputs_.back().change() != change) {
    AddOutput(0).set_change(change);
  }
}

Output& AgentChannel::OutputToExtend(uint64_t number, Type type) {
  const auto latest = latest_outputs_.find({number, type});
  if (latest != latest_outputs_.end() && !outputs_.empty()) {
    const bool continues = type != Type::kCredit && latest->second + 1 == outputs_.size();
    if (continues || outputs_.size() >= kMaxOrderedOutputs) return outputs_[latest->second];
  }
  Output& output = AddOutput(number);
  latest_outputs_[{number, type}] = outputs_.size() - 1;
  return output;
}

Output& AgentChannel::AddOutput(uint64_t number) {
  if (outputs_.empty()) latest_outputs_.clear();
  Output& output = outputs_.emplace_back();
  output.set_command(number);
  return output;
}

void AgentChannel::End(uint64_t number, Ended ended) {
  *AddOutput(number).mutable_ended() = std::move(ended);
  state_.commands.erase(number);
  exited_early_.erase(number);
  early_exit_parts_.erase(number);
}

void AgentChannel::Abort(uint64_t number, Ended::Reason reason, std::string_view why) {
  if (IsOpened(state_.commands.at(number))) Send(Type::kCancel, number);
  End(number, EndedBy(reason, why));
}

void AgentChannel::EndOpened(Ended::Reason reason, std::string_view why) {
  state_.to_guest = {};
  for (auto next = state_.commands.begin(); next != state_.commands.end();) {
    const auto& [number, command] = *next++;
    if (IsOpened(command)) End(number, EndedBy(reason, why));
  }
}

}  // namespace coppice
