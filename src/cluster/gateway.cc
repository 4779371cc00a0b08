#include "cluster/gateway.h"

#include <xxhash.h>

#include <algorithm>

#include "base/invariant.h"
#include "cluster/cut.h"
#include "cluster/initramfs.h"
#include "cluster/switch.h"
#include "machine/machine.h"
#include "protocol/gateway.h"
#include "protocol/identity.h"

namespace coppice {
namespace {

using protocol::Type;

// Enough for all that the gateway may hold at once. It touches little of it.
constexpr uint64_t kGatewayMemoryBytes = 1_GiB;
constexpr size_t kMaxAnswerBytes = protocol::kMaxHeadBytes + protocol::kMaxBodyBytes;
// The real gateway reads its answers before it asks more than this could be the answers to.
constexpr size_t kMaxUnreadBytes = 2 * protocol::kMaxOpenExchanges * kMaxAnswerBytes;
constexpr size_t kMaxRulesBytes = 64_KiB;
// A client that hangs up in mid-download leaves its sequel due for ever, so the oldest make way.
constexpr int kMaxDueSequels = 4096;

void Send(AgentState& channel, Type type, uint64_t id, std::string_view payload = {}) {
  std::string frame;
  protocol::AppendFrame(type, id, payload, frame);
  channel.to_guest.Push(std::move(frame));
}

size_t RequestBytes(const saved::Gateway& state) {
  size_t bytes = state.partial_request().size();
  for (const saved::Gateway::Exchange& exchange : state.open()) bytes += exchange.request().size();
  return bytes;
}

uint64_t HashOfRequest(std::string_view request) {
  return XXH3_64bits(request.data(), request.size());
}

void NoteDue(saved::Gateway& state, std::string_view sequel) {
  auto& due = *state.mutable_due_sequels();
  if (due.size() == kMaxDueSequels) due.erase(due.begin());
  due.Add(HashOfRequest(sequel));
}

bool TakeIfDue(saved::Gateway& state, std::string_view request) {
  auto& due = *state.mutable_due_sequels();
  const auto found = std::ranges::find(due, HashOfRequest(request));
  if (found == due.end()) return false;
  due.erase(found);
  return true;
}

void Release(AgentState& channel, const saved::Gateway::Exchange& exchange) {
  std::string_view answer = exchange.answer();
  if (answer.empty()) return Send(channel, Type::kCancel, exchange.id());
  while (!answer.empty()) {
    const std::string_view part = answer.substr(0, protocol::kMaxDataBytes);
    Send(channel, Type::kInput, exchange.id(), part);
    answer.remove_prefix(part.size());
  }
  Send(channel, Type::kInputEnd, exchange.id(), exchange.sequel());
  if (!exchange.sequel().empty()) NoteDue(*channel.gateway, exchange.sequel());
}

absl::Status TakeAnswer(AgentState& channel, const Input::Outside::Answer& answer, GuestTime now) {
  saved::Gateway& state = *channel.gateway;
  auto& open = *state.mutable_open();
  const auto exchange = std::ranges::find(open, answer.number(), &saved::Gateway::Exchange::number);
  if (gateway_channel::HeldAt(channel) != now || exchange == open.end() || exchange->answered()) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster is not waiting for the answer to request {}", answer.number()));
  }
  if (answer.bytes().size() > kMaxAnswerBytes ||
      answer.sequel().size() > protocol::kMaxPayloadBytes) {
    return absl::InvalidArgumentError("the answer is too large");
  }
  if (answer.has_failed() && state.rules().agent_acts()) state.set_has_failed_agent(true);
  exchange->set_answered(true);
  exchange->set_answer(answer.bytes());
  exchange->set_sequel(answer.sequel());
  if (!std::ranges::all_of(open, &saved::Gateway::Exchange::answered)) return absl::OkStatus();
  for (const saved::Gateway::Exchange& each : open) Release(channel, each);
  // Clearing it would keep the memory.
  google::protobuf::RepeatedPtrField<saved::Gateway::Exchange>().Swap(&open);
  state.clear_held_at_ns();
  return absl::OkStatus();
}

absl::Status SetRules(saved::Gateway& state, const OutsideRules& rules) {
  if (rules.ByteSizeLong() > kMaxRulesBytes) {
    return absl::InvalidArgumentError("the list of what is allowed has over 64 KiB");
  }
  *state.mutable_rules() = rules;
  return absl::OkStatus();
}

}  // namespace

absl::Status AddGateway(Cut& cut, const std::map<std::string, std::string>& programs,
                        const OutsideRules& rules) {
  if (cut.has_gateway() || cut.members.size() == kMaxMembers) {
    return absl::InvalidArgumentError(fmt::format(
        "a cluster with [outside] has one gateway, and at most {} machines", kMaxMembers - 1));
  }
  const MachineState& first = cut.members.front().machine;
  Image image = ImageOf(first);
  for (const auto& [name, bytes] : programs) AddToInitramfs("coppice/" + name, bytes, 0755, image);

  const MachineConfig config = {
      .memory_bytes = kGatewayMemoryBytes,
      .cpu_gigahertz = first.cycles_per_ns(),
      .mac = kGatewayMac,
      .seed = DeriveSeed(first.random_seed(), cut.members.size()),
      .kernel_arguments = fmt::format("{} ipv6.disable=1 coppice_init={}",
                                      protocol::KernelArguments({.members = {"gateway"}}),
                                      protocol::kGatewayProgram),
      .version = cut.version()};
  ASSIGN_OR_RETURN(MachineState state, PowerOn(image, config));
  Machine machine(std::move(state));
  machine.PowerOff();
  while (machine.now() < cut.instant) machine.RunUntil(cut.instant);
  machine.Reset();

  Cut::Member gateway{.name = std::string(kGatewayName), .machine = machine.Clone()};
  gateway.port.is_gateway = true;
  RETURN_IF_ERROR(SetRules(gateway.agent.gateway.emplace(), rules));
  cut.members.push_back(std::move(gateway));
  return absl::OkStatus();
}

void MoveGatewayToEnd(Cut& cut) {
  const int last = static_cast<int>(cut.members.size()) - 1;
  INVARIANT(last > 0 && cut.members[last - 1].port.is_gateway);
  std::swap(cut.members[last - 1], cut.members[last]);
  for (Cut::Member& member : cut.members) {
    Port& port = member.port;
    for (Port::Counts* counts : {&port.sent_to, &port.delivered_from, &port.dropped_from}) {
      std::swap((*counts)[last - 1], (*counts)[last]);
    }
    for (Frame& frame : port.in_flight) {
      if (frame.source == last - 1) frame.source = last;
    }
  }
}

namespace gateway_channel {

void Receive(AgentState& channel, std::string_view bytes, GuestTime window_end,
             GuestDuration window) {
  saved::Gateway& state = *channel.gateway;
  while (const std::optional<protocol::Frame> frame = channel.from_guest.Next(bytes)) {
    if (frame->type == Type::kOutput) {
      if (RequestBytes(state) + frame->payload.size() > protocol::kMaxOpenExchangeBytes) {
        state.set_is_dropping(true);
      }
      if (!state.is_dropping()) state.mutable_partial_request()->append(frame->payload);
    }
    if (frame->type != Type::kOutputEnd) continue;

    std::string request = std::exchange(*state.mutable_partial_request(), {});
    const bool fits = !state.is_dropping() && channel.to_guest.size() <= kMaxUnreadBytes &&
                      std::cmp_less(state.open_size(), protocol::kMaxOpenExchanges);
    state.clear_is_dropping();
    if (!fits) continue;  // Only a gateway that breaks its protocol gets here.
    if (state.open().empty()) {
      const int64_t windows = (kAnswerDelay + window - GuestDuration(1)) / window;
      state.set_held_at_ns(ToNs(window_end + windows * window));
    }
    state.set_request_count(state.request_count() + 1);
    saved::Gateway::Exchange& exchange = *state.add_open();
    exchange.set_number(state.request_count());
    exchange.set_id(frame->id);
    exchange.set_is_sequel(TakeIfDue(state, request));
    exchange.set_request(std::move(request));
  }
}

absl::Status Apply(AgentState& channel, const Input::Outside& input, GuestTime now) {
  if (input.has_answer()) return TakeAnswer(channel, input.answer(), now);
  if (input.has_agent_acts()) channel.gateway->mutable_rules()->set_agent_acts(input.agent_acts());
  if (!channel.gateway->rules().agent_acts()) channel.gateway->clear_has_failed_agent();
  if (!input.has_allow()) return absl::OkStatus();
  OutsideRules rules = channel.gateway->rules();
  *rules.mutable_allow() = input.allow().names();
  return SetRules(*channel.gateway, rules);
}

GuestTime HeldAt(const AgentState& channel) {
  const saved::Gateway& state = *channel.gateway;
  return state.open().empty() ? GuestTime::max() : GuestTimeFromNs(state.held_at_ns());
}

bool HasFailedAgent(const AgentState& channel) {
  return channel.gateway && channel.gateway->has_failed_agent();
}

bool IsSound(const saved::Gateway& state, GuestTime now, GuestDuration window) {
  const auto fits = [](const saved::Gateway::Exchange& exchange) {
    return exchange.answer().size() <= kMaxAnswerBytes &&
           exchange.sequel().size() <= protocol::kMaxPayloadBytes;
  };
  const auto& open = state.open();
  if (std::cmp_greater(open.size(), protocol::kMaxOpenExchanges) ||
      !std::ranges::all_of(open, fits) || RequestBytes(state) > protocol::kMaxOpenExchangeBytes ||
      state.rules().ByteSizeLong() > kMaxRulesBytes || state.request_count() > ToNs(kEndOfTime) ||
      state.due_sequels_size() > kMaxDueSequels) {
    return false;
  }
  if (open.empty()) return true;
  uint64_t number = state.request_count() - open.size();
  for (const saved::Gateway::Exchange& exchange : open) {
    if (exchange.number() != ++number) return false;
  }
  return state.held_at_ns() >= ToNs(now) && state.held_at_ns() % window.count() == 0 &&
         state.held_at_ns() <= ToNs(now + kAnswerDelay + 2 * window) &&
         !std::ranges::all_of(open, &saved::Gateway::Exchange::answered);
}

}  // namespace gateway_channel
}  // namespace coppice
