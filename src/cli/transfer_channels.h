#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "tls/credentials.h"

namespace coppice::cli {

// Connections for large requests. A ping queues behind the data, so a slow link looks like a frozen
// host. Whenever the timeout on pings may have ended such a request, later ones are given a longer
// timeout, until it outlasts the link's queue. It is thread-safe.
class TransferChannels {
 public:
  explicit TransferChannels(Credentials credentials) : credentials_(std::move(credentials)) {}

  // Null while the usual connection will do.
  std::shared_ptr<grpc::Channel> To(const std::string& address);
  void NoteUnanswered(std::chrono::nanoseconds lasted);

 private:
  const Credentials credentials_;
  Mutex mutex_;
  std::chrono::milliseconds ping_timeout_ ABSL_GUARDED_BY(mutex_) = Credentials::kPingTimeout;
  std::map<std::string, std::shared_ptr<grpc::Channel>> channels_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace coppice::cli
