#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string_view>

#include "cli/client.h"

namespace coppice::cli {

// In place of a descriptor: stderr, with the text made Printable.
constexpr int kPrintableStderr = -2;

absl::Status WriteAll(int fd, std::string_view data);
// The same, but the client's deadline and stop end the wait for a reader.
absl::Status WriteInTime(const Client& client, int fd, std::string_view data);
// Gives less only at the end of the input. The client's deadline and stop end the wait.
absl::StatusOr<std::string> ReadUpTo(const Client& client, int fd, size_t bytes);
// What must follow this input on a terminal, for an end of file to be seen. In the middle of a
// line, the first one only ends the line.
std::string_view EndOfLineForTerminal(std::string_view input);

// A task in a machine, joined to local file descriptors. Both directions go by offset, so a broken
// connection or a restarted host neither loses nor repeats a byte. If this process dies, the host
// kills the task.
class RemoteTask {
 public:
  // The kernel tells of a socket's reset only once. If a write was told, a read finds an end.
  struct SocketWrites {
    Mutex mutex;
    bool met_reset ABSL_GUARDED_BY(mutex) = false;
  };

  static absl::StatusOr<RemoteTask> Start(const Client& client, const v1::Target& target,
                                          const v1::Task& task);

  // It is a transfer. All its input goes before any output is read, and both go in large pieces of
  // fixed sizes. So a stepped cluster runs only to move data, and siblings are given the same
  // inputs.
  void GoInBulk() { in_bulk_ = true; }

  // They hear the size of each piece before it is passed on, and 0 for the end of that direction.
  using Observer = std::function<void(size_t bytes)>;
  void Observe(Observer of_input, Observer of_output) {
    note_input_ = std::move(of_input);
    note_output_ = std::move(of_output);
  }

  // Copies until the task ends. With `input` of -1, its stdin is closed at once. A task that ends
  // with no exit code is an error, and one whose output cannot be written is killed.
  absl::StatusOr<v1::TaskEnd> Join(int input, int output, int errors) const;

  // In place of Join, for a command on several machines. The tasks must be alike. Each takes the
  // input at its own pace, up to 64 MiB ahead of the slowest.
  static absl::Status SendInputToEach(std::span<const RemoteTask> tasks, int input,
                                      const std::stop_token& stop);
  // Gathers the output, within the limit of an Exec.
  absl::StatusOr<v1::ExecReply::Result> AwaitResult() const;
  // Ends the task, if the fleet can be reached.
  void Abandon(const absl::Status& why) const;
  // Ends it once the fleet can be reached, unless `stop` comes first.
  void KillAfterOutage(const std::stop_token& stop) const;

  // Any thread may call these meanwhile.
  absl::Status Signal(int signal) const;
  absl::Status Resize(int rows, int columns) const;
  // For an exposed port's listener. See v1::SendRequest::renew_port.
  absl::Status RenewPort(const std::stop_token& stop) const;

 private:
  RemoteTask(const Client& client, const v1::StartRequest& request, uint64_t id)
      : client_(&client),
        request_id_(request.request_id()),
        target_(request.target()),
        id_(id),
        attached_(request.attached()),
        takes_input_(!request.task().has_read_file()),
        on_terminal_(request.task().command().terminal()) {}
  absl::StatusOr<v1::SendReply> Send(v1::SendRequest request) const;
  void KeepAlive(const std::stop_token& stop) const;
  absl::StatusOr<v1::TaskEnd> CopyInTurn(int input, int output, int errors) const;
  absl::StatusOr<v1::TaskEnd> CopyAtOnce(int input, int output, int errors) const;
  absl::Status SendInput(int input, const std::stop_token& stop,
                         const std::function<absl::Status(v1::SendRequest)>& instead = {}) const;
  absl::StatusOr<v1::TaskEnd> ReceiveOutput(int output, int errors,
                                            const std::atomic<bool>& input_open) const;

  const Client* client_;
  std::string request_id_;
  v1::Target target_;
  uint64_t id_;
  bool attached_;
  bool takes_input_;
  bool on_terminal_;
  bool in_bulk_ = false;
  Observer note_input_ = [](size_t) {};
  Observer note_output_ = [](size_t) {};
  std::shared_ptr<SocketWrites> socket_writes_ = std::make_shared<SocketWrites>();
};

}  // namespace coppice::cli
