#include "agent/request.h"

#include <algorithm>
#include <cstring>

namespace coppice::agent {

using protocol::Outcome;
using protocol::Type;

void Request::Receive(const protocol::Frame& frame) {
  if (frame.type == Type::kCredit) {
    credit_ += protocol::Decode<protocol::Count>(frame.payload).value_or(0);
  } else if (frame.type == Type::kInput) {
    input_ += frame.payload;
  } else if (frame.type == Type::kInputEnd) {
    input_ended_ = true;
  } else if (frame.type == Type::kCancel) {
    Finish({.outcome = Outcome::kCancelled});
  }
}

ssize_t Request::SendFrom(const FileDescriptor& file, Type type) {
  static char buffer[protocol::kMaxDataBytes];
  const ssize_t size = read(file.get(), buffer, std::min(sizeof(buffer), credit_));
  if (size > 0) SendPartOf({buffer, static_cast<size_t>(size)}, type);
  return size;
}

size_t Request::SendPartOf(std::string_view bytes, Type type) {
  const std::string_view part = bytes.substr(0, std::min(protocol::kMaxDataBytes, credit_));
  credit_ -= part.size();
  link_.Send(type, id_, part);
  return part.size();
}

void Request::SendEarlyExit(Type type, protocol::EarlyExit exit) {
  exit.id = id_;
  link_.Send(type, 0, protocol::Encode(exit));
}

bool Request::WriteInputTo(const FileDescriptor& file) {
  if (input_.empty()) return true;
  const ssize_t size = write(file.get(), input_.data(), input_.size());
  if (size < 0) return errno == EAGAIN;
  Consume(size);
  return true;
}

void Request::Consume(size_t input_bytes) {
  input_.erase(0, input_bytes);
  credit_owed_ += input_bytes;
  if (credit_owed_ >= protocol::kMaxDataBytes) {
    link_.Send(Type::kCredit, id_, protocol::Encode(std::exchange(credit_owed_, 0)));
  }
}

void Request::Finish(const protocol::Result& result) {
  if (!std::exchange(done_, true)) link_.Send(Type::kDone, id_, protocol::Encode(result));
}

std::string Request::Complaint(std::string_view verb, std::string_view object) {
  constexpr size_t kQuotedBytes = 1024;
  const int error = errno;
  std::string message = "cannot ";
  message.append(verb).append(" ").append(object.substr(0, kQuotedBytes));
  message.append(": ").append(strerror(error));
  return message;
}

void Request::Fail(std::string_view verb, std::string_view object) {
  Finish({Outcome::kFailed, static_cast<uint32_t>(errno), Complaint(verb, object)});
}

}  // namespace coppice::agent
