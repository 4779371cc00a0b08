// What a hostile agent can say to the host, mixed with what clients can ask of it.

#include <map>

#include "cluster/agent_channel.h"
#include "cluster/cut.h"
#include "fuzz/fuzz.h"
#include "fuzz/machine/arena.h"
#include "protocol/messages.h"

namespace coppice {

using namespace riscv;

namespace {

// Follows the outputs as a client would.
class Client {
 public:
  void Take(std::vector<Output>& outputs) {
    for (const Output& output : std::exchange(outputs, {})) {
      Require(Output().ParseFromString(output.SerializeAsString()), "an output does not parse");
      if (!output.has_change()) Follow(output.command(), output);
    }
  }

  size_t running() const { return running_.size(); }
  const std::map<uint64_t, std::string>& finished() const { return finished_; }

 private:
  void Follow(uint64_t command, const Output& output) {
    if (output.has_started()) {
      Require(!finished_.contains(command) && running_.emplace(command, "").second,
              "command {} started twice", command);
    }
    Require(running_.contains(command), "command {} is not running, but has output", command);
    std::string& bytes = running_[command];
    if (output.has_data()) {
      Require(output.data().offset() == bytes.size(), "command {} skips output", command);
      bytes += output.data().bytes();
    }
    if (output.has_ended()) {
      finished_[command] = bytes + output.ended().SerializeAsString();
      running_.erase(command);
    }
  }

  std::map<uint64_t, std::string> running_;
  std::map<uint64_t, std::string> finished_;
};

// Whatever a guest can bring about, a checkpoint must be able to hold.
AgentState SavedAndLoaded(const AgentState& agent) {
  static Cut& cut = *[] {
    Dice dice(0);
    return new Cut{.window = kDefaultWindow, .members = {{"m", arena::Make(*new Pool, 0, dice)}}};
  }();
  cut.members[0].agent = agent;
  const absl::StatusOr<Cut> loaded = CutFromStateFiles(ToStateFiles(cut));
  Require(loaded.ok(), "a cut does not load: {}", loaded.status().ToString());
  return loaded->members[0].agent;
}

template <typename... Messages>
void DecodeAsEach(std::string_view payload) {
  const auto same = [&](const auto& message) {
    return !message || protocol::Encode(*message) == payload;
  };
  Require((same(protocol::Decode<Messages>(payload)) && ...), "a payload has two spellings");
}

std::string Speech(Tape& tape) {
  using protocol::Type;
  std::string stream;
  const uint8_t how = tape.Byte();
  const uint64_t id = how / 8 % 4;
  switch (how % 8) {
    case 0: return std::string(tape.Piece());
    case 1: return tape.Run(2_KiB);
    case 2:
      protocol::AppendFrame(Type::kHello, id, protocol::Encode(protocol::kVersion), stream);
      break;
    case 3:
      protocol::AppendFrame(how & 32 ? Type::kOutput : Type::kError, id,
                            std::string(tape.Byte() * 1_KiB, 'y'), stream);
      break;
    case 4: {
      const protocol::Result result = {static_cast<protocol::Outcome>(tape.Byte() % 5),
                                       static_cast<uint32_t>(Dice(tape.Byte()).Edgy()),
                                       std::string(tape.Take(how / 32))};
      protocol::AppendFrame(Type::kDone, id, protocol::Encode(result), stream);
      break;
    }
    case 5:
      protocol::AppendFrame(Type::kCredit, id,
                            protocol::Encode<protocol::Count>(Dice(tape.Byte()).Edgy()), stream);
      break;
    default:
      const auto type = static_cast<Type>(tape.Byte() % 20);
      const std::string_view payload = tape.Take(tape.Byte() % 32);
      DecodeAsEach<protocol::Command, protocol::FileTarget, protocol::Result>(payload);
      protocol::AppendFrame(type, id, payload, stream);
  }
  return stream;
}

void FillStart(Dice& dice, Input::Start& start) {
  const std::string text = dice.OneIn(16) ? std::string(1, '\0') : "text";
  switch (dice.Below(8)) {
    case 0: start.mutable_read_file()->set_path(text); break;
    case 1: start.mutable_write_file()->set_path(text); break;
    case 2: start.mutable_connect()->set_port(dice.Edgy()); break;
    case 3: start.mutable_connect()->set_socket(text); break;
    case 4: start.mutable_run()->mutable_terminal()->set_rows(dice.Edgy()); [[fallthrough]];
    default: start.mutable_run()->add_arguments(text);
  }
  if (dice.OneIn(2)) start.mutable_input()->resize(dice.Below(dice.OneIn(8) ? 600_KiB : 100));
  start.set_more_input(dice.OneIn(2));
  start.set_streaming(dice.OneIn(2));
  start.set_background(dice.OneIn(4));
  start.set_timeout_ns(dice.Pick({uint64_t{0}, dice.Below(500), dice.Edgy()}));
  start.set_output_bytes(dice.Pick({uint64_t{0}, dice.Below(100_KiB), dice.Edgy()}));
}

Input AnyInput(Tape& tape) {
  Input input;
  Dice dice(tape.Number(2));
  const auto name_one = [&](auto* request) {
    request->set_command(dice.Below(4));
    return request;
  };
  switch (dice.Below(10)) {
    case 0: name_one(input.mutable_write())->set_close(true); break;
    case 1: name_one(input.mutable_write())->mutable_bytes()->resize(dice.Below(300_KiB)); break;
    case 2:
      name_one(input.mutable_grant());
      input.mutable_grant()->set_bytes(dice.Edgy());
      break;
    case 3: name_one(input.mutable_signal()); break;
    case 4: name_one(input.mutable_resize()); break;
    case 5: name_one(input.mutable_cancel()); break;
    default: FillStart(dice, *input.mutable_start());
  }
  return input;
}

}  // namespace

// Two channels hear the same. The second hears it in other pieces, has its outputs taken at other
// times, and is saved and loaded on the way, none of which may show.
void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer quiet;
  std::array channels = {AgentChannel({}), AgentChannel({})};
  std::array<Client, 2> clients;
  auto& [plain, twin] = channels;
  GuestTime now;
  const auto both = [&](auto act) { std::ranges::for_each(channels, act); };

  for (Tape tape(input); !tape.empty();) {
    switch (const uint8_t action = tape.Byte(); action % 16) {
      case 0:
      case 1:
      case 2: {
        const Input request = AnyInput(tape);
        Require(plain.Apply(request, now) == twin.Apply(request, now), "the answers differ");
        break;
      }
      case 3:
        now += GuestDuration(tape.Byte());
        both([&](AgentChannel& it) { it.Expire(now); });
        Require(plain.next_deadline() >= now, "a command has outlived its deadline");
        break;
      case 4: both([](AgentChannel& it) { it.Disconnect("rebooted"); }); break;
      case 5: both([](AgentChannel& it) { it.Reseed("seed"); }); break;
      case 6:
        clients[1].Take(twin.outputs());
        twin = AgentChannel(SavedAndLoaded(twin.state()));
        break;
      case 7: {
        const size_t bytes = std::min<size_t>(tape.Byte() << action / 16, plain.to_guest().size());
        Require(plain.to_guest().Front(bytes) == twin.to_guest().Front(bytes), "the guests differ");
        both([&](AgentChannel& it) { it.to_guest().Pop(bytes); });
        break;
      }
      default:
        const std::string stream = Speech(tape);
        const size_t split = std::min<size_t>(action / 16, stream.size());
        plain.Receive(stream);
        twin.Receive(stream.substr(0, split));
        twin.Receive(stream.substr(split));
    }
    clients[0].Take(plain.outputs());
    Require(clients[0].running() == plain.state().commands.size(), "a command has been lost");
    Require(plain.state().from_guest.partial.size() < 3 * protocol::kMaxPayloadBytes,
            "a frame grows without bound");
    Require(plain.waiting_bytes() == twin.waiting_bytes() &&
                plain.awaited_commands() == twin.awaited_commands(),
            "the channels differ");
  }

  for (const int i : {0, 1}) {
    channels[i].EndAll("off");
    clients[i].Take(channels[i].outputs());
    Require(clients[i].running() == 0, "a command never ends");
  }
  Require(clients[0].finished() == clients[1].finished(), "the outputs differ");
}

}  // namespace coppice
