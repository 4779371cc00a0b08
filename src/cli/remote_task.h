#pragma once

#include <cstdint>
#include <stop_token>
#include <string_view>

#include "cli/client.h"

namespace coppice::cli {

absl::Status WriteAll(int fd, std::string_view data);

// A task in a machine, joined to local file descriptors. Both directions go by offset, so a broken
// connection or a restarted host neither loses nor repeats a byte.
class RemoteTask {
 public:
  static absl::StatusOr<RemoteTask> Start(const Client& client, const v1::Target& target,
                                          const v1::Task& task);

  // It is a transfer, so both directions go in large pieces.
  void GoInBulk() { in_bulk_ = true; }

  // Copies until the task ends. With `input` of -1, its stdin is closed at once. A task that ends
  // with no exit code is an error, and one whose output cannot be written is killed.
  absl::StatusOr<v1::TaskEnd> Join(int input, int output, int errors) const;

  // Any thread may call these meanwhile.
  absl::Status Signal(int signal) const;
  absl::Status Resize(int rows, int columns) const;

 private:
  RemoteTask(const Client& client, v1::Target target, uint64_t id, const v1::Task& task)
      : client_(&client),
        target_(std::move(target)),
        id_(id),
        takes_input_(!task.has_read_file()),
        on_terminal_(task.command().terminal()) {}
  absl::Status Send(v1::SendRequest request) const;
  absl::Status SendInput(int input, const std::stop_token& stop) const;
  absl::StatusOr<v1::TaskEnd> ReceiveOutput(int output, int errors) const;

  const Client* client_;
  v1::Target target_;
  uint64_t id_;
  bool takes_input_;
  bool on_terminal_;
  bool in_bulk_ = false;
};

}  // namespace coppice::cli
