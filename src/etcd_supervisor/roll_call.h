#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "etcd_supervisor/election_state.h"
#include "etcd_supervisor/etcd_snapshot.h"
#include "tls/credentials.h"
#include "tls/listener.h"

namespace coppice::tree {

// Tells other machines a member's state, and asks for theirs. It listens two ports above etcd.
class RollCall {
 public:
  // What this member does when it is asked, on other threads.
  struct Answers {
    std::function<absl::StatusOr<ElectionState>()> election_state;
    std::function<absl::Status(uint64_t term, bool all_are_heard)> reserve;
    std::function<absl::Status(uint64_t term)> interrupt;
    std::function<absl::Status(uint64_t remover, uint64_t removed)> allow_removal;
    std::function<absl::StatusOr<std::vector<std::string>>(uint64_t after, EtcdLogEnd last)> copy;
    FetchSnapshotPart copy_snapshot;
  };
  // The others' answers.
  struct Roll {
    std::vector<std::string> heard;
    std::vector<ElectionState> election_states;  // Of each of those.
    std::vector<std::string> silence;  // For each of the rest, a clause that says who and why.
    std::vector<std::string> slow;     // Those of the rest that run, but did not answer in time.
  };

  // Whether a call failed because a member that runs did not answer in time.
  static bool WasSlow(const absl::Status& call);

  // One that only asks.
  explicit RollCall(Credentials tls);
  static absl::StatusOr<std::unique_ptr<RollCall>> Listen(const std::string& address,
                                                          const Credentials& tls, Answers answers);
  ~RollCall();

  Roll Ask(std::span<const std::string> members) const;
  // Has each of them note on its disk that the term may be used.
  absl::Status Reserve(std::span<const std::string> members, uint64_t term,
                       bool all_are_heard) const;
  // Has each of them end its etcd process, if it has one, and start another from the same disk. In
  // between, a member whose term is earlier than `term` takes that one.
  absl::Status Interrupt(std::span<const std::string> members, uint64_t term) const;
  // Has each of them do NoteRemoval, and stops at the first that refuses.
  absl::Status AllowRemoval(std::span<const std::string> members, uint64_t remover,
                            uint64_t removed) const;
  // What ReadEtcdEntries gives at that member.
  absl::StatusOr<std::vector<std::string>> Copy(const std::string& member, uint64_t after,
                                                EtcdLogEnd last) const;
  // What ReadEtcdSnapshotPart gives at that member.
  absl::StatusOr<EtcdSnapshotPart> CopySnapshot(const std::string& member,
                                                uint64_t offset_bytes) const;

 private:
  Credentials tls_;
  std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<TlsListener> listener_;
};

}  // namespace coppice::tree
