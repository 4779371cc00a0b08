#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "host/rpc/coalesced_call.h"
#include "host/rpc/peers.h"
#include "host/rpc/rpc_server.h"
#include "tree/membership.h"

namespace coppice {

// The error of a request whose cluster is changing hosts. The host that sees it asks again by
// itself.
absl::Status Moving(const tree::ClusterId& id);
bool IsMoving(const absl::Status& status);

// Gets each request to the owner of the clusters that it names. The mirror of the tree says who
// that is, and may be behind: so a request is passed on once at most, and one that has failed
// is tried again if catching up shows that its clusters have changed owners. Any other change to
// their records leaves the error standing.
class Router {
 public:
  // The clusters of a request that one host owns.
  struct Share {
    std::string owner;
    std::vector<tree::ClusterId> ids;
    std::vector<int> places;  // In the request.
  };
  using Ids = std::span<const tree::ClusterId>;

  Router(tree::Membership& journal, Peers& peers);

  // After this, the mirror has all that any host had acknowledged before it. A host that seems to
  // be alone needs it too, since only a mirror that has caught up can say that nobody has joined.
  absl::Status CatchUp();
  // Enough before a write, which itself finds out what has happened to this host's own clusters.
  absl::Status CatchUpUnlessOwn(Ids ids);
  // A time to live counts from the journal's clock as the mirror has it, which no write compares.
  absl::Status CatchUpToGrant(uint64_t ttl_us);

  // By the mirror as it is. NotFound if one is unknown or pruned.
  absl::StatusOr<std::vector<Share>> Split(Ids ids) const;
  // The same, but those that are unknown or pruned go with the first share.
  std::vector<Share> SplitWithMissing(Ids ids) const;

  // Has the one owner of `ids` answer: with `answer` if that is this host, and else by `method`. It
  // follows them if they move, so the request must be safe to repeat. A cluster that does not exist
  // counts as this host's. With `size_first`, another host is sent that field of the request too.
  template <typename Method, typename Request, typename Answer>
  std::invoke_result_t<Answer> AskOwner(Ids ids, Method method, const Request& request,
                                        const Call& call, Answer answer, bool size_first = false) {
    std::invoke_result_t<Answer> reply;
    RETURN_IF_ERROR(Follow(
        ids, call, [&] { return (reply = answer()).status(); },
        [&](const std::string& owner, const Peers::Terms& terms) {
          std::optional<Request> edited;
          if constexpr (requires { request.deadline(); }) {
            if (HasTimeLimit(request)) edited = Aged(request, call);
          }
          if constexpr (requires { request.size_first(); }) {
            if (size_first) (edited ? *edited : edited.emplace(request)).set_size_first(true);
          }
          return (reply = peers_.Call(owner, method, edited ? *edited : request, terms)).status();
        }));
    return reply;
  }

  // The same, for any kind of call.
  absl::Status Follow(
      Ids ids, const Call& call, absl::FunctionRef<absl::Status()> here,
      absl::FunctionRef<absl::Status(const std::string& owner, const Peers::Terms&)> there);

  bool OwnsAll(Ids ids) const;
  // Whether a request here is waiting for that host, or was passed on to it a moment ago.
  bool IsWaitingFor(const std::string& host) const;

 private:
  template <typename Request>
  static bool HasTimeLimit(const Request& request) {
    if constexpr (requires { request.wait_us(); }) {
      if (request.wait_us() > 0) return true;
    }
    return request.has_deadline();
  }

  // The request, with the time that this host has had it counted against its deadline and its wait.
  template <typename Request>
  static Request Aged(Request request, const Call& call) {
    if (request.has_deadline()) *request.mutable_deadline() = call.Updated(request.deadline());
    if constexpr (requires { request.wait_us(); }) {
      if (request.wait_us() == 0) return request;
      const uint64_t here_us = (WallClock::now() - call.began()) / std::chrono::microseconds(1);
      // It never falls to zero, since a fork that has chosen to wait is admitted by other rules.
      request.set_wait_us(request.wait_us() - std::min(here_us, request.wait_us() - 1));
      request.set_waited_us(request.waited_us() + here_us);
    }
    return request;
  }

  // Notes that the host has not answered. True if it has renewed its lease during a long silence.
  bool OutlivesItsSilence(const std::string& host);
  // Empty if they have several.
  std::string OwnerOf(Ids ids) const;
  // Changes whenever one of them gets another owner, or is pruned.
  std::vector<uint64_t> Epochs(Ids ids) const;
  size_t CountPaused(Ids ids) const;

  tree::Membership& journal_;
  Peers& peers_;
  CoalescedCall catching_up_;
  std::map<std::string, WallClock::time_point> last_awaited_;  // By host.
  struct Silence {
    int64_t lease_revision = 0;
    WallClock::time_point since;
  };
  std::map<std::string, Silence> silences_;  // By host, until it answers.
};

}  // namespace coppice
