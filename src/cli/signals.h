#pragma once

#include <chrono>
#include <functional>
#include <initializer_list>
#include <map>
#include <stop_token>
#include <thread>

#include "base/file_descriptor.h"

namespace coppice::cli {

// Returns false if it is stopped first, or if `limit` passes and is not negative.
bool AwaitReadable(int fd, const std::stop_token& stop,
                   std::chrono::milliseconds limit = std::chrono::milliseconds(-1));

// Ends this process as if the signal had not been caught.
void DieOf(int signal);

// For its lifetime, these signals go to a function on a thread of its own. There is one at a time.
class SignalWatch {
 public:
  SignalWatch(std::initializer_list<int> signals, std::function<void(int)> handle);
  ~SignalWatch();

 private:
  std::map<int, void (*)(int)> earlier_;
  std::jthread thread_;
};

// Turns Ctrl-C into a request to stop, so that a command can tidy up. A second one is not put off.
class Interruption {
 public:
  Interruption();
  std::stop_token token() const { return source_.get_token(); }
  bool happened() const { return source_.stop_requested(); }

 private:
  std::stop_source source_;
  SignalWatch watch_;
};

}  // namespace coppice::cli
