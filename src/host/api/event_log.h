#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <span>

#include "host/rpc/rpc_server.h"
#include "tree/tree.h"

namespace coppice {

// The latest changes to the tree, for clients that watch it. An event's revision is etcd's,
// followed by its place among that transaction's events, so a client may carry on from it at any
// host. That is why nothing that only one host knows of is an event.
class EventLog {
 public:
  // It will hear of every change after this revision of etcd's.
  explicit EventLog(int64_t journal_revision);

  // No transaction may be split between two calls, or hosts would number its events differently.
  void AddChanges(std::span<const tree::NodeChange> changes);
  // The changes up to this revision of etcd's will not be heard of one by one.
  void AddGap(int64_t journal_revision);

  // Sends what follows the request's revision, until the client goes. One event of the kind
  // "missed" stands for any that it does not remember. It ends with the error of `health` while
  // this host cannot hear of changes, so that the client carries on at another.
  absl::Status Stream(const v1::EventsRequest& request, const Writer<v1::Event>& write, Call& call,
                      absl::FunctionRef<absl::Status()> health);
  // Has idle streams look at `health`. With a timer for each, thousands would fill the loop.
  void WakeStreams() { added_.Notify(); }

 private:
  struct Entry {
    // With only that user's clusters. Nothing if it has none, unless it stands for a gap.
    std::optional<v1::Event> SeenBy(const std::string& user) const;

    v1::Event event;
    std::vector<std::string> users;  // Of its clusters.
  };

  void AddChange(const tree::NodeChange& change);
  // Joins the last event if that is open and alike, and leaves it open.
  void Gather(std::string kind, const tree::Node& cluster, std::string detail = "");
  void Push(v1::Event event);
  void Publish();

  int64_t skip_through_;  // The revision of etcd's at the start, or at the latest gap.
  std::deque<Entry> events_;
  uint64_t revision_;
  uint64_t forgotten_;         // It has every event after this one.
  bool last_is_open_ = false;  // Like changes of one transaction are one event.
  Condition added_;
};

}  // namespace coppice
