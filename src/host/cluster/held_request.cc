#include "host/cluster/held_request.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "base/size.h"
#include "base/units.h"
#include "protocol/gateway.h"

namespace coppice {
namespace {

constexpr size_t kMaxNotedMethodBytes = 32;
constexpr std::chrono::seconds kLongHold{3};

// The answer to a HEAD tells the length of a body that it does not have.
uint64_t AnnouncedBytes(std::string_view method, const HttpHeaders& headers, uint64_t body_bytes) {
  for (const auto& [name, value] : headers) {
    uint64_t bytes = 0;
    const bool is_length = absl::EqualsIgnoreCase(name, "content-length");
    if (method == "HEAD" && is_length && absl::SimpleAtoi(value, &bytes)) return bytes;
  }
  return body_bytes;
}

}  // namespace

OutsideExchange HeldRequest::Describe() const {
  OutsideExchange exchange;
  exchange.set_number(number);
  exchange.set_waited_us((WallClock::now() - since) / std::chrono::microseconds(1));
  if (!http.ok()) return exchange;
  exchange.set_method(http->method.substr(0, kMaxNotedMethodBytes));
  exchange.set_url(http->url().substr(0, kMaxNotedUrlBytes));
  exchange.set_request_bytes(http->body.size());
  return exchange;
}

absl::StatusOr<Input> HeldRequest::Answer(OutsideExchange::Source source, uint32_t status,
                                          const HttpHeaders& headers, std::string_view body,
                                          uint64_t whole_body_bytes) const {
  if (body.size() > protocol::kMaxBodyBytes) {
    return absl::InvalidArgumentError(
        fmt::format("an answer's body may have {}", FormatSize(protocol::kMaxBodyBytes)));
  }
  const std::string_view method = http.ok() ? std::string_view(http->method) : "GET";
  whole_body_bytes = std::max<uint64_t>(whole_body_bytes, body.size());
  ASSIGN_OR_RETURN(std::string bytes,
                   AnswerHead(status, headers, AnnouncedBytes(method, headers, whole_body_bytes)));
  if (!AnswerHasBody(method, status)) body = {};
  bytes += body;

  Input input;
  input.set_machine(gateway);
  input.mutable_outside()->mutable_answer()->set_number(number);
  input.mutable_outside()->mutable_answer()->set_bytes(std::move(bytes));
  input.mutable_outside()->mutable_answer()->set_has_failed(source == OutsideExchange::FAILED);
  OutsideExchange& exchange = *input.mutable_outside()->mutable_exchange() = Describe();
  exchange.set_source(source);
  exchange.set_status(status);
  exchange.set_answer_bytes(body.empty() ? 0 : whole_body_bytes);
  return input;
}

Input HeldRequest::OwnAnswer(OutsideExchange::Source source, uint32_t status,
                             const std::string& reason) const {
  Input input =
      Answer(source, status, {{"Content-Type", "text/plain"}}, "coppice: " + reason + "\n").value();
  input.mutable_outside()->mutable_exchange()->set_reason(reason);
  return input;
}

const HeldRequest* FindLongHeld(const HeldRequests& requests) {
  for (const auto& [number, request] : requests) {
    if (request->http.ok() && WallClock::now() - request->since >= kLongHold) return request.get();
  }
  return nullptr;
}

HeldRequests ParseHeld(const engine::Held& held, uint64_t instant_ns) {
  HeldRequests requests;
  for (const engine::Held::Request& request : held.requests()) {
    if (requests.size() == protocol::kMaxOpenExchanges) break;
    requests[request.number()] =
        std::make_shared<HeldRequest>(HeldRequest{.number = request.number(),
                                                  .instant_ns = instant_ns,
                                                  .gateway = held.gateway(),
                                                  .rules = held.rules(),
                                                  .http = HttpRequest::Parse(request.bytes()),
                                                  .is_sequel = request.is_sequel()});
  }
  return requests;
}

}  // namespace coppice
