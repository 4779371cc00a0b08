#include "gateway/host_link.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

#include "protocol/gateway.h"

namespace coppice::gateway {
namespace {

using protocol::Type;

// The host takes 4 MiB in a window, which lasts half a millisecond at most.
constexpr size_t kPauseAfterBytes = size_t{1} << 20;
constexpr std::chrono::milliseconds kPause{1};

}  // namespace

asio::awaitable<void> Condition::Wait() {
  boost::system::error_code cancelled;
  co_await never_.async_wait(asio::redirect_error(asio::use_awaitable, cancelled));
}

HostLink::HostLink(asio::posix::stream_descriptor port)
    : port_(std::move(port)), changed_(port_.get_executor()) {}

bool HostLink::HasRoomFor(size_t request_bytes) const {
  return open_.size() < protocol::kMaxOpenExchanges &&
         open_bytes_ + request_bytes <= protocol::kMaxOpenExchangeBytes;
}

asio::awaitable<std::optional<HostLink::Answer>> HostLink::Ask(std::string request) {
  if (request.size() > protocol::kMaxOpenExchangeBytes) co_return std::nullopt;
  const uint64_t id = ++last_id_;
  while (last_sent_id_ + 1 != id || !HasRoomFor(request.size())) co_await changed_.Wait();
  Exchange& exchange = open_[id];
  open_bytes_ += request.size();
  co_await Send(id, request);
  last_sent_id_ = id;
  changed_.Notify();

  while (!exchange.ended_by) co_await changed_.Wait();
  std::optional<Answer> answer;
  if (exchange.ended_by == Type::kInputEnd) answer = std::move(exchange.answer);
  open_.erase(id);
  open_bytes_ -= request.size();
  changed_.Notify();
  co_return answer;
}

asio::awaitable<void> HostLink::Send(uint64_t id, std::string_view request) {
  while (!request.empty()) {
    const std::string_view part = request.substr(0, protocol::kMaxDataBytes);
    request.remove_prefix(part.size());
    std::string frames;
    protocol::AppendFrame(Type::kOutput, id, part, frames);
    if (request.empty()) protocol::AppendFrame(Type::kOutputEnd, id, "", frames);
    co_await asio::async_write(port_, asio::buffer(frames), asio::use_awaitable);
    bytes_since_pause_ += frames.size();
    if (bytes_since_pause_ < kPauseAfterBytes) continue;
    bytes_since_pause_ = 0;
    asio::steady_timer pause(port_.get_executor(), kPause);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

asio::awaitable<void> HostLink::ReadAnswers() {
  protocol::FrameReader reader;
  std::string buffer(2 * protocol::kMaxDataBytes, 0);
  while (true) {
    const size_t size = co_await port_.async_read_some(asio::buffer(buffer), asio::use_awaitable);
    std::string_view bytes(buffer.data(), size);
    while (std::optional<protocol::Frame> frame = reader.Next(bytes)) {
      const auto found = open_.find(frame->id);
      if (found == open_.end()) continue;
      Exchange& exchange = found->second;
      if (frame->type == Type::kInput) {
        exchange.answer.parts.push_back(std::move(frame->payload));
        continue;
      }
      exchange.answer.sequel = std::move(frame->payload);
      exchange.ended_by = frame->type;
      changed_.Notify();
    }
  }
}

}  // namespace coppice::gateway
