#pragma once

// How Etcd finds what a majority of the members answer. Only its own sources include this.

#include <list>

#include "tree/etcd.h"

namespace coppice::tree {

// Puts one read to as many members as make a majority, and to the rest only if one of those fails,
// differs or is slow. Those that agreed are asked first by the next poll.
class Etcd::Poll {
 public:
  // It asks at once, and does not wait. The caller gets the answer of `first` itself, if given.
  Poll(Etcd& etcd, etcdserverpb::TxnRequest question, std::chrono::seconds timeout,
       std::shared_ptr<const Member> first = nullptr);
  ~Poll();

  void AddFirstAnswer(etcdserverpb::TxnResponse answer);

  // Waits, until the timeout at most. The client leaves its member if that has dissented.
  // OutOfRange if most members lack the revision that was asked for. With `may_differ_in_time`, it
  // is Aborted as soon as a majority has answered, differently and at different revisions.
  absl::StatusOr<etcdserverpb::TxnResponse> AwaitMajority(bool may_differ_in_time = false);
  bool has_first_won() const { return has_first_won_; }
  // Of the members that have answered, the latest first.
  std::set<int64_t, std::greater<>> revisions() const;

 private:
  struct Ballot {
    enum class State { kAsked, kAnswered, kLacksRevision, kFailed };

    std::shared_ptr<const Member> member;
    bool is_repeat = false;
    State state = State::kAsked;
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<etcdserverpb::TxnResponse>> call;
    grpc::Status status;
    etcdserverpb::TxnResponse answer;
  };

  void AskNext(size_t count);
  void Ask(std::shared_ptr<const Member> member, bool is_repeat);
  void Receive(Ballot& ballot);
  size_t Count(Ballot::State state) const;
  Ballot* FindWinner();
  etcdserverpb::TxnResponse Declare(Ballot& winner);

  Etcd& etcd_;
  const etcdserverpb::TxnRequest question_;
  const gpr_timespec deadline_;
  size_t majority_;
  bool has_first_won_ = false;
  std::vector<std::shared_ptr<const Member>> unasked_;
  grpc::CompletionQueue queue_;
  std::list<Ballot> ballots_;
};

}  // namespace coppice::tree
