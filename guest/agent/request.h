#pragma once

#include <sys/types.h>

#include <string>

#include "agent/link.h"
#include "agent/poller.h"
#include "protocol/messages.h"

namespace coppice::agent {

// Something that the host asked for and that is not done yet. Each kind connects files to the
// request's two streams; this class keeps those streams within their windows.
class Request {
 public:
  Request(Link& link, uint64_t id) : link_(link), id_(id) {}
  virtual ~Request() = default;

  // Takes a frame with this request's id.
  virtual void Receive(const protocol::Frame& frame);
  virtual void Watch(Poller& poller) const = 0;
  // Does all that it can without waiting.
  virtual void Advance(const Poller& poller) = 0;
  virtual void ChildExited(pid_t /*pid*/, int /*status*/) {}

  bool done() const { return done_; }

 protected:
  uint64_t id() const { return id_; }
  bool can_send() const { return credit_ > 0 && !link_.congested(); }
  // Sends what one read of `file` gives, and returns what that read did. Requires can_send().
  ssize_t SendFrom(const FileDescriptor& file, protocol::Type type);
  // Sends the start of `bytes`, and returns how much that was. Requires can_send().
  size_t SendPartOf(std::string_view bytes, protocol::Type type);
  bool has_credit() const { return credit_ > 0; }
  void SendEarlyExit(protocol::Type type, protocol::EarlyExit exit);
  void SendEnd() { link_.Send(protocol::Type::kOutputEnd, id_); }

  bool has_input() const { return !input_.empty(); }
  bool input_complete() const { return input_ended_ && input_.empty(); }
  // Writes as much of the host's input as `file` takes. False, with errno, if it never will.
  bool WriteInputTo(const FileDescriptor& file);
  void DiscardInput() { Consume(input_.size()); }

  void Finish(const protocol::Result& result);
  // Says what errno has prevented.
  static std::string Complaint(std::string_view verb, std::string_view object);
  // Finishes with errno.
  void Fail(std::string_view verb, std::string_view object);

 private:
  void Consume(size_t input_bytes);

  Link& link_;
  const uint64_t id_;
  size_t credit_ = protocol::kWindowBytes;
  std::string input_;
  bool input_ended_ = false;
  protocol::Count credit_owed_ = 0;
  bool done_ = false;
};

}  // namespace coppice::agent
