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
  // What is added from now on happened at this revision of etcd's, or just after it.
  void Follow(int64_t journal_revision);

  void Add(std::string kind, const tree::ClusterId& cluster, const std::string& host,
           std::string detail = "");
  void AddChange(const std::optional<tree::Node>& before, const tree::Node& after);

  // Sends what follows the request's revision, until the client goes.
  absl::Status Stream(const v1::EventsRequest& request, const Writer<v1::Event>& write, Call& call);

 private:
  std::deque<v1::Event> events_;
  uint64_t revision_ = 0;
  bool last_is_open_ = false;  // Changes that come together are one event.
  Condition added_;
};

}  // namespace coppice
