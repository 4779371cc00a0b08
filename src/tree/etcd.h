#pragma once

#include <absl/functional/function_ref.h>
#include <grpc/grpc_security.h>

#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "base/status.h"
#include "etcd/etcd.grpc.pb.h"
#include "tls/credentials.h"

namespace coppice::tree {

using etcdserverpb::KeyValue;

// The keys in [begin, end), or just `begin` if there is no end.
struct KeyRange {
  static KeyRange Under(std::string_view prefix);

  std::string begin;
  std::string end;
  // These apply when it is read.
  bool keys_only = false;
  int64_t limit = 0;     // On the number of records, unless it is zero.
  int64_t revision = 0;  // Zero for the latest.
};

// Changes that happen together, and only if each key in `expected` was last written at the given
// revision (zero for an absent key).
struct Writes {
  void Put(std::string key, const google::protobuf::Message& record);
  void Merge(Writes other);
  size_t operations() const { return puts.size() + deletes.size(); }
  size_t comparisons() const { return expected.size() + expected_under.size(); }
  size_t bytes() const;
  bool PutsUnder(std::string_view prefix) const;
  bool Deletes(const std::string& key) const;
  // Whether it deletes a key that `other` puts. etcd refuses a transaction that does both.
  bool DeletesPutOf(const Writes& other) const;
  etcdserverpb::TxnRequest ToRequest() const;

  std::map<std::string, int64_t> expected;
  // Prefixes under which no key may have been put after the given revision.
  std::map<std::string, int64_t> expected_under;
  std::map<std::string, std::string> puts;
  std::vector<KeyRange> deletes;  // None may cover a key in `puts`.
  // InvalidArgument if a record could not be read back, which would stop every host that tried.
  absl::Status readable;
};

// A thread-safe client of an etcd cluster. Each call is tried once, on the member that last worked,
// and a failure moves later calls on to the next, as do several slow writes in a row. So a write
// that fails may still have happened. Each client begins with a member of its own choosing, so that
// members share the watches.
//
// Raft makes the members' logs alike, but each member judges a transaction by its own database,
// which may be damaged. So Read, Transact and Watch tell only what a majority of the members say.
// A client that is given one address has to believe that member.
class Etcd {
 public:
  Etcd(const std::vector<std::string>& addresses, const Credentials& credentials);

  struct Snapshot {
    int64_t revision = 0;
    std::vector<KeyValue> records;  // In the order of the ranges, and of the keys within each.
    uint64_t term = 0;  // Raft's. A lone member begins a new one each time that it starts.
  };
  static constexpr size_t kMaxRanges = 128;
  // Linearizable, and all at one revision. A record that fails its checksum (checksum.h) is read
  // from another member, and is DataLoss if it fails on all.
  absl::StatusOr<Snapshot> Read(std::span<const KeyRange> ranges);
  absl::StatusOr<Snapshot> Read(const KeyRange& range) { return Read({&range, 1}); }
  absl::StatusOr<Snapshot> ReadAndCompare(const KeyRange& range) { return Read(range); }
  // The first records of a range as one member stores them, at its latest revision unless told.
  struct Page : Snapshot {
    bool has_more = false;
    uint64_t member = 0;
  };
  absl::StatusOr<Page> ReadPage(const KeyRange& range, int64_t revision = 0);
  // Unavailable unless it came out the same way on a majority. Its failure may only read.
  // InvalidArgument if etcd will not even try it, as when it is malformed or too large.
  absl::StatusOr<etcdserverpb::TxnResponse> Transact(const etcdserverpb::TxnRequest& request);
  // Whether etcd takes a small write from this client just now. It changes no key and no revision.
  bool TakesWrites();
  // With `wait`, it returns once the member has freed the space.
  absl::Status Compact(int64_t revision, bool wait = false);

  // These work while etcd is full.
  absl::StatusOr<int64_t> Delete(const KeyRange& range);  // Returns etcd's revision.
  absl::StatusOr<uint64_t> Quota();
  absl::Status Defragment();  // For a client of one member, which serves nobody meanwhile.
  absl::Status DisarmSpaceAlarms();

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds duration);
  absl::StatusOr<bool> RenewLease(int64_t lease);  // False if it has lapsed.
  absl::Status RevokeLease(int64_t lease);
  // False if that is not certain. An election in etcd counts as a renewal.
  absl::StatusOr<bool> WasRenewedWithin(int64_t lease, std::chrono::seconds span);

  // Passes on each later change to the range until the watch breaks: when the member loses its
  // leader or fails another call, since it might then be out of date, or on EndWatch. There is one
  // at a time. Returns false if the revision that it needs has been compacted, or has a damaged
  // record.
  bool Watch(const KeyRange& range, int64_t after_revision, const std::stop_token& stop,
             absl::FunctionRef<void(const etcdserverpb::WatchResponse&)> take);
  void EndWatch();

  // Moves later calls to the member that leads, unless that has lately been slow or damaged. A
  // follower passes each write on to the leader, which costs a round trip.
  void PreferLeader();

  // The latest that any read or transaction has been told of.
  int64_t latest_revision() const;
  // Grows whenever an answer comes over another connection than the last one did. So all the
  // answers between two equal readings are from one process of etcd.
  uint64_t connection() const;

  absl::StatusOr<etcdserverpb::StatusResponse> Status();
  // The status of the member at one of the client's addresses, once it has reached `goal` or
  // `limit` has passed. Nothing if it has not answered by then.
  std::optional<etcdserverpb::StatusResponse> AwaitRevisionAt(const std::string& address,
                                                              int64_t goal,
                                                              std::chrono::milliseconds limit);
  absl::StatusOr<etcdserverpb::MemberListResponse> Members();
  // The address for clients of each member that votes, by its id.
  absl::StatusOr<std::map<uint64_t, std::string>> ListVoters();
  // Whether any member can answer a linearizable read just now.
  bool HasQuorum();
  // Whether that comes to be so within `limit`, and while `hopeful` holds.
  bool AwaitQuorum(std::chrono::milliseconds limit, absl::FunctionRef<bool()> hopeful);

  // Makes whichever member has this URL a new one: a learner, which has no vote. The member
  // must not be running.
  //
  // It is FailedPrecondition while another member is rejoining, since a second vote given up would
  // let fewer disks confirm a write. `count` is how many members there should be. etcd has room for
  // one learner, which is removed if `is_abandoned` says so of its address for peers.
  absl::Status Readmit(
      const std::string& peer_url, size_t count = 0,
      absl::FunctionRef<bool(const std::string&)> is_abandoned = [](auto&) { return false; });
  // If etcd has one member, gives it this URL.
  absl::Status MoveOnlyMember(const std::string& peer_url);
  // Removes each voter that has none of these URLs.
  absl::Status RemoveOtherVoters(std::span<const std::string> peer_urls);
  // Gives a learner its vote, once `has_caught_up` is true. The member must be running.
  absl::Status Promote(const std::string& peer_url, absl::FunctionRef<bool()> has_caught_up);
  // For a client of one member. False if that does not lead, or has nobody to hand over to.
  absl::StatusOr<bool> GiveUpLead();

 private:
  struct Member {
    std::string address;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<etcdserverpb::KV::Stub> store;
    std::unique_ptr<etcdserverpb::Lease::Stub> leases;
  };
  class Poll;
  class Watcher;

  std::shared_ptr<const Member> Connect(const std::string& address) const;
  std::shared_ptr<const Member> current() const;
  // Returns the connection to use from now on.
  std::shared_ptr<const Member> ReconnectIfBroken(const Member& failed, bool silent);
  void MoveOnFrom(const Member& failed, bool silent);
  // Moves on, and keeps PreferLeader away from that member for a while.
  void Leave(const Member& member);
  // Each member once: the current one, and then those that were last part of a majority.
  std::vector<std::shared_ptr<const Member>> ListPromptestFirst() const;
  void NotePrompt(const Member& member);
  // How many of the members at the client's addresses must agree.
  size_t majority() const;
  // Lowers that for a while if etcd has a quorum without so many, as it may while it grows.
  size_t RecountMajority();
  absl::StatusOr<etcdserverpb::TxnResponse> ReadOnce(const etcdserverpb::TxnRequest& request,
                                                     std::chrono::seconds timeout,
                                                     std::set<std::string>& damaged_members);
  void NoteRevision(int64_t revision);
  void NoteConnection(grpc::ClientContext& answered);
  void NoteWrite(const Member& member, std::chrono::steady_clock::duration took);

  template <typename Reply, typename Send>
  absl::StatusOr<Reply> Call(std::chrono::seconds timeout, Send send);
  template <typename Reply, typename Send>
  absl::StatusOr<Reply> Call(const Member& member, std::chrono::seconds timeout, Send send);
  // Makes the next change of members. True if that was the last.
  absl::StatusOr<bool> StepToReadmit(const std::string& peer_url, size_t count,
                                     absl::FunctionRef<bool(const std::string&)> is_abandoned);
  template <typename Request, typename Reply>
  absl::StatusOr<Reply> CallCluster(grpc::Status (etcdserverpb::Cluster::Stub::*method)(
                                        grpc::ClientContext*, const Request&, Reply*),
                                    const Request& request);

  const std::vector<std::string> addresses_;
  const size_t distinct_addresses_;
  const Credentials credentials_;

  mutable Mutex mutex_;
  size_t index_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::shared_ptr<const Member>> members_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::string> promptest_first_ ABSL_GUARDED_BY(mutex_);
  size_t recounted_majority_ ABSL_GUARDED_BY(mutex_) = 0;
  std::chrono::steady_clock::time_point recount_holds_until_ ABSL_GUARDED_BY(mutex_);
  int64_t latest_revision_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t connection_ ABSL_GUARDED_BY(mutex_) = 0;
  // gRPC makes one for each connection. It is held so that no later one can have its address.
  std::shared_ptr<grpc_auth_context> handshake_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::chrono::steady_clock::time_point> shunned_until_
      ABSL_GUARDED_BY(mutex_);
  int slow_writes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::chrono::steady_clock::time_point stay_until_ ABSL_GUARDED_BY(mutex_);
  grpc::ClientContext* watch_ ABSL_GUARDED_BY(mutex_) = nullptr;
};

bool AreAlike(const KeyValue& a, const KeyValue& b);
// Whether a record, as etcd stores it, has the right checksum or none.
bool IsWhole(const KeyValue& stored);

// Whether some member has reached its quota, so that all refuse puts.
bool HasSpaceAlarm(const etcdserverpb::StatusResponse& status);

}  // namespace coppice::tree
