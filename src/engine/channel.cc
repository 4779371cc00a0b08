#include "engine/channel.h"

#include <absl/time/time.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/invariant.h"
#include "engine/wall_clock.h"

namespace coppice {
namespace {

// Longer messages pass through this much at a time. A buffer for a whole batch of pages would be
// fresh memory each time, which costs more to touch than the pages do to hash.
constexpr size_t kChannelBufferBytes = 64_KiB;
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

class Channel::Sink final : public google::protobuf::io::CopyingOutputStream {
 public:
  explicit Sink(Channel& channel) : channel_(channel) {}
  bool Write(const void* bytes, int size) override {
    return channel_.Write({static_cast<const char*>(bytes), static_cast<size_t>(size)});
  }

 private:
  Channel& channel_;
};

// Gives the parser the bytes of one message, as they arrive.
class Channel::Source final : public google::protobuf::io::ZeroCopyInputStream {
 public:
  Source(Channel& channel, size_t length) : channel_(channel), length_(length) {}

  bool Next(const void** bytes, int* size) override {
    if (taken_ < length_) status_.Update(channel_.Fill(1));
    if (taken_ == length_ || !status_.ok()) return false;
    *bytes = &channel_.received_[channel_.begin_];
    *size = static_cast<int>(std::min(length_ - taken_, channel_.end_ - channel_.begin_));
    channel_.begin_ += *size;
    taken_ += *size;
    return true;
  }
  void BackUp(int count) override {
    channel_.begin_ -= count;
    taken_ -= count;
  }
  bool Skip(int /*count*/) override { return false; }  // The parser keeps unknown fields.
  int64_t ByteCount() const override { return static_cast<int64_t>(taken_); }

  const absl::Status& status() const { return status_; }

 private:
  Channel& channel_;
  const size_t length_;
  size_t taken_ = 0;
  absl::Status status_;
};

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

void Channel::SendAndWait(const google::protobuf::MessageLite& message) {
  const size_t size = message.ByteSizeLong();
  INVARIANT(size <= kMaxMessageBytes);
  const uint32_t length = size;
  Sink sink(*this);
  google::protobuf::io::CopyingOutputStreamAdaptor buffer(
      &sink, static_cast<int>(std::min(sizeof length + size, kChannelBufferBytes)));
  google::protobuf::io::CodedOutputStream stream(&buffer);
  stream.WriteRaw(&length, sizeof length);
  message.SerializeWithCachedSizes(&stream);
}

bool Channel::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    ssize_t sent = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno == EINTR) continue;
    if (sent < 0) {
      Shutdown();
      return false;
    }
    bytes.remove_prefix(sent);
  }
  return true;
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
  Source source(*this, length);
  const bool parsed = message.ParseFromZeroCopyStream(&source);
  RETURN_IF_ERROR(source.status());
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

bool Channel::AwaitMessage(WallTime deadline) {
  const timespec left = absl::ToTimespec(
      absl::FromChrono(std::max<WallDuration>(deadline - WallClock::now(), WallDuration())));
  pollfd readable = {.fd = socket_.get(), .events = POLLIN};
  return end_ > begin_ || ::ppoll(&readable, 1, &left, nullptr) > 0;
}

// Reads until the buffer holds this many bytes, which are few.
absl::Status Channel::Fill(size_t bytes) {
  if (end_ - begin_ >= bytes) return absl::OkStatus();
  std::memmove(received_.data(), received_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  while (end_ < bytes) {
    received_.resize(kChannelBufferBytes);
    ssize_t got = ::recv(socket_.get(), &received_[end_], received_.size() - end_, 0);
    if (got < 0 && errno == EINTR) continue;
    if (got <= 0) return absl::UnavailableError("the channel has closed");
    end_ += got;
  }
  return absl::OkStatus();
}

}  // namespace coppice
