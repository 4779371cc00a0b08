#pragma once

#include <span>
#include <vector>

#include "host/fleet/peers.h"
#include "host/loop/rpc_server.h"
#include "host/loop/shared_errand.h"

namespace coppice {

// The error of a request whose cluster is changing hosts. The host that sees it asks again by
// itself.
absl::Status Moving(const tree::ClusterId& id);
bool IsMoving(const absl::Status& status);

// Gets each request to the owner of the clusters that it names. The mirror of the tree says who
// that is, and may be behind: so a request is passed on once at most, and an error counts only if
// it still holds after catching up.
class Router {
 public:
  // The clusters of a request that one host owns.
  struct Share {
    std::string owner;
    std::vector<tree::ClusterId> ids;
    std::vector<int> places;  // In the request.
  };
  using Ids = std::span<const tree::ClusterId>;

  Router(tree::Journal& journal, Peers& peers);

  // After this, the mirror has all that any host had acknowledged before it.
  absl::Status CatchUp();
  // Enough before a write, which itself finds out what has happened to this host's own clusters.
  absl::Status CatchUpUnlessOwn(Ids ids);
  // A time to live counts from the journal's clock as the mirror has it, which no write compares.
  absl::Status CatchUpToGrant(uint64_t ttl_us);

  // By the mirror as it is. NotFound if one is unknown or pruned.
  absl::StatusOr<std::vector<Share>> Split(Ids ids) const;

  // Has the one owner of `ids` answer: with `answer` if that is this host, and else by `method`. It
  // follows them if they move, so the request must be safe to repeat. A cluster that does not exist
  // counts as this host's.
  template <typename Method, typename Request, typename Answer>
  std::invoke_result_t<Answer> AskOwner(Ids ids, Method method, const Request& request,
                                        const Call& call, Answer answer) {
    std::invoke_result_t<Answer> reply;
    RETURN_IF_ERROR(Follow(
        ids, call, [&] { return (reply = answer()).status(); },
        [&](const std::string& owner, const Peers::Terms& terms) {
          if constexpr (requires { request.deadline(); }) {
            if (request.has_deadline()) {
              Request updated = request;
              *updated.mutable_deadline() = call.Updated(request.deadline());
              return (reply = peers_.Call(owner, method, updated, terms)).status();
            }
          }
          return (reply = peers_.Call(owner, method, request, terms)).status();
        }));
    return reply;
  }

  // The same, for any kind of call.
  absl::Status Follow(
      Ids ids, const Call& call, absl::FunctionRef<absl::Status()> here,
      absl::FunctionRef<absl::Status(const std::string& owner, const Peers::Terms&)> there);

  // Whether there is, or has been, any other host.
  bool HasCompany() const;
  bool OwnsAll(Ids ids) const;

 private:
  // Empty if they have several.
  std::string OwnerOf(Ids ids) const;
  // Changes whenever anything that is recorded of them does.
  std::vector<int64_t> Revisions(Ids ids) const;

  tree::Journal& journal_;
  Peers& peers_;
  SharedErrand catching_up_;
};

}  // namespace coppice
