#pragma once

#include <absl/cleanup/cleanup.h>

#include <string>
#include <unordered_map>

#include "host/clusters/task_log.h"

namespace coppice {

// The Exec requests whose clients are present, though they may not have reached their tasks. A
// retry may wait or fail for minutes while one of its clusters is recovered, and its tasks in the
// others must not be killed as abandoned meanwhile.
class WaitingClients {
 public:
  // The request counts while the result exists, and for TaskLog::kAbandonedAfter afterwards.
  [[nodiscard]] auto Add(const std::string& request_id) {
    Client& client = clients_[request_id];
    ++client.calls;
    return absl::Cleanup([&client] {
      --client.calls;
      client.gone_for = {};
    });
  }

  bool Has(const std::string& request_id) const { return clients_.contains(request_id); }

  // Each call counts as a second, as with TaskLog::Sweep.
  void Sweep() {
    for (auto& [id, client] : clients_) {
      if (client.calls == 0) ++client.gone_for;
    }
    std::erase_if(clients_, [](const auto& entry) {
      return entry.second.calls == 0 && entry.second.gone_for >= TaskLog::kAbandonedAfter;
    });
  }

 private:
  struct Client {
    int calls = 0;
    std::chrono::seconds gone_for{0};
  };

  std::unordered_map<std::string, Client> clients_;
};

}  // namespace coppice
