#pragma once

#include <array>
#include <optional>

#include "agent/control_groups.h"
#include "agent/drain.h"
#include "agent/request.h"

namespace coppice::agent {

// A command, from its start until the last byte that it wrote before it ended has been sent.
class Command : public Request {
 public:
  Command(Link& link, uint64_t id, const protocol::Command& command, Drain& drain,
          ControlGroups& groups);
  ~Command() override;

  void Receive(const protocol::Frame& frame) override;
  void Watch(Poller& poller) const override;
  void Advance(const Poller& poller) override;
  void ChildExited(pid_t pid, int status) override;

 private:
  struct Output {
    protocol::Type type;
    FileDescriptor file;     // Closed at its end.
    int64_t owed_bytes = 0;  // Once the command has ended: at most how much of the rest is its own.
    protocol::Tail tail;     // Has bytes only after an early exit.
  };

  // The command's ends of its streams.
  struct FarEnds {
    FileDescriptor input, output, error;
  };

  bool OpenPipes(bool has_input, FarEnds& far);
  bool OpenTerminal(protocol::TerminalSize size, FarEnds& far);
  void Resize(protocol::TerminalSize size);
  void Signal(int signal);
  void Kill();
  void RefuseDirectory(const std::string& directory);
  void End(protocol::Result result);
  void AdvanceInput();
  void AdvanceOutput(Output& output, short events);
  void TellExitEarly();

  Drain& drain_;
  ControlGroups& groups_;
  FileDescriptor terminal_;
  pid_t pid_ = -1;
  std::optional<Clock::time_point> deadline_;
  std::optional<Clock::time_point> quiet_until_;  // Its output is not watched before then.
  FileDescriptor input_file_;
  std::array<Output, 2> outputs_ = {{{protocol::Type::kOutput}, {protocol::Type::kError}}};
  std::optional<protocol::Result> result_;  // Set when it ends.
  bool told_exit_ = false;
  bool has_tails_ = false;  // They hold all of the output that is still to be sent.
};

}  // namespace coppice::agent
