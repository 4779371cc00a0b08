#include "cli/signals.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <array>
#include <csignal>

namespace coppice::cli {
namespace {

// Never closed, since a handler may be writing to it on any thread.
const std::array<int, 2>& Pipe() {
  static const std::array<int, 2> ends = [] {
    std::array<int, 2> made = {-1, -1};
    std::ignore = pipe2(made.data(), O_CLOEXEC | O_NONBLOCK);
    return made;
  }();
  return ends;
}

void Catch(int signal) {
  const int error = errno;
  std::ignore = write(Pipe()[1], &signal, sizeof signal);
  errno = error;
}

}  // namespace

bool AwaitReadable(int fd, const std::stop_token& stop, std::chrono::milliseconds limit) {
  const FileDescriptor stopped(eventfd(0, EFD_CLOEXEC));
  const std::stop_callback wake(stop, [&] { eventfd_write(stopped.get(), 1); });
  pollfd watched[] = {{fd, POLLIN}, {stopped.get(), POLLIN}};
  return TEMP_FAILURE_RETRY(poll(watched, 2, static_cast<int>(limit.count()))) > 0 &&
         !stop.stop_requested();
}

void DieOf(int signal) {
  std::signal(signal, SIG_DFL);
  raise(signal);
}

SignalWatch::SignalWatch(std::initializer_list<int> signals, std::function<void(int)> handle) {
  const int caught = Pipe()[0];
  for (const int signal : signals) earlier_[signal] = std::signal(signal, Catch);
  thread_ = std::jthread([caught, handle = std::move(handle)](const std::stop_token& stop) {
    for (int signal = 0; AwaitReadable(caught, stop) && read(caught, &signal, sizeof signal) > 0;) {
      handle(signal);
    }
  });
}

SignalWatch::~SignalWatch() {
  for (const auto& [signal, handler] : earlier_) std::signal(signal, handler);
}

Interruption::Interruption()
    : watch_({SIGINT, SIGTERM}, [this](int signal) {
        if (!source_.request_stop()) DieOf(signal);
      }) {}

}  // namespace coppice::cli
