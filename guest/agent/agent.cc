#include "agent/agent.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>

#include "agent/command.h"
#include "agent/connection.h"
#include "agent/files.h"

namespace coppice::agent {
namespace {

using protocol::Decode;
using protocol::Type;

// Signals become something to read, so that a stray `pkill` does nothing.
FileDescriptor CatchAllSignals() {
  sigset_t all;
  sigfillset(&all);
  sigdelset(&all, SIGCONT);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  return FileDescriptor(signalfd(-1, &all, SFD_NONBLOCK | SFD_CLOEXEC));
}

// SIGSTOP cannot be caught, but a timer can undo it. While the agent runs, this doesn't wake it.
void ContinueRegularly() {
  sigevent event{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
  const itimerspec period{.it_interval = {.tv_sec = 10}, .it_value = {.tv_sec = 10}};
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) timer_settime(timer, 0, &period, nullptr);
}

}  // namespace

Agent::Agent() : signals_(CatchAllSignals()) { ContinueRegularly(); }

void Agent::Serve() {
  for (;;) {
    link_.Flush();
    link_.Watch(poller_);
    poller_.Watch(signals_, POLLIN);
    drain_.Watch(poller_);
    unix_resets_.Watch(poller_);
    for (const auto& [id, request] : requests_) request->Watch(poller_);
    poller_.Wait();

    if (poller_.Events(signals_) && !TakeSignals()) return;
    drain_.Advance(poller_);
    link_.Flush();
    link_.Receive(poller_);
    while (const auto frame = link_.NextFrame()) Dispatch(*frame);
    unix_resets_.Advance(poller_);
    std::erase_if(requests_, [&](const auto& entry) {
      entry.second->Advance(poller_);
      return entry.second->done();
    });
  }
}

bool Agent::TakeSignals() {
  signalfd_siginfo signal{};
  if (read(signals_.get(), &signal, sizeof(signal)) != sizeof(signal)) return true;
  int status = 0;
  for (pid_t pid; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
    for (const auto& [id, request] : requests_) request->ChildExited(pid, status);
  }
  return signal.ssi_signo != SIGTERM || signal.ssi_pid != 1;
}

void Agent::Dispatch(const protocol::Frame& frame) {
  if (frame.type == Type::kWelcome) return entropy_.RekeyFromDevice();
  if (frame.type == Type::kClockShift) {
    if (const auto total = Decode<protocol::Nanoseconds>(frame.payload))
      wall_clock_.ShiftTo(*total);
    return;
  }
  if (const auto open = requests_.find(frame.id); open != requests_.end()) {
    open->second->Receive(frame);
    if (open->second->done()) requests_.erase(open);
  } else if (frame.type == Type::kCancel) {
    // The host had not heard that the command was done, and has reported it as killed.
    groups_.Kill(frame.id);
  } else if (frame.type >= Type::kExec) {
    std::unique_ptr<Request> request = Open(frame);
    if (request && !request->done()) requests_.emplace(frame.id, std::move(request));
  }
}

std::unique_ptr<Request> Agent::Open(const protocol::Frame& frame) {
  if (requests_.size() >= protocol::kMaxOpenRequests) {
    Refuse(frame.id, EAGAIN, std::to_string(requests_.size()) + " requests are open already");
    return nullptr;
  }
  switch (frame.type) {
    case Type::kExec: {
      const auto command = Decode<protocol::Command>(frame.payload);
      if (!command || command->arguments.empty()) break;
      return std::make_unique<Command>(link_, frame.id, *command, drain_, groups_);
    }
    case Type::kReadFile: return std::make_unique<FileRead>(link_, frame.id, frame.payload);
    case Type::kWriteFile: {
      const auto target = Decode<protocol::FileTarget>(frame.payload);
      if (!target) break;
      return std::make_unique<FileWrite>(link_, frame.id, *target);
    }
    case Type::kConnect: {
      const auto port = Decode<protocol::Count>(frame.payload);
      if (!port || *port > UINT16_MAX) break;
      return std::make_unique<Connection>(link_, frame.id, *port);
    }
    case Type::kConnectSocket:
      return std::make_unique<Connection>(link_, frame.id, frame.payload, unix_resets_);
    case Type::kReseed: Reseed(frame); return nullptr;
    case Type::kPing:
      link_.Send(Type::kDone, frame.id, protocol::Encode(protocol::Result()));
      return nullptr;
    default: break;
  }
  Refuse(frame.id, EINVAL, "the request is malformed");
  return nullptr;
}

void Agent::Reseed(const protocol::Frame& frame) {
  if (!entropy_.Rekey(frame.payload)) {
    return Refuse(frame.id, errno, "cannot reseed the kernel's generator");
  }
  link_.Send(Type::kDone, frame.id, protocol::Encode(protocol::Result()));
}

void Agent::Refuse(uint64_t id, int error, std::string message) {
  const protocol::Result result{protocol::Outcome::kFailed, static_cast<uint32_t>(error),
                                std::move(message)};
  link_.Send(Type::kDone, id, protocol::Encode(result));
}

}  // namespace coppice::agent
