#include "cluster/request.h"

#include <algorithm>

#include "protocol/frame.h"
#include "protocol/gateway.h"

namespace coppice {
namespace {

using protocol::Type;

constexpr size_t kMaxMessageBytes = 4096;
constexpr uint32_t kMaxPort = 65535;
constexpr int kSignalledExitCode = 128;

absl::StatusOr<std::string> Framed(Type type, uint64_t command, const std::string& payload) {
  if (payload.size() > protocol::kMaxPayloadBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the command is {} bytes long and the most is {}: pass its data as input",
                    payload.size(), protocol::kMaxPayloadBytes));
  }
  std::string frame;
  protocol::AppendFrame(type, command, payload, frame);
  return frame;
}

// Linux would take it for the end, and so run another command, or open another file.
bool HasNul(const Input::Start& start) {
  const auto has_nul = [](const std::string& text) { return text.find('\0') != std::string::npos; };
  return std::ranges::any_of(start.run().arguments(), has_nul) ||
         std::ranges::any_of(start.run().environment(), has_nul) ||
         has_nul(start.run().directory()) || has_nul(start.read_file().path()) ||
         has_nul(start.write_file().path()) || has_nul(start.connect().socket());
}

void AddTrustVariables(std::vector<std::string>& environment) {
  for (const std::string_view name : protocol::kTrustVariables) {
    const std::string prefix = fmt::format("{}=", name);
    const auto sets_it = [&](const std::string& each) { return each.starts_with(prefix); };
    if (std::ranges::none_of(environment, sets_it)) {
      environment.push_back(prefix + protocol::kTrustStore);
    }
  }
}

}  // namespace

bool TakesInput(const Input::Start& start) {
  if (start.has_read_file()) return false;
  return !start.has_run() || start.run().has_terminal() || start.more_input() ||
         !start.input().empty();
}

absl::StatusOr<std::string> RequestFrame(const Input::Start& start, uint64_t command,
                                         bool has_gateway) {
  if (HasNul(start)) {
    return absl::InvalidArgumentError(
        "a command, variable or path cannot hold a NUL byte: pass such data as input");
  }
  switch (start.kind_case()) {
    case Input::Start::kRun: {
      const Input::Start::Run& run = start.run();
      if (run.arguments().empty()) return absl::InvalidArgumentError("the command is empty");
      // We keep the timeout ourselves, so that it holds even if the guest hangs.
      protocol::Command payload{
          .arguments = {run.arguments().begin(), run.arguments().end()},
          .environment = {run.environment().begin(), run.environment().end()},
          .directory = run.directory(),
          .has_input = TakesInput(start),
          .terminal = run.has_terminal() ? ToProtocol(run.terminal()) : protocol::TerminalSize()};
      if (has_gateway) AddTrustVariables(payload.environment);
      return Framed(Type::kExec, command, protocol::Encode(payload));
    }
    case Input::Start::kReadFile: return Framed(Type::kReadFile, command, start.read_file().path());
    case Input::Start::kWriteFile:
      return Framed(Type::kWriteFile, command,
                    protocol::Encode(protocol::FileTarget{.path = start.write_file().path(),
                                                          .mode = start.write_file().mode()}));
    case Input::Start::kConnect: {
      const std::string& socket = start.connect().socket();
      if (!socket.empty()) return Framed(Type::kConnectSocket, command, socket);
      const protocol::Count port = start.connect().port();
      if (port == 0 || port > kMaxPort) {
        return absl::InvalidArgumentError(
            fmt::format("there is no port {}: choose one from 1 to {}", port, kMaxPort));
      }
      return Framed(Type::kConnect, command, protocol::Encode(port));
    }
    case Input::Start::KIND_NOT_SET: break;
  }
  return absl::InvalidArgumentError("the command is of no known kind");
}

protocol::TerminalSize ToProtocol(const Input::TerminalSize& size) {
  const auto fit = [](uint32_t count) { return std::clamp<uint32_t>(count, 1, UINT16_MAX); };
  return {static_cast<uint16_t>(fit(size.rows())), static_cast<uint16_t>(fit(size.columns()))};
}

Output::Ended EndedBy(Output::Ended::Reason reason, std::string_view message) {
  // A guest may have written it, and protobuf refuses to parse a string that is not UTF-8.
  std::string printable(message.substr(0, kMaxMessageBytes));
  std::ranges::replace_if(
      printable, [](char c) { return c < ' ' || c > '~'; }, '?');
  Output::Ended ended;
  ended.set_reason(reason);
  ended.set_message(std::move(printable));
  return ended;
}

Output::Ended EndedBy(const protocol::Result& result) {
  Output::Ended ended;
  switch (result.outcome) {
    case protocol::Outcome::kCompleted:
      ended.set_exit_code(static_cast<int32_t>(result.code));
      break;
    case protocol::Outcome::kSignalled:
      ended.set_exit_code(static_cast<int32_t>(kSignalledExitCode + result.code));
      break;
    case protocol::Outcome::kTimedOut: return EndedBy(Output::Ended::TIMED_OUT, result.message);
    case protocol::Outcome::kCancelled: return EndedBy(Output::Ended::CANCELLED, result.message);
    case protocol::Outcome::kFailed:
      ended = EndedBy(Output::Ended::FAILED, result.message);
      ended.set_error_number(static_cast<int32_t>(result.code));
      break;
  }
  return ended;
}

}  // namespace coppice
