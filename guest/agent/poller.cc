#include "agent/poller.h"

#include <algorithm>

namespace coppice::agent {

void Poller::Watch(const FileDescriptor& file, short events) {
  if (file.valid()) watched_.push_back({.fd = file.get(), .events = events});
}

void Poller::WakeAt(Clock::time_point time) { wake_ = std::min(wake_.value_or(time), time); }

void Poller::Wait() {
  timespec timeout{};
  if (wake_) {
    const int64_t ns = std::max<int64_t>((*wake_ - Clock::now()).count(), 0);
    timeout = {.tv_sec = ns / 1'000'000'000, .tv_nsec = ns % 1'000'000'000};
  }
  ppoll(watched_.data(), watched_.size(), wake_ ? &timeout : nullptr, nullptr);

  found_.clear();
  for (const pollfd& file : watched_) {
    if (file.revents == 0) continue;
    found_.resize(std::max<size_t>(found_.size(), file.fd + 1));
    found_[file.fd] |= file.revents;
  }
  watched_.clear();
  wake_.reset();
}

short Poller::Events(const FileDescriptor& file) const {
  return static_cast<size_t>(file.get()) < found_.size() ? found_[file.get()] : 0;
}

}  // namespace coppice::agent
