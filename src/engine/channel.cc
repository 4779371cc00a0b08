#include "engine/channel.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/invariant.h"
#include "engine/wall_clock.h"

namespace coppice {
namespace {

constexpr size_t kBufferBytes = 64_KiB;
constexpr size_t kTrustedBytes = 8_MiB;
constexpr WallDuration kLongestSpin = std::chrono::microseconds(150);
constexpr int kMaxBackOff = 32;

std::string Frame(const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  INVARIANT(size <= Channel::kMaxMessageBytes);
  const uint32_t length = size;
  std::string bytes(sizeof length + length, '\0');
  std::memcpy(bytes.data(), &length, sizeof length);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&bytes[sizeof length]));
  return bytes;
}

}  // namespace

Channel::Channel(FileDescriptor socket) : socket_(std::move(socket)) {}

Channel::~Channel() { Shutdown(); }

void Channel::Shutdown() {
  ::shutdown(socket_.get(), SHUT_RDWR);
  Lock lock(mutex_);
  shut_down_ = true;
  changed_.notify_one();
}

void Channel::Send(const google::protobuf::MessageLite& message) {
  const std::string bytes = Frame(message);
  Lock lock(mutex_);
  if (shut_down_) return;
  std::string_view rest = bytes;
  if (backlog_bytes() == 0) {
    // The usual case, in which no other thread has to wake.
    ssize_t sent = ::send(socket_.get(), rest.data(), rest.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent > 0) rest.remove_prefix(sent);
    if (rest.empty()) return;
  }
  backlog_ += rest;
  backlog_bytes_ += rest.size();
  if (!sender_.joinable()) sender_ = std::jthread([this] { SendBacklog(); });
  changed_.notify_one();
}

void Channel::SendAndWait(const google::protobuf::MessageLite& message) { Write(Frame(message)); }

void Channel::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno == EINTR) continue;
    if (sent < 0) return Shutdown();
    bytes.remove_prefix(sent);
  }
}

void Channel::SendBacklog() {
  while (true) {
    std::string bytes;
    {
      Lock lock(mutex_);
      while (backlog_.empty() && !shut_down_) lock.Wait(changed_);
      if (shut_down_) return;
      bytes.swap(backlog_);
    }
    Write(bytes);
    backlog_bytes_ -= bytes.size();
  }
}

absl::Status Channel::Receive(google::protobuf::MessageLite& message) {
  uint32_t length = 0;
  RETURN_IF_ERROR(Fill(sizeof length));
  std::memcpy(&length, &received_[begin_], sizeof length);
  begin_ += sizeof length;
  if (length > kMaxMessageBytes) {
    return absl::DataLossError(fmt::format("a message claims to be {} bytes long", length));
  }
  RETURN_IF_ERROR(Fill(length));
  const bool parsed = message.ParseFromArray(&received_[begin_], length);
  begin_ += length;
  if (received_.size() > kBufferBytes && begin_ == end_) {
    std::string().swap(received_);
    begin_ = end_ = 0;
  }
  return parsed ? absl::OkStatus() : absl::DataLossError("a message could not be parsed");
}

void Channel::Expect() {
  if (spins_to_skip_ > 0) return void(--spins_to_skip_);
  const WallTime deadline = WallClock::now() + kLongestSpin;
  for (char byte; ::recv(socket_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0;) {
    if (WallClock::now() < deadline) continue;
    spins_to_skip_ = std::exchange(back_off_, std::min(2 * back_off_ + 1, kMaxBackOff));
    return;
  }
  back_off_ = 0;
}

// Reads until the buffer holds this many bytes.
absl::Status Channel::Fill(size_t bytes) {
  if (end_ - begin_ >= bytes) return absl::OkStatus();
  std::memmove(received_.data(), received_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  while (end_ < bytes) {
    // It grows as bytes come, so that a false length costs nothing.
    if (received_.size() == end_) {
      received_.resize(std::max(std::min(bytes, 2 * end_ + kTrustedBytes), kBufferBytes));
    }
    ssize_t got = ::recv(socket_.get(), &received_[end_], received_.size() - end_, 0);
    if (got < 0 && errno == EINTR) continue;
    if (got <= 0) return absl::UnavailableError("the channel has closed");
    end_ += got;
  }
  return absl::OkStatus();
}

}  // namespace coppice
