#include "agent/command.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "agent/spawn.h"

namespace coppice::agent {
namespace {

using protocol::Outcome;
using protocol::Type;

// More than a terminal can hold. It cannot say how much it does.
constexpr int kTerminalBufferBytes = 128 << 10;
// What one frame has room for. Pipes hold less, unless the command has enlarged them.
constexpr size_t kTailBytesPerFrame = protocol::kMaxPayloadBytes - 1024;
// Longer timeouts are as good as none, and would overflow the clock.
constexpr uint64_t kMaxTimeoutNs = uint64_t{1} << 62;

// Each write or close of a pipe that is watched wakes the agent, at the cost of two switches of
// address space. A command that ends this soon wakes it once, and is answered in one write.
constexpr auto kQuietStart = std::chrono::milliseconds(3);

// Opened when the agent starts, while /dev is sure to be whole.
const FileDescriptor kNoInput(open("/dev/null", O_RDONLY | O_CLOEXEC));

// Only the agent's end is non-blocking.
bool OpenPipe(FileDescriptor& reader, FileDescriptor& writer, const FileDescriptor& own_end) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return false;
  reader = FileDescriptor(ends[0]);
  writer = FileDescriptor(ends[1]);
  return fcntl(own_end.get(), F_SETFL, O_NONBLOCK) == 0;
}

FileDescriptor Duplicate(const FileDescriptor& file) {
  return FileDescriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
}

std::string ReadAtMost(const FileDescriptor& file, size_t most_bytes) {
  std::string bytes(most_bytes, '\0');
  size_t total = 0;
  while (total < most_bytes) {
    const ssize_t size = read(file.get(), bytes.data() + total, most_bytes - total);
    if (size <= 0) break;
    total += size;
  }
  bytes.resize(total);
  return bytes;
}

}  // namespace

Command::Command(Link& link, uint64_t id, const protocol::Command& command, Drain& drain,
                 ControlGroups& groups)
    : Request(link, id), drain_(drain), groups_(groups) {
  FarEnds far;
  if (!(command.terminal.rows > 0 ? OpenTerminal(command.terminal, far)
                                  : OpenPipes(command.has_input, far))) {
    Fail("open the streams of", command.arguments[0]);
    return;
  }
  const Clock::time_point now = Clock::now();
  quiet_until_ = now + kQuietStart;
  if (command.timeout_ns > 0 && command.timeout_ns < kMaxTimeoutNs) {
    deadline_ = now + std::chrono::nanoseconds(command.timeout_ns);
  }

  const int input = far.input.valid() ? far.input.get() : kNoInput.get();
  const Spawned spawned = Spawn(id, command, {input, far.output.get(), far.error.get()}, groups_);
  pid_ = spawned.pid;
  if (spawned.bad_directory) {
    RefuseDirectory(command.directory);
  } else if (pid_ < 0) {
    Fail("run", command.arguments[0]);
  }
}

// As a failure with ENOENT, a missing directory would pass for a missing program.
void Command::RefuseDirectory(const std::string& directory) {
  SendPartOf(Complaint("enter", directory) + '\n', Type::kError);
  Finish({Outcome::kCompleted, protocol::kCannotStartExitCode});
}

Command::~Command() {
  groups_.Release(id());
  if (terminal_.valid()) return;  // Closing it hangs up on what is left, as any terminal does.
  for (Output& output : outputs_) {
    if (output.file.valid()) drain_.Adopt(std::move(output.file));
  }
}

bool Command::OpenPipes(bool has_input, FarEnds& far) {
  return (!has_input || OpenPipe(far.input, input_file_, input_file_)) &&
         OpenPipe(outputs_[0].file, far.output, outputs_[0].file) &&
         OpenPipe(outputs_[1].file, far.error, outputs_[1].file);
}

bool Command::OpenTerminal(protocol::TerminalSize size, FarEnds& far) {
  constexpr int kFlags = O_RDWR | O_NOCTTY | O_CLOEXEC;
  terminal_ = FileDescriptor(posix_openpt(kFlags | O_NONBLOCK));
  if (!terminal_.valid() || unlockpt(terminal_.get()) != 0) return false;
  Resize(size);
  input_file_ = Duplicate(terminal_);
  outputs_[0].file = Duplicate(terminal_);
  far.input = FileDescriptor(ioctl(terminal_.get(), TIOCGPTPEER, kFlags));
  far.output = Duplicate(far.input);
  far.error = Duplicate(far.input);
  return far.error.valid();
}

void Command::Resize(protocol::TerminalSize size) {
  const winsize window{.ws_row = size.rows, .ws_col = size.columns};
  ioctl(terminal_.get(), TIOCSWINSZ, &window);
}

void Command::Signal(int signal) {
  // Once it has ended, its number may be another's.
  if (!result_) kill(-pid_, signal);
}

void Command::Kill() { groups_.Kill(id(), result_ ? std::nullopt : std::optional(pid_)); }

void Command::Receive(const protocol::Frame& frame) {
  if (frame.type == Type::kSignal) {
    Signal(static_cast<int>(protocol::Decode<protocol::Count>(frame.payload).value_or(0)));
  } else if (frame.type == Type::kResize) {
    if (const auto size = protocol::Decode<protocol::TerminalSize>(frame.payload)) Resize(*size);
  } else if (frame.type == Type::kCancel && !told_exit_) {
    Kill();
  }
  Request::Receive(frame);
}

void Command::ChildExited(pid_t pid, int status) {
  if (pid != pid_ || result_) return;
  if (WIFEXITED(status)) {
    End({Outcome::kCompleted, static_cast<uint32_t>(WEXITSTATUS(status))});
  } else {
    End({Outcome::kSignalled, static_cast<uint32_t>(WTERMSIG(status))});
  }
}

// Background processes may keep its streams open, and write to them for ever. So the command's
// output is what they hold at this moment.
void Command::End(protocol::Result result) {
  result_ = std::move(result);
  for (Output& output : outputs_) {
    if (!output.file.valid()) continue;
    int held_bytes = kTerminalBufferBytes;
    if (!terminal_.valid()) ioctl(output.file.get(), FIONREAD, &held_bytes);
    output.owed_bytes = held_bytes;
  }
}

void Command::Watch(Poller& poller) const {
  if (has_input()) poller.Watch(input_file_, POLLOUT);
  if (deadline_ && !result_) poller.WakeAt(*deadline_);
  if (!can_send()) return;
  if (result_) poller.WakeAt(Clock::now());
  if (quiet_until_) return poller.WakeAt(*quiet_until_);
  for (const Output& output : outputs_) poller.Watch(output.file, POLLIN);
}

void Command::Advance(const Poller& poller) {
  if (deadline_ && !result_ && Clock::now() >= *deadline_) {
    // It does not wait for the death, which a process stuck in the kernel can put off for ever.
    Kill();
    End({Outcome::kTimedOut});
  }
  if (quiet_until_ && (result_ || Clock::now() >= *quiet_until_)) quiet_until_.reset();
  AdvanceInput();
  for (Output& output : outputs_) AdvanceOutput(output, poller.Events(output.file));

  if (!result_) return;
  if (!has_credit() && !told_exit_) TellExitEarly();
  const auto sent = [](const Output& out) {
    return (!out.file.valid() || out.owed_bytes <= 0) && out.tail.bytes.empty();
  };
  if (std::ranges::all_of(outputs_, sent)) Finish(*result_);
}

// The reader may not come back before the command's timeout, or before it kills the command.
void Command::TellExitEarly() {
  const auto owed = [](const Output& out) {
    return out.file.valid() ? std::max<int64_t>(out.owed_bytes, 0) : 0;
  };
  auto& [output, error] = outputs_;
  told_exit_ = true;
  has_tails_ = owed(output) + owed(error) <= protocol::kMaxTailBytes;
  if (!has_tails_) return SendEarlyExit(Type::kEarlyExitPart, {.result = *result_});
  for (Output& each : outputs_) {
    each.tail.bytes = ReadAtMost(each.file, owed(each));
    each.owed_bytes = 0;
  }
  const auto next_part = [](const protocol::Tail& tail, size_t& told, size_t room) {
    protocol::Tail part{tail.offset + told, tail.bytes.substr(told, room)};
    told += part.bytes.size();
    return part;
  };
  const size_t total = output.tail.bytes.size() + error.tail.bytes.size();
  for (size_t output_told = 0, error_told = 0; output_told + error_told < total;) {
    protocol::EarlyExit exit{.result = *result_};
    exit.output = next_part(output.tail, output_told, kTailBytesPerFrame);
    exit.error = next_part(error.tail, error_told, kTailBytesPerFrame - exit.output.bytes.size());
    const bool is_last = output_told + error_told == total;
    SendEarlyExit(is_last ? Type::kEarlyExit : Type::kEarlyExitPart, std::move(exit));
  }
}

void Command::AdvanceInput() {
  if (input_file_.valid() && (result_ || !WriteInputTo(input_file_))) input_file_ = {};
  if (!input_file_.valid()) {
    DiscardInput();
  } else if (input_complete()) {
    constexpr char kEndOfFile = 4;
    if (terminal_.valid() && write(input_file_.get(), &kEndOfFile, 1) != 1) return;
    input_file_ = {};
  }
}

void Command::AdvanceOutput(Output& output, short events) {
  while (!output.tail.bytes.empty() && can_send()) {
    output.tail.bytes.erase(0, SendPartOf(output.tail.bytes, output.type));
  }
  if (has_tails_) return;
  bool readable = events != 0;
  while (output.file.valid() && can_send() && (readable || output.owed_bytes > 0)) {
    readable = false;
    const ssize_t size = SendFrom(output.file, output.type);
    if (size > 0) {
      output.owed_bytes -= size;
      output.tail.offset += size;
    } else if (size < 0 && errno == EAGAIN) {
      output.owed_bytes = 0;
    } else {
      output.file = {};
    }
  }
}

}  // namespace coppice::agent
