#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/status.h"
#include "host/blobs/fleet_store.h"
#include "host/blobs/link_scheduler.h"
#include "host/rpc/fiber_locks.h"
#include "tree/tree_view.h"

namespace coppice {

// The host's store and its peers', as fibers use them: each call waits on a spare thread. Objects
// go by the bytes of their hash, as in the journal. Writes go to this host alone.
class AsyncStore {
 public:
  // `make_room` collects garbage if the disk is full.
  AsyncStore(std::unique_ptr<Store> store, const tree::TreeView& journal, Peers& peers,
             std::function<void()> make_room)
      : store_(std::move(store)),
        fleet_(*store_, peers),
        journal_(journal),
        peers_(peers),
        make_room_(std::move(make_room)) {}

  // For the engine, and for work that is on a spare thread already.
  Store& store() { return *store_; }
  FleetStore& fleet() { return fleet_; }

  // The fleet's object store, which lies in a layer above.
  class Archives {
   public:
    // Makes the object whole on this host for a while, if the object store should have it.
    // Otherwise it returns nothing, and asks only etcd.
    virtual std::optional<Presence> FetchIfArchived(const std::string& hash) = 0;
    // The same, but it also looks for objects whose records etcd has lost.
    virtual Presence Search(const std::string& hash) = 0;

   protected:
    ~Archives() = default;
  };
  void UseArchives(Archives& archives) { archives_ = &archives; }
  // Absent in a fleet that has no object store.
  Presence SearchArchives(const std::string& hash);

  LinkScheduler& link() { return link_; }

  // Keeps whatever is written or read meanwhile from being collected.
  using Hold = Store::Hold;
  Hold TakeHold();
  // The same, for writing what a client waits for. If the disk is full, garbage is collected first.
  Hold TakeHoldToWrite();

  absl::StatusOr<std::string> Put(std::string bytes);
  absl::StatusOr<std::string> Get(const std::string& hash);

  // Whether this host has it whole, as far as is known.
  bool Has(const std::string& hash);
  // The same for a peer, and for several. An error if it does not answer. `patient` is as in
  // Peers::Terms.
  absl::StatusOr<std::vector<bool>> HasOn(const std::string& host,
                                          std::span<const std::string> hashes,
                                          bool patient = false);
  // Whether it can be read, here or from peers, after fetching it from the object store if need be.
  // It is absent only if that store and every host that may have a part of it have answered, and
  // their parts do not add up.
  Presence Find(const std::string& hash);
  // Has each object read and checked, here or else by a peer, and returns those of which no sound
  // copy was found. It passes over what they share with `base`, and asks the `likely` hosts first.
  std::vector<std::string> ListUnverified(std::vector<std::string> hashes, const std::string& base,
                                          std::span<const std::string> likely);
  // What a client is to be told when reading it gave DataLoss. A peer may merely have been slow.
  absl::Status ExplainLoss(const std::string& hash, const absl::Status& loss);
  // Makes it whole on this host, and returns how many bytes that fetched. See FleetStore::Pull.
  // It is never DataLoss, since it does not ask the hosts that are down. Find does.
  absl::StatusOr<uint64_t> Pull(const std::string& hash, Pulling how);

  // These make a checkpoint.
  absl::StatusOr<std::string> Import(const std::filesystem::path& folder);
  absl::StatusOr<std::string> Import(const std::map<std::string, std::filesystem::path>& files);

 private:
  Presence FindOnHosts(const std::string& hash);
  // DataLoss if every living host has said that it lacks some blob.
  absl::StatusOr<uint64_t> PullFromThoseUp(const std::string& hash, Pulling how);
  absl::StatusOr<peer::Copies> Ask(const std::string& host, std::span<const std::string> hashes,
                                   bool patient);
  // Whether this host's copy reads back whole. Callers that overlap share one reading.
  bool VerifyHere(const std::string& hash, const std::string& base);

  std::unique_ptr<Store> store_;
  FleetStore fleet_;
  const tree::TreeView& journal_;
  Peers& peers_;
  const std::function<void()> make_room_;

  Archives* archives_ = nullptr;
  Clock clock_;
  LinkScheduler link_{clock_};
  KeyedMutex pulls_;  // By hash.
  // A pull keeps a spare thread while it waits for a peer, which needs one of its own to answer.
  Semaphore pulling_{12};
  // When each was last found on a peer. A family that recovers together asks once.
  std::map<std::string, WallClock::time_point> found_;
  KeyedMutex finds_;  // By hash.

  struct Verification {
    std::optional<bool> is_sound;
    Condition ended;
  };
  std::map<std::string, std::shared_ptr<Verification>> verifying_;  // By hash.
};

absl::StatusOr<Hash> ParseHash(const std::string& bytes);

}  // namespace coppice
