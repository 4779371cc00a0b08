#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "host/rpc/peers.h"
#include "host/rpc/rpc_server.h"
#include "tree/tree_view.h"

namespace coppice {

// The forks of this host's clusters that are waiting for room, first come first served. A fork that
// waits holds nothing but its place, and asks for room only if none before it wants the same hosts.
// Single copies of one parent that are asked for within a second wait side by side. They are likely
// to be one group, and a trainer has more use for a few whole groups than for parts of many.
//
// Hosts tell each other how long their forks have waited, so those count too. The time that this
// takes makes another host's fork seem later than it is, never earlier. So no two wait for each
// other.
//
// Each user has a line of its own. All the forks of a user who has less for its share (see
// tree::UseOverShare) come before those of one who has more, and only between equals does the time
// decide. Every host takes that order from its mirror, so they agree once their mirrors do.
class ForkQueue {
 public:
  struct Ticket {
    WallClock::time_point since;  // When the fork began to wait, at whichever host.
    uint64_t number = 0;          // It breaks ties.
    std::string user;

    auto operator<=>(const Ticket&) const = default;
  };

  struct Fork {
    std::string parent;
    std::string user;
    std::vector<std::string> hosts;  // Those that it has named. If none, it wants them all.
    WallClock::time_point since;
    WallClock::time_point until;  // When it stops waiting.
    bool is_single = false;
    // What its copies are expected to need. Each attempt sets it, and may outlast the fork.
    std::shared_ptr<double> cores = std::make_shared<double>();
  };

  // One fork's place, from its arrival. It is in the queue only once it has been refused.
  class Place {
   public:
    Place(ForkQueue& queue, Fork fork);
    ~Place();
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;

    const Ticket& ticket() const { return ticket_; }
    const std::shared_ptr<double>& cores() const { return fork_.cores; }
    // After an attempt that ended with `outcome`: waits until the next is due. False if there is to
    // be none, since waiting would not help, the time is up or the client has gone. A fork that
    // is held back by earlier ones makes an attempt at `latest` all the same.
    bool AwaitNextAttempt(const absl::Status& outcome, Call& call, WallClock::time_point latest);
    // Whether its time was up when its latest attempt began, so that a refusal is final.
    bool is_last_attempt() const { return attempted_ >= fork_.until; }
    // From when it began to wait until the start of its latest attempt.
    WallClock::duration waited() const { return waited_; }

   private:
    friend class ForkQueue;

    bool BeginAttempt(const Call& call);
    void MoveBesideSiblings();

    ForkQueue& queue_;
    const Fork fork_;
    Ticket ticket_;  // It may change once, as the fork first enters the queue.
    WallClock::time_point attempted_ = WallClock::now();
    WallClock::duration waited_ = {};
    bool parent_has_left_ = false;
    bool has_queued_ = false;
  };

  ForkQueue(const tree::TreeView& journal, Peers& peers) : journal_(journal), peers_(peers) {}

  // Waits until the other hosts are due to be told of this one's forks, and tells them.
  void ShareWhenDue();
  // Takes in another host's forks, and gives this one's.
  peer::WaitingForks Exchange(const peer::WaitingForks& theirs);
  // Asks the hosts whose forks were waiting whether they still are. An error if one is silent.
  absl::Status Refresh();

  // The hosts that a fork must leave to those that wait before it. OVERLOADED if that leaves it
  // none, or not all of the `hosts` that it has named.
  absl::StatusOr<std::set<std::string>> HostsWantedAhead(const Ticket& ticket,
                                                         std::span<const std::string> hosts) const;
  absl::Status RefuseBehindOthers(const Ticket& ticket) const;
  // The cluster has moved or is pruned, so its forks make their next attempts at once.
  void NoteDeparture(const std::string& parent);
  // Users' charges or shares may have changed.
  void ReconsiderOrder();

  // Whether the first in the queue waits for clusters to go out of use, and not for memory.
  bool first_is_overloaded() const { return RefusalOfFirst().is_overloaded; }
  size_t size() const;
  double WantedCores() const;
  // How many other hosts are known to have forks waiting.
  size_t CountOtherQueues() const;

 private:
  // What the first in a queue was last told.
  struct Refusal {
    WallClock::duration retry_after = {};
    bool is_overloaded = false;
  };
  struct OtherQueue {
    std::pair<uint64_t, uint64_t> version;  // The list's epoch and number.
    WallClock::time_point heard_at;
    std::vector<Fork> forks;
    Refusal refusal;
  };

  using Line = std::map<Ticket, Place*>;

  // Returns whether it was not in the queue.
  bool Enter(Place& place);
  void Leave(const Ticket& ticket);
  bool Contains(const Ticket& ticket) const;
  double UseOverShare(const std::string& user) const;
  // Less than zero if all of the first user's forks go before the second's. Zero if time decides.
  std::partial_ordering CompareUsers(const std::string& user, const std::string& other) const;
  bool GoesBefore(const Ticket& ticket, const Ticket& other) const;
  const Place* First() const;  // Of this host's. Null if none waits.
  // Calls `holds` for the forks before that place, on any host, until it holds for one.
  bool AnyAhead(const Ticket& ticket, absl::FunctionRef<bool(const Fork&)> holds) const;
  bool IsHeldBack(const Ticket& ticket, std::span<const std::string> hosts) const;
  const Refusal& RefusalOfFirst() const;
  // The first forks of each line, as far as they can hold back another host's that those before
  // them do not.
  std::vector<Ticket> Front() const;
  peer::WaitingForks Describe();
  void Note(const peer::WaitingForks& theirs);
  absl::Status ExchangeWith(const std::string& host);

  const tree::TreeView& journal_;
  Peers& peers_;
  uint64_t issued_ = 0;
  std::map<std::string, Line> lines_;  // By user. None is empty.
  // As of that revision of the tree.
  mutable std::map<std::string, double> use_over_share_;
  mutable int64_t use_revision_ = 0;
  Refusal refusal_;
  std::map<std::string, OtherQueue> others_;  // By host.
  uint64_t lists_ = 0;
  std::vector<Ticket> shared_;  // The front, as it was last told.
  Condition changed_;
};

}  // namespace coppice
