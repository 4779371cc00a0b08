#pragma once

#include <utility>

#include "engine/channel.h"
#include "engine/wire.h"

namespace coppice {

// The duty to answer one request, exactly once. If it is destroyed first, the answer is ABORTED: so
// no request is left waiting for a cluster that has gone.
class Responder {
 public:
  Responder(Channel& channel, uint64_t request) : channel_(&channel), request_(request) {}
  Responder(Responder&& other) noexcept
      : channel_(std::exchange(other.channel_, nullptr)), request_(other.request_) {}
  Responder& operator=(Responder&&) = delete;
  ~Responder() {
    if (channel_ != nullptr) Send(absl::AbortedError("the cluster was dropped"));
  }

  void Send(absl::StatusOr<engine::Reply> reply) {
    engine::Report report;
    if (reply.ok()) {
      *report.mutable_reply() = *std::move(reply);
    } else {
      *report.mutable_reply()->mutable_error() = ToWire(reply.status());
    }
    report.mutable_reply()->set_id(request_);
    std::exchange(channel_, nullptr)->Send(report);
  }

  void Send(const engine::Position& position) {
    engine::Reply reply;
    *reply.mutable_position() = position;
    Send(std::move(reply));
  }

 private:
  Channel* channel_;
  uint64_t request_;
};

}  // namespace coppice
