#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "host/blobs/local_replicas.h"
#include "host/blobs/racks.h"
#include "tree/journal.h"

namespace coppice {

// Puts stored objects on three hosts before the journal names them, and keeps them on three.
// Those are in different racks whenever enough racks have a host that takes a copy.
class Replicator {
 public:
  using Hosts = std::vector<std::string>;

  // What to do while too few hosts are alive, or in reach.
  enum class Need {
    // Fail. For an object that lets the journal discard others, which have all their copies.
    kAllCopies,
    // Make do with most of them, as etcd does for what goes in the journal itself.
    kMostCopies,
    // Make do with one. For an object that replaces one of which no whole copy is known.
    kAnyCopy,
  };

  struct Spread {
    LocalReplicas::Claim claim;  // Keep it until the journal has been told of the objects.
    std::vector<std::string> hosts;
    uint64_t sent_bytes = 0;
    std::vector<std::string> bases;  // As in peer::KeepRequest.
    std::string environment;         // Likewise.
  };

  struct Survey {
    std::vector<std::string> problems;
    std::vector<std::string> repaired;
  };

  // Of the objects in this host's care, as they stand now.
  struct Tally {
    uint64_t objects = 0;
    uint64_t short_of_copies = 0;  // Or not known to have them.
    uint64_t uncounted = 0;        // Since a host last came, went or started again.
  };

  Replicator(tree::Journal& journal, Peers& peers, AsyncStore& storage, LocalReplicas& copies)
      : journal_(journal), peers_(peers), storage_(storage), copies_(copies) {}

  // Unavailable unless enough hosts are alive.
  absl::Status CheckHosts(Need need) const;
  // Has this host and others make them whole. `preferred` may have much of them, the best first.
  // `bases` and `environment` are as in peer::KeepRequest. ResourceExhausted if only full disks
  // leave it with too few copies.
  absl::StatusOr<Spread> Replicate(const std::vector<std::string>& roots, Need need,
                                   const std::vector<std::string>& preferred = {},
                                   std::vector<std::string> bases = {},
                                   std::string environment = "");
  // Has just one other host make them whole, from what this one stores or lends.
  absl::StatusOr<Spread> CopyOnce(const std::vector<std::string>& roots, const std::string& host,
                                  WallClock::duration limit, const std::vector<std::string>& bases);

  // Asks after the copies of every object in this host's care, and makes those that are missing.
  Survey Repair();
  // The same, if a host has come, gone or started again, or the last was long ago or fell short.
  absl::Status RepairIfDue();
  // How few copies will do. Each accepts what the one before does.
  enum class Shortfall {
    kNone,
    kHostsDown,  // For another host than this, as many as the living can hold, and at least one.
    kLoss,       // An object that no other host has is no obstacle.
  };
  // Returns once all that a drained host may hold has enough copies elsewhere. Any host but this
  // one may hold anything.
  absl::Status Evacuate(const std::string& host, Shortfall accepted);
  // Those of the objects that no host which answers has whole. It copies nothing.
  std::vector<std::string> FindUnheld(const std::vector<std::string>& roots);

  // What Leaver counts and copies with.

  // The objects in the journal that a host may have.
  std::vector<std::string> PossiblyHeldBy(const std::string& host);
  // For each object, which of the hosts that it is listed with have it.
  std::map<std::string, Hosts> FindHolders(const std::map<std::string, Hosts>& suspects);
  static peer::KeepRequest KeepRequestOf(const tree::Host& claimant,
                                         const std::vector<std::string>& roots,
                                         const std::string& from);
  // Returns how many bytes the other host fetched. It waits for as long as that host is alive.
  absl::StatusOr<uint64_t> AskToKeep(const std::string& host, const peer::KeepRequest& request,
                                     WallClock::duration limit = {});

  Tally tally() const;  // Suspends the fiber.
  // Whether some object in this host's care was on no host when it was last looked for.
  bool HasUnheldObject() const;

 private:
  // The first and last of the copies that a host has left unanswered since it last answered one.
  struct Silence {
    WallClock::time_point first;
    WallClock::time_point last;
  };

  size_t CopiesNeeded(Need need) const;
  // Whether it has long been silent, though its lease holds.
  bool IsOutOfReach(const std::string& host) const;
  void NoteOutcome(const std::string& host, const absl::Status& outcome);
  // Of objects that this host has just taken. Hosts that are leaving, this one included, make up
  // only what those that stay will not take.
  absl::Status AddFirstCopies(const std::vector<std::string>& roots, Need need,
                              const Hosts& preferred, Spread& spread);
  // Adds hosts to `spread` until it has as many as are wanted, or there are no more to try.
  absl::Status AddCopies(const std::vector<std::string>& roots, const std::string& from,
                         Hosts candidates, Spread& spread);
  // Copies an object that has enough copies to the racks that it should be in and is not.
  void SpreadOverRacks(const std::string& root, Hosts& holders, const Racks& racks, Survey& survey);
  absl::StatusOr<uint64_t> CopyTo(const std::string& host, const std::vector<std::string>& roots,
                                  const std::string& from,
                                  const std::vector<std::string>& bases = {},
                                  WallClock::duration limit = {},
                                  const std::string& environment = "");
  // Like FindHolders, asking no more hosts than it must. It notes which objects are short of
  // copies.
  std::map<std::string, Hosts> CountSomeCopies(std::span<const std::string> roots);
  // Objects and their holders, by how many holders they have.
  using Counted = std::map<size_t, std::deque<std::pair<std::string, Hosts>>>;
  Counted CountCopies(std::span<const std::string> roots);
  // `counted_in` is holders::StateOfHosts from before the holders were found.
  Survey LookAfter(Counted found, const std::string& counted_in);
  void ForgetHintsBut(const std::vector<std::string>& sorted_roots);
  void Mend(const std::string& root, Hosts& holders, Survey& survey);
  void Trim(const std::string& root, Hosts holders, const Racks& racks,
            const std::string& counted_in);
  bool IsNamed(const std::string& root) const;
  bool IsCountStale() const;

  tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  LocalReplicas& copies_;

  std::map<std::string, Silence> silences_;
  // Who has had a copy, so that a survey need not ask everyone. It is only a hint.
  std::map<std::string, std::set<std::string>> seen_on_;
  // With how many copies each has. They stay in this host's care until they have enough.
  std::map<std::string, size_t> short_of_copies_;
  uint64_t objects_in_care_ = 0;
  // What the last count of copies began with: holders::StateOfHosts, and `doubtful_spreads_`.
  std::string surveyed_hosts_;
  uint64_t surveyed_spreads_ = 0;
  // How many objects have been named with too few copies, or with some on hosts that had changed.
  uint64_t doubtful_spreads_ = 0;
  WallClock::time_point next_survey_;
  KeyedMutex turns_;
};

}  // namespace coppice
