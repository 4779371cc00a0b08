#pragma once

#include <deque>
#include <optional>

#include "host/loop/rpc_server.h"
#include "tree/tree.h"

namespace coppice {

// The latest changes to the tree, for clients that watch it. An event's revision is etcd's,
// followed by its place among that transaction's events, so a client may carry on from it at any
// host.
class EventLog {
 public:
  // It will hear of every change after this revision of etcd's.
  explicit EventLog(int64_t journal_revision);

  void AddChange(const std::optional<tree::Node>& before, const std::optional<tree::Node>& after,
                 int64_t journal_revision);
  // It counts as having happened just after the latest change.
  void Add(std::string kind, const tree::ClusterId& cluster, const std::string& host,
           std::string detail = "");

  // Sends what follows the request's revision, until the client goes. One event of the kind
  // "missed" stands for any that it does not remember.
  absl::Status Stream(const v1::EventsRequest& request, const Writer<v1::Event>& write, Call& call);

 private:
  const int64_t began_at_;  // A revision of etcd's.
  std::deque<v1::Event> events_;
  uint64_t revision_;
  uint64_t forgotten_;         // It has every event after this one.
  bool last_is_open_ = false;  // Changes that come together are one event.
  Condition added_;
};

}  // namespace coppice
