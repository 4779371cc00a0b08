#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "tree/attempt.h"
#include "tree/tree_view.h"

namespace coppice {

// Keeps a command or a fault that was held up on its way, and given up, from following one that
// another client sent later. No host can tell that a client has given up. So an attempt is void if
// it may have been sent before another client's latest input to its cluster, and a client that is
// still there sends it again. A client that gives one up goes on under a new id.
class InputOrder {
 public:
  explicit InputOrder(const tree::TreeView& journal)
      : journal_(journal), started_revision_(journal.revision()) {}

  // A revision that an attempt of this client must have been sent at, or after, to give the cluster
  // an input. Nothing if that is still to be written.
  std::optional<int64_t> RevisionToFollow(const tree::ClusterId& id,
                                          const std::string& client) const;
  // The cluster is being given an input of that client's.
  void NoteInput(const tree::ClusterId& id, const std::string& client);
  void OnChange(const tree::NodeChange& change);

 private:
  struct Latest {
    int64_t arrived_revision = 0;  // Who gave it inputs on its last host is not known.
    std::string client;
    // As Journal::transactions, of that client's latest input, and of any other's.
    std::optional<uint64_t> of_client;
    std::optional<uint64_t> of_others;
  };

  const tree::TreeView& journal_;
  const int64_t started_revision_;  // Nor is who gave inputs through this host's last process.
  std::unordered_map<tree::ClusterId, Latest> latest_;
};

}  // namespace coppice
