#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/node_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "host/cluster/task_log.h"
#include "host/rpc/timings.h"

namespace coppice {

// The requests that clients are waiting for. A request for a group is sent again whole, however
// long ago its work ended in some of the clusters. So until it is answered no cluster may forget it
// or its results, and its tasks must not be killed as abandoned while it waits for another cluster.
class WaitingClients {
 public:
  // A request that the hosts of these clusters must be reminded of.
  struct Renewal {
    std::string request_id;
    std::vector<std::string> clusters;
  };

  // The request counts while the result exists, and for Timings::abandoned_after afterwards.
  // `clusters` are all that a retry may name, on any host.
  [[nodiscard]] auto Add(const std::string& request_id, std::vector<std::string> clusters) {
    Client& client = clients_[request_id];
    // A reminder names no cluster. Two hosts must not go on reminding each other of it.
    if (++client.calls == 1 || clusters.size() > client.clusters.size()) {
      client.clusters = std::move(clusters);
    }
    return absl::Cleanup([&client] {
      --client.calls;
      client.gone_for = {};
    });
  }

  bool Has(const std::string& request_id) const { return clients_.contains(request_id); }

  // Whether the request that a task log has under this key has had a call since the last sweep.
  // A key is a request's id, with up to two more parts that each follow a slash.
  bool IsAskedFor(std::string_view key) const {
    for (int parts = 0; parts <= 2; ++parts, key = key.substr(0, key.rfind('/'))) {
      const auto found = clients_.find(absl::string_view(key.data(), key.size()));
      if (found != clients_.end() && found->second.is_present()) return true;
    }
    return false;
  }

  // Each call counts as a second, as with TaskLog::Sweep.
  std::vector<Renewal> Sweep() {
    std::vector<Renewal> due;
    for (auto& [id, client] : clients_) {
      if (client.calls == 0) ++client.gone_for;
      if (++client.since_renewal < timings().retention / kRenewalsInRetention) continue;
      if (!client.is_present() || client.clusters.size() < 2) continue;
      client.since_renewal = {};
      due.push_back({id, client.clusters});
    }
    absl::erase_if(clients_, [](const auto& entry) {
      return entry.second.calls == 0 && entry.second.gone_for >= timings().abandoned_after;
    });
    return due;
  }

 private:
  static constexpr int kRenewalsInRetention = 30;  // So nearly all of them may be lost.

  struct Client {
    bool is_present() const { return calls > 0 || gone_for <= std::chrono::seconds(1); }

    int calls = 0;
    std::chrono::seconds gone_for{0};
    std::chrono::seconds since_renewal{0};
    std::vector<std::string> clusters;
  };

  absl::node_hash_map<std::string, Client> clients_;
};

}  // namespace coppice
