#pragma once

#include <map>
#include <set>
#include <string>

#include "coppice/peer.pb.h"
#include "host/blobs/async_store.h"
#include "host/rpc/rpc_server.h"
#include "tree/journal.h"

namespace coppice {

// The copies that this host keeps for the fleet. It keeps whatever it has of any object that the
// journal names, unless it is told that its copy is one too many, and the standbys that it has been
// sent.
//
// An object is copied before the journal names it. Until then its maker has a claim on it, which
// lives in the maker's memory: a host that has been given a copy asks before it collects.
class LocalReplicas {
 public:
  LocalReplicas(tree::Journal& journal, Peers& peers, AsyncStore& storage);

  // This host's own claim. Keep it until what names the objects is committed, or appended.
  using Claim = std::shared_ptr<const void>;
  Claim TakeClaim(std::vector<std::string> roots);
  // Waits, while `keep_waiting`, until no other host that answers has the same. Work that is costly
  // but harmless to repeat, such as booting an environment, is then done once.
  Claim TakeSoleClaim(const std::string& root, const std::function<bool()>& keep_waiting);

  // Stands for what a collection must keep, at a cost that does not grow with the fleet. While it
  // stays the same, nothing in this host's store has stopped being a root.
  struct Summary {
    bool operator==(const Summary& other) const {
      return releases == other.releases && unnamed == other.unnamed;
    }
    size_t size() const { return named + unnamed.size(); }

    size_t named = 0;               // How many roots the journal has.
    uint64_t releases = 0;          // How many of those that this host held have gone so far.
    std::set<std::string> unnamed;  // The other roots.
  };
  // From memory, so it may be a little behind.
  Summary Summarize();
  // All that a collection must keep, and its summary. Call it after the collection has begun.
  absl::StatusOr<std::vector<Hash>> Roots(Summary& summary);
  // Until this holds, anything that was in the store at the start may have a claim that Roots
  // lacks.
  bool KnowsAllClaims() const;

  // Makes an object whole here, and keeps it from now on.
  absl::StatusOr<uint64_t> Take(const std::string& root, const std::string& from,
                                const std::function<bool()>& still_wanted = {},
                                const Hash& base = kHoleHash);
  bool IsSurplus(const std::string& root) const;

  // From now on, it confirms no copy. Every one that it has confirmed is then either named in the
  // journal, or listed by FindClaimants, or of no more use.
  void Close() { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }
  // The objects that may be here and be named soon, each with the name and epoch of a host that
  // claims it. Read the journal afterwards, so that none slips from one list to the other.
  std::map<std::string, tree::Host> FindClaimants();

  // The calls of other hosts.
  absl::StatusOr<peer::Copies> Find(const peer::Objects& request);
  absl::StatusOr<peer::Kept> Keep(const peer::KeepRequest& request, Call& call);
  void Drop(const peer::Objects& request);
  absl::StatusOr<peer::Objects> ListClaims();

 private:
  // What a process of another host may have claimed here.
  struct Claimant {
    uint64_t epoch = 0;
    std::set<std::string> roots;
    uint64_t keeps = 0;  // Tells whether one came during a call.
    // It has not answered since this host started, so `roots` may lack some.
    bool unheard = false;
    WallClock::time_point seen_alive = WallClock::now();
  };
  void AskClaimants();
  void DeposeSilentClaimants();
  // The request's environment, from the package or the cache. Returns how many bytes that added.
  uint64_t CopyFromThisMachine(const peer::KeepRequest& request);
  // The first of the request's bases that this host has, or else kHoleHash.
  Hash ChooseBase(const peer::KeepRequest& request) const;

  tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;

  std::multiset<std::string> claims_;
  std::map<std::string, Claimant> claimants_;
  // Each with the holders::StateOfHosts in which its copies were counted.
  std::map<std::string, std::string> surplus_;
  bool is_closed_ = false;
  uint64_t next_release_ = 0;  // In StoreRoots::released.
  uint64_t releases_ = 0;
};

}  // namespace coppice
