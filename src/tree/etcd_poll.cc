#include "tree/etcd_poll.h"

#include <algorithm>

#include "tree/checksum.h"
#include "tree/etcd_call.h"

namespace coppice::tree {
namespace {

namespace pb = etcdserverpb;

constexpr std::chrono::milliseconds kAskTheRestAfter{10};
constexpr std::chrono::milliseconds kRecountAfter{100};

// A record that fails its checksum is known to be wrong, so it contradicts none that passes.
bool BearsOut(const pb::TxnResponse& witness, const pb::TxnResponse& claim) {
  const auto record_fits = [](const KeyValue& seen, const KeyValue& claimed) {
    return AreAlike(seen, claimed) || (!IsWhole(seen) && IsWhole(claimed));
  };
  const auto range_fits = [&](const pb::ResponseOp& seen, const pb::ResponseOp& claimed) {
    return std::ranges::equal(seen.range().kvs(), claimed.range().kvs(), record_fits);
  };
  return witness.succeeded() == claim.succeeded() &&
         std::ranges::equal(witness.responses(), claim.responses(), range_fits);
}

}  // namespace

Etcd::Poll::Poll(Etcd& etcd, pb::TxnRequest question, std::chrono::seconds timeout,
                 std::shared_ptr<const Member> first)
    : etcd_(etcd),
      question_(std::move(question)),
      deadline_(MonotonicDeadline(timeout)),
      majority_(etcd.majority()),
      unasked_(etcd.ListPromptestFirst()) {
  if (first != nullptr) {
    std::erase_if(unasked_, [&](const auto& it) { return it->address == first->address; });
    Ballot& ballot = ballots_.emplace_back();
    ballot.member = std::move(first);
    ballot.state = Ballot::State::kFailed;
  }
  AskNext(majority_ - ballots_.size());
}

Etcd::Poll::~Poll() {
  for (Ballot& ballot : ballots_) {
    if (ballot.state == Ballot::State::kAsked) ballot.context.TryCancel();
  }
  ShutDownAndDrain(queue_);
}

void Etcd::Poll::AddFirstAnswer(pb::TxnResponse answer) {
  ballots_.front().answer = std::move(answer);
  ballots_.front().state = Ballot::State::kAnswered;
}

void Etcd::Poll::AskNext(size_t count) {
  for (; count > 0 && !unasked_.empty(); --count) {
    Ask(std::move(unasked_.front()), /*is_repeat=*/false);
    unasked_.erase(unasked_.begin());
  }
}

// A repeat is linearizable, so the member first applies all that has been committed.
void Etcd::Poll::Ask(std::shared_ptr<const Member> member, bool is_repeat) {
  Ballot& ballot = ballots_.emplace_back();
  ballot.member = std::move(member);
  ballot.is_repeat = is_repeat;
  ballot.context.set_deadline(deadline_);
  RequireLeader(ballot.context);
  pb::TxnRequest question = question_;
  for (pb::RequestOp& read : *question.mutable_success()) {
    if (is_repeat) read.mutable_range()->set_serializable(false);
  }
  ballot.call = ballot.member->store->AsyncTxn(&ballot.context, question, &queue_);
  ballot.call->Finish(&ballot.answer, &ballot.status, &ballot);
}

void Etcd::Poll::Receive(Ballot& ballot) {
  ballot.state = ballot.status.ok() ? Ballot::State::kAnswered : Ballot::State::kFailed;
  if (ballot.status.ok()) return;
  const bool is_silent = ballot.status.error_code() == grpc::StatusCode::DEADLINE_EXCEEDED;
  std::shared_ptr<const Member> member = etcd_.ReconnectIfBroken(*ballot.member, is_silent);
  if (!ballot.is_repeat && !is_silent) return Ask(std::move(member), /*is_repeat=*/true);
  // etcd gives a compacted revision the same code.
  if (ballot.status.error_message().ends_with("is a future revision")) {
    ballot.state = Ballot::State::kLacksRevision;
  }
}

size_t Etcd::Poll::Count(Ballot::State state) const {
  return std::ranges::count(ballots_, state, &Ballot::state);
}

std::set<int64_t, std::greater<>> Etcd::Poll::revisions() const {
  std::set<int64_t, std::greater<>> revisions;
  for (const Ballot& ballot : ballots_) {
    if (ballot.state == Ballot::State::kAnswered)
      revisions.insert(ballot.answer.header().revision());
  }
  return revisions;
}

Etcd::Poll::Ballot* Etcd::Poll::FindWinner() {
  for (Ballot& claim : ballots_) {
    if (claim.state != Ballot::State::kAnswered) continue;
    const size_t votes = std::ranges::count_if(ballots_, [&](const Ballot& it) {
      return &it == &claim ||
             (it.state == Ballot::State::kAnswered && BearsOut(it.answer, claim.answer));
    });
    if (votes >= majority_) return &claim;
  }
  return nullptr;
}

pb::TxnResponse Etcd::Poll::Declare(Ballot& winner) {
  for (const Ballot& it : ballots_) {
    const bool has_answered = it.state == Ballot::State::kAnswered;
    if (&it == &winner || (has_answered && BearsOut(it.answer, winner.answer))) {
      etcd_.NotePrompt(*it.member);
    } else if (has_answered || it.state == Ballot::State::kLacksRevision) {
      etcd_.Leave(*it.member);
    }
  }
  has_first_won_ = &winner == &ballots_.front();
  return std::move(winner.answer);
}

absl::StatusOr<pb::TxnResponse> Etcd::Poll::AwaitMajority(bool may_differ_in_time) {
  using enum Ballot::State;
  // Addresses may be listed at which no member has joined yet.
  bool has_recounted = false;
  const auto may_recount = [&] {
    return !has_recounted && Count(kAnswered) > 0 && Count(kAnswered) < majority_ &&
           Count(kLacksRevision) == 0;
  };
  const auto recount = [&] {
    has_recounted = true;
    majority_ = std::max(etcd_.RecountMajority(), Count(kAnswered));
  };
  while (true) {
    if (Ballot* winner = FindWinner()) return Declare(*winner);
    if (may_differ_in_time && Count(kAnswered) >= majority_ && revisions().size() > 1) {
      return absl::AbortedError("etcd's members answered at different revisions");
    }
    if (Count(kAsked) == 0) AskNext(unasked_.size());
    if (Count(kAsked) == 0 && !may_recount()) break;
    const auto patience = may_recount() ? kRecountAfter : kWakeForWatchdogEvery;
    const gpr_timespec until = MonotonicDeadline(unasked_.empty() ? patience : kAskTheRestAfter);
    void* tag = nullptr;
    bool ok = false;
    if (Count(kAsked) > 0 && queue_.AsyncNext(&tag, &ok, until) != grpc::CompletionQueue::TIMEOUT) {
      Receive(*static_cast<Ballot*>(tag));
    } else if (!unasked_.empty()) {
      AskNext(unasked_.size());
    } else if (may_recount()) {
      recount();
    }
  }
  if (Count(kLacksRevision) >= majority_) {
    for (const Ballot& ballot : ballots_) {
      if (ballot.state == kAnswered) etcd_.Leave(*ballot.member);
    }
    return absl::OutOfRangeError("a member of etcd has a revision that most others lack");
  }
  return absl::UnavailableError(Count(kAnswered) + Count(kLacksRevision) < majority_
                                    ? "too few of etcd's members answer"
                                    : "etcd's members have different records, and too few agree");
}

}  // namespace coppice::tree
