#include "driver/agent_client.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/invariant.h"

namespace coppice {

using protocol::Outcome;
using protocol::Type;

int Reply::exit_code() const {
  if (result && result->outcome == Outcome::kCompleted) return static_cast<int>(result->code);
  if (result && result->outcome == Outcome::kSignalled) return 128 + static_cast<int>(result->code);
  return -1;
}

uint64_t AgentClient::Open(Type type, std::string_view payload) {
  INVARIANT(greetings_ > 0);
  requests_[next_id_];
  Send(type, next_id_, payload);
  return next_id_++;
}

void AgentClient::Send(Type type, uint64_t id, std::string_view payload) {
  protocol::AppendFrame(type, id, payload, unsent_);
}

void AgentClient::Write(uint64_t id, std::string_view input, bool last) {
  Request& request = requests_.at(id);
  request.input += input;
  request.end_queued = last;
  SendWhatIsDue(id, request);
}

void AgentClient::Hold(uint64_t id, bool held) {
  requests_.at(id).held = held;
  SendWhatIsDue(id, requests_.at(id));
}

void AgentClient::Receive(std::string_view bytes) {
  while (const auto frame = reader_.Next(bytes)) {
    if (frame->type == Type::kHello) {
      Greet(frame->id);
    } else if (const auto open = requests_.find(frame->id); open != requests_.end()) {
      Handle(*frame, open->second);
      SendWhatIsDue(frame->id, open->second);
    }
  }
}

void AgentClient::Greet(uint64_t hello_id) {
  ++greetings_;
  for (auto& [id, request] : requests_) {
    if (request.reply.result) continue;
    request.reply.result = {Outcome::kFailed, ECONNRESET, "the agent restarted"};
  }
  Send(Type::kWelcome, hello_id);
}

void AgentClient::Handle(const protocol::Frame& frame, Request& request) {
  Reply& reply = request.reply;
  INVARIANT(!reply.result);
  if (frame.type == Type::kOutput || frame.type == Type::kError) {
    (frame.type == Type::kOutput ? reply.output : reply.error) += frame.payload;
    request.credit_owed += frame.payload.size();
    INVARIANT(request.credit_owed <= protocol::kWindowBytes);
  } else if (frame.type == Type::kOutputEnd) {
    reply.output_ended = true;
  } else if (frame.type == Type::kCredit) {
    request.credit += protocol::Decode<protocol::Count>(frame.payload).value();
  } else if (frame.type == Type::kDone) {
    reply.result = protocol::Decode<protocol::Result>(frame.payload).value();
  }
}

void AgentClient::SendWhatIsDue(uint64_t id, Request& request) {
  if (request.reply.result) return;
  if (!request.held && request.credit_owed >= protocol::kWindowBytes / 4) {
    Send(Type::kCredit, id, protocol::Encode(std::exchange(request.credit_owed, 0)));
  }
  while (request.input_sent < request.input.size()) {
    const std::string_view data =
        std::string_view(request.input)
            .substr(request.input_sent, std::min(request.credit, protocol::kMaxDataBytes));
    if (data.empty()) return;
    Send(Type::kInput, id, data);
    request.input_sent += data.size();
    request.credit -= data.size();
  }
  if (std::exchange(request.end_queued, false)) Send(Type::kInputEnd, id);
}

}  // namespace coppice
