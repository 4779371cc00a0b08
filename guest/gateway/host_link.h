#pragma once

// Asio 1.81 uses std::exchange without including this.
#include <utility>
// This comment keeps the order.
#include <boost/asio/awaitable.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "protocol/frame.h"

namespace coppice::gateway {

namespace asio = boost::asio;

// Lets coroutines wait for something that another changes. They wake in the order in which they
// began to wait.
class Condition {
 public:
  explicit Condition(const asio::any_io_executor& executor)
      : never_(executor, asio::steady_timer::time_point::max()) {}

  asio::awaitable<void> Wait();
  void Notify() { never_.cancel(); }

 private:
  asio::steady_timer never_;
};

// The gateway's end of the port to the host (protocol/gateway.h).
class HostLink {
 public:
  struct Answer {
    std::deque<std::string> parts;
    std::string sequel;  // If there is more, the request for it.
  };

  explicit HostLink(asio::posix::stream_descriptor port);

  // Waits for its turn, and then for the host. Nothing if the client's connection is to be dropped.
  asio::awaitable<std::optional<Answer>> Ask(std::string request);
  // Must be running for Ask to end. It runs for ever.
  asio::awaitable<void> ReadAnswers();

 private:
  struct Exchange {
    Answer answer;
    std::optional<protocol::Type> ended_by;
  };

  bool HasRoomFor(size_t request_bytes) const;
  asio::awaitable<void> Send(uint64_t id, std::string_view request);

  asio::posix::stream_descriptor port_;
  Condition changed_;
  uint64_t last_id_ = 0;
  uint64_t last_sent_id_ = 0;
  std::map<uint64_t, Exchange> open_;
  size_t open_bytes_ = 0;
  size_t bytes_since_pause_ = 0;
};

}  // namespace coppice::gateway
