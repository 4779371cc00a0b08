#pragma once

#include <google/protobuf/message_lite.h>

#include <atomic>
#include <string>
#include <thread>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "base/status.h"
#include "base/units.h"
#include "engine/wall_clock.h"

namespace coppice {

// One end of a stream socket that carries messages, each behind its length. Any thread may send,
// and never waits for the other side; one thread receives.
class Channel {
 public:
  static constexpr uint32_t kMaxMessageBytes = 1_GiB;

  explicit Channel(FileDescriptor socket);
  ~Channel();

  // Once the other side has gone, messages are dropped: the receiver is the one to find that out.
  void Send(const google::protobuf::MessageLite& message);
  // Instead of Send, where one thread has the channel to itself and can wait.
  void SendAndWait(const google::protobuf::MessageLite& message);
  // Waits for the next message. UNAVAILABLE once either side has shut down.
  absl::Status Receive(google::protobuf::MessageLite& message);
  // Before a Receive: spins for a moment in case the message is about to come, since waking an idle
  // CPU can take longer than that. It does so less and less often while that is in vain.
  void Expect();
  // Before a Receive: waits for the message to begin. False if the deadline came first.
  bool AwaitMessage(WallTime deadline);
  void Shutdown();

  // What the socket has not taken yet. A sender that could go on for ever must watch this.
  uint64_t backlog_bytes() const { return backlog_bytes_.load(std::memory_order_relaxed); }

 private:
  class Sink;
  class Source;

  void SendBacklog();
  bool Write(std::string_view bytes);
  absl::Status Fill(size_t bytes);

  const FileDescriptor socket_;

  Mutex mutex_;
  std::condition_variable changed_;
  std::string backlog_ ABSL_GUARDED_BY(mutex_);
  bool shut_down_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<uint64_t> backlog_bytes_ = 0;  // Includes what the sender has in hand.

  std::string received_;
  size_t begin_ = 0;
  size_t end_ = 0;
  int spins_to_skip_ = 0;
  int back_off_ = 0;

  std::jthread sender_;  // Started by the first backlog.
};

}  // namespace coppice
