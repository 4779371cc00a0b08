#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "host/blobs/replicator.h"
#include "host/rpc/patience.h"

namespace coppice {

// What a host does about its copies after SIGTERM, since its disk may go once it has exited.
//
// Say that A, B and C have the three copies of an object, and get SIGTERM together. Each records in
// the journal that it is leaving, and from then on no host counts a copy on it. A asks the hosts
// that stay which objects they have, finds no such copy, and has D and E fetch one each.
//
// A goes on taking copies that no other host will take, since B and C may have last checkpoints to
// make. When those are made, A closes its store, counts again, and then reads the journal. If D has
// recorded that it is leaving too, A copies elsewhere. If D does so later, it has the object by the
// time that it counts, and leaves that behind in turn.
//
// model/leaving.pml checks this. Every call suspends the fiber.
class Leaver {
 public:
  struct Verdict {
    enum class Disk {
      kMayGo,      // Each object is on two hosts that stay, or on the only other one in the fleet.
      kIsNeeded,   // Too few hosts stay, or answer, or the count could not be made.
      kWasRefused  // Hosts that stay are alive, and there is an object that none of them would
                   // take.
    };
    Disk disk = Disk::kIsNeeded;
    std::string why;  // Unless it may go.
  };

  Leaver(tree::Journal& journal, AsyncStore& storage, LocalReplicas& copies, Replicator& replicator)
      : journal_(journal), storage_(storage), copies_(copies), replicator_(replicator) {}

  // Tells the other hosts, through the journal, to count no copy on this one.
  absl::Status RecordLeaving();
  // Copies what it can now, in case the host is killed before it can finish. It proves nothing.
  void CopyAhead();
  // Closes the store to new copies, and copies the rest. It waits for hosts that stay, until they
  // have taken nothing for Timings::copies_await_hosts.
  Verdict Finish(EtcdPatience& etcd);

 private:
  using Hosts = Replicator::Hosts;

  // An object with too few copies on hosts that stay.
  struct Shortage {
    std::string root;
    Hosts holders;
    tree::Host claimant;  // The new copies are kept for it, until the journal names the object.
  };

  struct Count {
    size_t needed = 0;    // Copies of each object, for the disk to go.
    size_t possible = 0;  // As many of those as there are hosts that stay, alive or not.
    std::vector<Shortage> shortages;  // The most endangered first.
  };

  // Unavailable if etcd is, or if a host came or went meanwhile.
  absl::StatusOr<Count> CountCopies();
  absl::Status CatchUp();
  bool MayHave(const Shortage& shortage);
  // Returns whether it made a copy that it had not made before.
  bool Copy(Count& count);
  // If just one host could stay, has it read all that it holds, and fetch again what is damaged.
  absl::Status ScrubSoleKeeper();
  Verdict Judge(const Count& count) const;

  tree::Journal& journal_;
  AsyncStore& storage_;
  LocalReplicas& copies_;
  Replicator& replicator_;

  std::set<std::pair<std::string, std::string>> copied_;  // Each object, and where to.
  absl::Status refusal_;                                  // Of the last copy that failed.
};

}  // namespace coppice
