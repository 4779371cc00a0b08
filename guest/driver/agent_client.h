#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/frame.h"
#include "protocol/messages.h"

namespace coppice {

// All that has come back for one request.
struct Reply {
  std::string output;
  std::string error;
  bool output_ended = false;
  std::optional<protocol::Result> result;  // kFailed with ECONNRESET if the agent restarted.

  // As a shell would give it, or -1 if it is not done, timed out or never ran.
  int exit_code() const;
};

// The host's side of the protocol at its plainest, over any transport, for tests and benchmarks of
// single machines. It trusts the guest and keeps all output; a cluster has its own, which does not.
class AgentClient {
 public:
  // Bytes for the agent. The transport erases what it has delivered.
  std::string& unsent() { return unsent_; }
  void Receive(std::string_view bytes);
  // How many times an agent has started. Requests can be opened once one has.
  int greetings() const { return greetings_; }

  uint64_t Open(protocol::Type type, std::string_view payload);
  void Send(protocol::Type type, uint64_t id, std::string_view payload = {});
  // Queues any amount of input, to be sent as the window allows.
  void Write(uint64_t id, std::string_view input, bool last);
  // While held, a request's output earns the agent no credit.
  void Hold(uint64_t id, bool held);

  const Reply& reply(uint64_t id) const { return requests_.at(id).reply; }
  Reply Take(uint64_t id) { return std::move(requests_.extract(id).mapped().reply); }

 private:
  struct Request {
    Reply reply;
    std::string input;
    size_t input_sent = 0;
    bool end_queued = false;
    size_t credit = protocol::kWindowBytes;
    protocol::Count credit_owed = 0;
    bool held = false;
  };

  void Greet(uint64_t hello_id);
  void Handle(const protocol::Frame& frame, Request& request);
  void SendWhatIsDue(uint64_t id, Request& request);

  protocol::FrameReader reader_;
  std::string unsent_;
  int greetings_ = 0;
  uint64_t next_id_ = 1;
  std::map<uint64_t, Request> requests_;
};

}  // namespace coppice
