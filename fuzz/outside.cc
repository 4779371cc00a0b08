// All that is parsed at a cluster's edge: a guest's DNS query and HTTP request, a server's links,
// and a hostile gateway's frames. Each parser is given the whole input.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "cluster/gateway.h"
#include "fuzz/fuzz.h"
#include "gateway/names.h"
#include "http/host_patterns.h"
#include "http/links.h"
#include "protocol/gateway.h"

namespace coppice {
namespace {

void CheckSendable(const HttpRequest& request) {
  Require(IsHostName(request.origin.host), "the host is {}", request.origin.host);
  Require(request.path.starts_with('/') && std::ranges::all_of(request.path, absl::ascii_isgraph),
          "the path is {}", request.path);
  for (const auto& [name, value] : request.headers) {
    Require((name + value).find_first_of("\r\n") == std::string::npos, "a header has two lines");
  }
  const auto again = HttpRequest::Parse("GET " + request.url() + " HTTP/1.1\r\n\r\n");
  Require(request.path.size() > 60_KiB || (again.ok() && again->url() == request.url()),
          "{} is read differently a second time", request.url());
}

void FuzzHttp(std::string_view input) {
  for (const char* start : {"", "GET https://a.test/", "GET https://a.test/ HTTP/1.1\r\n"}) {
    for (const char* end : {"", " HTTP/1.1\r\n\r\n", "\r\n\r\n"}) {
      const auto request = HttpRequest::Parse(fmt::format("{}{}{}", start, input, end));
      if (request.ok()) CheckSendable(*request);
    }
  }
  const HttpRequest base{.origin = {true, "a.test"}, .path = "/b/c?d"};
  for (const std::string& link : {std::string(input), TokenLink(input)}) {
    const auto next = ResolveLink(base, link, {false, "mirror", 8000}, "/folder");
    if (next.ok()) CheckSendable(*next);
  }
  if (const auto pattern = ParseHostPattern(input); pattern.ok()) {
    Require(ParseHostPattern(*pattern).value_or("") == *pattern, "{} changes", *pattern);
  }
}

void FuzzNames(std::string_view input) {
  // Random bytes are seldom a query's header.
  const std::string header("\1\2\1\0\0\1\0\0\0\0\0\0", 12);
  for (const std::string& query : {std::string(input), header + std::string(input)}) {
    const std::string reply = gateway::AnswerQuery(query, {1, 2, 3, 4});
    Require(reply.size() <= std::min<size_t>(query.size() + 16, 512), "the reply is too long");
    Require(reply.empty() || reply.substr(0, 2) == query.substr(0, 2), "the reply has another id");
  }
}

// How the stream is divided, and the order of the answers, must change nothing.
void FuzzChannel(std::string_view input) {
  constexpr GuestDuration kWindow = std::chrono::microseconds(200);
  std::string stream;
  for (Tape tape(input); !tape.empty();) {
    const uint8_t kind = tape.Byte();
    const auto type = kind % 2 == 0 ? protocol::Type::kOutput : protocol::Type::kOutputEnd;
    const std::string_view piece = tape.Piece();
    kind < 200 ? protocol::AppendFrame(type, kind / 8, piece, stream) : void(stream += piece);
  }
  std::array<AgentState, 2> channels;
  for (AgentState& channel : channels) channel.gateway.emplace();
  gateway_channel::Receive(channels[0], stream, GuestTime(), kWindow);
  for (const char& byte : stream) {
    gateway_channel::Receive(channels[1], {&byte, 1}, GuestTime(), kWindow);
  }
  const int count = channels[0].gateway->open_size();
  for (int i = 0; i < count; ++i) {
    for (const auto& [which, number] : {std::pair(0, i + 1), std::pair(1, count - i)}) {
      AgentState& channel = channels[which];
      Require(gateway_channel::IsSound(*channel.gateway, GuestTime(), kWindow), "it is unsound");
      Input::Outside answer;
      answer.mutable_answer()->set_number(number);
      answer.mutable_answer()->set_bytes(std::string(number % 3, 'a'));
      const GuestTime held_at = gateway_channel::HeldAt(channel);
      Require(!gateway_channel::Apply(channel, answer, held_at - kWindow).ok(), "it came early");
      Require(gateway_channel::Apply(channel, answer, held_at).ok(), "an answer is refused");
      Require(!gateway_channel::Apply(channel, answer, held_at).ok(), "it is taken twice");
    }
  }
  Require(gateway_channel::HeldAt(channels[0]) == GuestTime::max(), "it is still held");
  Require(channels[0].gateway->SerializeAsString() == channels[1].gateway->SerializeAsString() &&
              channels[0].to_guest.Front(1_MiB) == channels[1].to_guest.Front(1_MiB),
          "the two differ");
}

}  // namespace

void Fuzz(std::string_view input) {
  FuzzHttp(input);
  FuzzNames(input);
  FuzzChannel(input);
}

}  // namespace coppice
