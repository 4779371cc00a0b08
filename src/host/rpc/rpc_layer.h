#pragma once

#include "base/mutex.h"
#include "host/rpc/calls.h"
#include "host/rpc/coalesced_call.h"
#include "host/rpc/layer.h"
#include "host/rpc/router.h"
#include "tree/journal.h"

namespace coppice {

// The journal, and calls to and from other hosts.
class RpcLayer final : public Layer {
 public:
  RpcLayer(tree::Journal& tree_journal, Peers& host_peers);

  void StartJobs(Jobs& jobs) override;
  void Serve(RpcServer& server) override;
  void AddCounters(Counters& counters) override;

  tree::Journal& journal;
  Peers& peers;
  Router router{journal, peers};
  Calls calls;
  // It has begun to write its last checkpoints.
  bool is_stopping = false;
  // Whether it is letting its lease lapse, so that other hosts take its clusters.
  std::function<bool()> is_stuck = [] { return false; };
  // Whether the server would take one more call from any client.
  std::function<bool()> has_room_for_calls = [] { return true; };

 private:
  absl::Status CheckReceipt(std::string_view receipt);
  absl::Status ReadAuthors();

  // The first calls of a client come many at once, and share a read.
  CoalescedCall reading_authors_{[this] { return ReadAuthors(); }};
  Mutex authors_mutex_;
  tree::Authors authors_ ABSL_GUARDED_BY(authors_mutex_);
};

}  // namespace coppice
