#include "tree/writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"
#include "base/invariant.h"
#include "base/thread_role.h"
#include "base/watchdog.h"
#include "tree/keys.h"
#include "tree/registration.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

// With a batch of inputs, these stay within etcd's default limits: 1.5 MiB, and 64 comparisons and
// 4,096 operations the way that Writes nests them.
constexpr size_t kMaxPlanOperations = 3000;
constexpr size_t kMaxPlanBytes = 1000_KiB;
constexpr size_t kMaxExpectations = 60;
// A horizon may be larger than a batch. This leaves room for the framing of every operation.
constexpr size_t kMaxBytesWithInputs = 1400_KiB;

// Chores add this much to a transaction at most, which bounds the wait of a fork that is in it or
// just behind it. Only one that leads may be larger.
constexpr size_t kMaxChoreOperationsWithUrgent = 64;
constexpr size_t kMaxChoreOperations = 256;

constexpr int kMaxConflicts = 200;
// etcd may have come back just before it took one small write, so a single one proves nothing.
constexpr auto kShutOutAfter = 3s;
constexpr size_t kRememberedRevisions = 4096;
// An input that nobody waits for is written after this long. It outlasts most commands, so that
// those cost one transaction and not two.
constexpr auto kLinger = 1s;

bool Fits(const Writes& a, const Writes& b) {
  return a.operations() + b.operations() <= kMaxPlanOperations &&
         a.bytes() + b.bytes() <= kMaxPlanBytes &&
         a.comparisons() + b.comparisons() <= kMaxExpectations;
}

// A stamp has no value, so any number of plans may move it together.
bool Collide(const Writes& a, const Writes& b) {
  const auto is_put_twice = [&](const auto& put) {
    return a.puts.contains(put.first) && !put.first.starts_with(keys::kStamps);
  };
  return std::ranges::any_of(b.puts, is_put_twice) || a.DeletesPutOf(b) || b.DeletesPutOf(a);
}

// Of a transaction that did not succeed.
const KeyValue& FenceIn(const etcdserverpb::TxnResponse& reply) {
  const auto& found = reply.responses(0).range().kvs();
  return found.empty() ? KeyValue::default_instance() : found[0];
}

absl::Status OutOfReach(const absl::Status& cause) {
  return absl::UnavailableError(
      fmt::format("The tree journal cannot be written: {}. `coppice doctor` says what to do.",
                  cause.ok() ? "etcd is too slow" : std::string(cause.message())));
}

}  // namespace

// Fills one transaction with plans, in the order in which they are offered.
class Writer::Packer {
 public:
  // `inputs` will be in the transaction too.
  Packer(const Writer& writer, bool urgent_waits, const Writes& inputs, Writes& writes)
      : writer_(writer), urgent_waits_(urgent_waits), inputs_(inputs), writes_(writes) {}

  // Runs the request's plan and adds its writes, unless it has to wait for another transaction.
  bool Add(Request& request) {
    const bool is_urgent = request.company == Company::kUrgent;
    const bool leads = is_empty_ && (!urgent_waits_ || request.is_overdue());
    if (is_closed_ || (is_urgent && bars_urgent_)) return false;
    if (request.company == Company::kAmongChores && urgent_waits_ && !leads && !bars_urgent_) {
      return false;
    }
    if (request.company == Company::kAlone && !leads) return false;

    Writes planned = RunPlan(request);
    if (MustWaitForTurn(request, planned) || !GoesWithInputs(planned)) return false;
    const size_t limit =
        urgent_waits_ && !bars_urgent_ ? kMaxChoreOperationsWithUrgent : kMaxChoreOperations;
    if (!is_urgent) chore_operations_ += planned.operations();
    is_closed_ = !Fits(writes_, planned) || Collide(writes_, planned) ||
                 (!is_urgent && !leads && chore_operations_ > limit);
    if (is_closed_) return false;
    writes_.Merge(std::move(planned));
    request.taken = true;
    is_empty_ = false;
    is_closed_ = request.company == Company::kAlone;
    bars_urgent_ |= request.company == Company::kAmongChores;
    return true;
  }

 private:
  // A host's starving requests all have its turn's place, or two hosts could wait for each other.
  bool MustWaitForTurn(const Request& request, const Writes& planned) const {
    const int64_t since = request.is_starving()
                              ? writer_.turn_since_revision_.value_or(request.since_revision)
                              : request.since_revision;
    if (writer_.turns_.MustWait(planned, since)) return true;
    return planned.PutsUnder(keys::kNodes) &&
           writer_.turns_.MustWait({.puts = {{writer_.stamp_key_, ""}}}, since);
  }

  bool GoesWithInputs(const Writes& planned) const {
    return !Collide(inputs_, planned) &&
           input_bytes_ + writes_.bytes() + planned.bytes() <= kMaxBytesWithInputs;
  }

  Writes RunPlan(Request& request) const {
    Writes planned;
    request.planned =
        writer_.mirror_.Read([&](const Tree& tree) { return (*request.plan)(tree, planned); });
    request.planned.Update(planned.readable);
    if (request.planned.ok() && !Fits(planned, {})) {
      request.planned = absl::InvalidArgumentError(
          fmt::format("The request changes {} records of {} bytes in all, but the limits are {} "
                      "and {}. Split it.",
                      planned.operations(), planned.bytes(), kMaxPlanOperations, kMaxPlanBytes));
    }
    return request.planned.ok() ? std::move(planned) : Writes();
  }

  const Writer& writer_;
  const bool urgent_waits_;
  const Writes& inputs_;
  const size_t input_bytes_ = inputs_.bytes();
  Writes& writes_;
  size_t chore_operations_ = 0;
  bool is_empty_ = true;
  bool is_closed_ = false;
  bool bars_urgent_ = false;
};

Writer::Writer(Etcd& etcd, Mirror& mirror, InputQueues& logs, RollbackDetector& witness,
               const Host& host, std::chrono::milliseconds patience,
               std::function<absl::Status()> check_etcd, std::function<void()> on_deposed)
    : etcd_(etcd),
      mirror_(mirror),
      logs_(logs),
      witness_(witness),
      epoch_(host.epoch()),
      host_(host.name()),
      fence_key_(keys::Of(keys::kFences, host_)),
      stamp_key_(keys::Of(keys::kStamps, host_)),
      turn_key_(keys::Of(keys::kTurns, host_)),
      patience_(patience),
      check_etcd_(std::move(check_etcd)),
      on_deposed_(std::move(on_deposed)),
      fence_(Registration::Fence(epoch_, 0)),
      turns_(host_),
      thread_([this] { Run(); }) {}

Writer::~Writer() { Close(); }

absl::Status Writer::Commit(const Plan& plan, Company company) { return Submit(&plan, company); }

absl::Status Writer::Sync() { return Submit(nullptr, Company::kChore); }

absl::Status Writer::Submit(const Plan* plan, Company company) {
  // A plan or a callback that wrote would wait for the thread that it is running on.
  INVARIANT(std::this_thread::get_id() != thread_.get_id() && !mirror_.IsOwnThread());
  const auto request = std::make_shared<Request>(plan, company, logs_.Ticket());
  Lock lock(mutex_);
  RETURN_IF_ERROR(stopped_);
  queue_.push_back(request);
  ++submitted_;
  work_arrived_.notify_one();
  auto deadline = Clock::now() + patience_;
  while (!request->outcome) {
    if (lock.WaitUntil(request->finished, deadline) || request->outcome) continue;
    if (!request->taken) {
      std::erase(queue_, request);
      return OutOfReach(trouble_.ok() ? mirror_.Health() : trouble_);
    }
    deadline += patience_;
  }
  return *request->outcome;
}

std::optional<int64_t> Writer::RevisionAfter(uint64_t transactions) const {
  Lock lock(mutex_);
  const auto next = revisions_.upper_bound(transactions);
  return next != revisions_.end() ? std::optional(next->second) : std::nullopt;
}

absl::Status Writer::Health() const {
  Lock lock(mutex_);
  RETURN_IF_ERROR(stopped_);
  const absl::Status trouble = trouble_.ok() ? mirror_.Health() : trouble_;
  return trouble.ok() ? trouble : OutOfReach(trouble);
}

void Writer::Depose() { GiveUp("Another process has taken over from this host."); }

void Writer::GiveUp(const std::string& reason) {
  if (!Stop(absl::UnavailableError(reason))) return;
  spdlog::error("{}", reason);
  if (on_deposed_) on_deposed_();
}

void Writer::Close() { Stop(absl::UnavailableError("The host is shutting down.")); }

bool Writer::Stop(absl::Status reason) {
  Lock lock(mutex_);
  if (!stopped_.ok()) return false;
  stopped_ = std::move(reason);
  for (const auto& request : std::exchange(queue_, {})) {
    request->outcome = stopped_;
    request->finished.notify_one();
  }
  work_arrived_.notify_one();
  return true;
}

bool Writer::Stopped() const {
  Lock lock(mutex_);
  return !stopped_.ok();
}

// It wakes several times a second, and no call to etcd may take as long as makes a hang.
void Writer::Run() {
  pthread_setname_np(pthread_self(), "writer");
  WatchThisThread("writer", SignOfLife::kWakeUps);
  TakeRole(ThreadRole::kPrompt);
  InputQueues::Records records;  // These outlast a conflict.
  while (AwaitWork()) {
    const int64_t stamp =
        mirror_.Read([&](const Tree& tree) { return tree.RevisionOf(stamp_key_); });
    const uint64_t drained = logs_.Drain(records);
    Writes writes;
    const Batch batch = Gather(drained, records.writes, writes);
    if (batch.empty() && records.writes.operations() == 0) {
      written_ticket_ = drained;
      if (drained == logs_.Ticket()) AwaitTurns();
      continue;
    }
    writes.Merge(records.writes);
    writes.expected[stamp_key_] = stamp;
    const bool ends_turn = turn_since_revision_ && !IsAnyStarving();
    if (ends_turn) writes.Put(turn_key_, Turn());
    const Outcome outcome = Send(writes);
    if (outcome == Outcome::kCommitted) {
      records = {};
      written_ticket_ = drained;
      if (ends_turn) turn_since_revision_.reset();
    }
    const auto has_plan = [](const auto& request) { return request->plan != nullptr; };
    if (outcome == Outcome::kRefused && std::ranges::none_of(batch, has_plan)) {
      // The clusters have run past these inputs, so only a new process can do without them.
      GiveUp(fmt::format("etcd refuses this host's writes ({}), so it starts again.", refusal_));
    }
    Finish(batch, outcome);
    if (outcome != Outcome::kConflict) continue;
    AskForTurn(batch, writes);
    mirror_.CatchUp().IgnoreError();
  }
}

// Nothing is sent to an etcd that is known to be down, so that requests can still be refused.
bool Writer::AwaitWork() {
  Lock lock(mutex_);
  auto flush_at = Clock::now() + kLinger;
  while (stopped_.ok()) {
    const bool lingered = Clock::now() >= flush_at;
    const bool wanted = !queue_.empty() || (lingered && logs_.Ticket() > written_ticket_);
    if (wanted && mirror_.Health().ok()) return true;
    if (lingered) flush_at = Clock::now() + kLinger;
    lock.WaitUntil(work_arrived_, wanted ? Clock::now() + 10ms : flush_at);
  }
  return false;
}

// For when every request in the queue waits for another host's turn.
void Writer::AwaitTurns() {
  const auto have_changed = [&](const Tree& tree) { return turns_.Follow(tree, Clock::now()); };
  Lock lock(mutex_);
  while (!queue_.empty() && submitted_ == gathered_ && turns_.are_any() &&
         !mirror_.Read(have_changed)) {
    lock.WaitUntil(work_arrived_, Clock::now() + 1ms);
  }
}

// Takes the requests that can share the next transaction, and every Sync that it satisfies.
Writer::Batch Writer::Gather(uint64_t drained, const Writes& inputs, Writes& writes) {
  Lock lock(mutex_);
  gathered_ = submitted_;
  const int64_t next_revision = mirror_.Read([&](const Tree& tree) {
    turns_.Follow(tree, Clock::now());
    return tree.RevisionOf(keys::kChanged) + 1;
  });
  Batch starving;
  Batch others;
  for (const auto& request : queue_) {
    if (request->since_revision == 0) request->since_revision = next_revision;
    (request->is_starving() || request->plan == nullptr ? starving : others).push_back(request);
  }
  // A plan that joined the starving ones would bring comparisons that their turn does not cover.
  Batch batch;
  Pack(std::move(starving), drained, inputs, writes, batch);
  if (std::ranges::none_of(batch, &Request::is_starving)) {
    Pack(std::move(others), drained, inputs, writes, batch);
  }
  return batch;
}

void Writer::Pack(Batch in_order, uint64_t drained, const Writes& inputs, Writes& writes,
                  Batch& batch) {
  const auto is_urgent = [](const auto& request) { return request->company == Company::kUrgent; };
  const bool urgent_waits = std::ranges::any_of(in_order, is_urgent);
  // One that is overdue leads, and the urgent ones follow.
  auto rest = in_order.begin();
  const auto overdue = std::ranges::find_if(in_order, &Request::is_overdue);
  if (overdue != in_order.end()) std::rotate(rest++, overdue, overdue + 1);
  std::stable_partition(rest, in_order.end(), is_urgent);

  Packer packer(*this, urgent_waits, inputs, writes);
  for (const auto& request : in_order) {
    if (request->ticket <= drained && (request->plan == nullptr || packer.Add(*request))) {
      batch.push_back(request);
      std::erase(queue_, request);
    } else if (urgent_waits && !is_urgent(request)) {
      ++request->overtaken;
    }
  }
}

bool Writer::IsAnyStarving() const {
  Lock lock(mutex_);
  return std::ranges::any_of(queue_, &Request::is_starving);
}

// It asks again after as many more losses, since the keys may have changed, or others may have
// passed it over.
void Writer::AskForTurn(const Batch& lost, const Writes& writes) {
  const auto oldest = std::ranges::max_element(lost, {}, &Request::conflicts);
  if (oldest == lost.end() || (*oldest)->conflicts % kLossesBeforeTurn != 0) return;
  const int64_t since = turn_since_revision_.value_or((*oldest)->since_revision);
  Writes asking;
  asking.Put(turn_key_, Turns::For(writes, since, Clock::now() - sent_at_));
  if (Send(asking) == Outcome::kCommitted) turn_since_revision_ = since;
  Lock lock(mutex_);
  trouble_ = absl::OkStatus();
}

// While etcd is down or full, no other host could do better with this one's clusters.
void Writer::NoteFailedSend() {
  if (Clock::now() - sent_at_ < patience_) return;
  if (!etcd_.TakesWrites()) {
    alone_in_failing_since_.reset();
    is_shut_out_ = false;
    return;
  }
  if (!alone_in_failing_since_) alone_in_failing_since_ = Clock::now();
  if (Clock::now() - *alone_in_failing_since_ < kShutOutAfter) return;
  if (!is_shut_out_.exchange(true)) {
    spdlog::error(
        "etcd takes small writes, but this host's transaction keeps failing. Other hosts are to "
        "take over until it gets through.");
  }
}

// A strange fence is a successor's, unless etcd has gone back. The right etcd may then return.
absl::StatusOr<etcdserverpb::TxnResponse> Writer::SendOnce(const etcdserverpb::TxnRequest& request,
                                                           const std::string& next_fence) {
  RETURN_IF_ERROR(check_etcd_());
  const bool is_lost =
      BugPlanted("journal.large_writes_get_lost") && request.ByteSizeLong() > 16_KiB;
  absl::StatusOr<etcdserverpb::TxnResponse> sent =
      is_lost ? absl::UnavailableError("planted") : etcd_.Transact(request);
  if (absl::IsUnavailable(sent.status())) NoteFailedSend();
  ASSIGN_OR_RETURN(etcdserverpb::TxnResponse reply, std::move(sent));
  RETURN_IF_ERROR(check_etcd_());
  if (!witness_.Trusts(etcd_, reply.header().raft_term())) RETURN_IF_ERROR(witness_.Check(etcd_));
  if (reply.succeeded()) return reply;
  const std::string& fence = FenceIn(reply).value();
  if (fence != fence_ && fence != next_fence) RETURN_IF_ERROR(witness_.Check(etcd_));
  return reply;
}

bool Writer::Persist(absl::FunctionRef<absl::Status()> step) {
  for (;; std::this_thread::sleep_for(20ms)) {
    absl::Status status = step();
    if (status.ok()) return true;
    Lock lock(mutex_);
    if (!stopped_.ok()) return false;
    trouble_ = std::move(status);
  }
}

Writer::Outcome Writer::Send(Writes& writes) {
  const bool changes_mirror = !writes.deletes.empty() || writes.PutsUnder(keys::kMirrored);
  const std::string next_fence = Registration::Fence(epoch_, ++transactions_);
  if (changes_mirror) writes.puts[keys::kChanged];
  if (writes.PutsUnder(keys::kNodes)) writes.puts[stamp_key_];
  const bool is_signed = witness_.Sign(writes, changes_mirror);
  writes.puts[fence_key_] = next_fence;
  etcdserverpb::TxnRequest request = writes.ToRequest();
  if (!BugPlanted("journal.no_fence")) {
    etcdserverpb::Compare& fence = *request.add_compare();
    fence.set_target(etcdserverpb::Compare::VALUE);
    fence.set_key(fence_key_);
    fence.set_value(fence_);
    witness_.Require(request);
  }
  request.add_failure()->mutable_range()->set_key(fence_key_);

  // No error from etcd proves that a transaction did not happen, not even "no space". After a
  // refusal, as after a conflict, only the next commit does.
  FaultPoint("journal.before_commit");
  absl::StatusOr<etcdserverpb::TxnResponse> reply;
  const auto send = [&] {
    reply = SendOnce(request, next_fence);
    return absl::IsInvalidArgument(reply.status()) ? absl::OkStatus() : reply.status();
  };
  sent_at_ = Clock::now();
  alone_in_failing_since_.reset();
  if (!Persist(send)) return Outcome::kStopped;
  is_shut_out_ = false;
  if (!reply.ok()) {
    refusal_ = std::string(reply.status().message());
    spdlog::warn("etcd refused a transaction: {}", refusal_);
    return Outcome::kRefused;
  }
  FaultPoint("journal.after_commit");

  int64_t revision = reply->header().revision();
  if (!reply->succeeded()) {
    const KeyValue& fence = FenceIn(*reply);
    if (fence.value() == fence_) return Outcome::kConflict;
    if (fence.value() != next_fence) {
      Depose();
      return Outcome::kStopped;
    }
    revision = fence.mod_revision();  // An earlier attempt went through.
  }
  fence_ = next_fence;
  {
    Lock lock(mutex_);
    revisions_[transactions_] = revision;
    if (revisions_.size() > kRememberedRevisions) revisions_.erase(revisions_.begin());
  }
  if (is_signed && !Persist([&] { return witness_.NoteWrite(revision); })) return Outcome::kStopped;
  while (changes_mirror && !mirror_.Await(revision)) {
    if (Stopped()) return Outcome::kStopped;
  }
  return Outcome::kCommitted;
}

// Even a refusal waits for a commit. That shows that the tree that it was based on was still ours,
// and it moves the fence past any stray copy of an attempt that met a conflict.
void Writer::Finish(const Batch& batch, Outcome outcome) {
  Lock lock(mutex_);
  trouble_ = absl::OkStatus();
  const auto plans = std::ranges::count_if(batch, [](auto& it) { return it->plan != nullptr; });
  Batch again;
  for (const auto& request : batch) {
    if (outcome == Outcome::kCommitted) {
      request->outcome = request->planned;
    } else if (!stopped_.ok()) {
      request->outcome = stopped_;
    } else if (outcome == Outcome::kRefused) {
      if (request->plan != nullptr && plans > 1) {
        request->company = Company::kAlone;
      } else if (request->plan != nullptr) {
        request->plan = nullptr;
        request->planned = absl::InternalError(fmt::format(
            "etcd refuses to record this request ({}), so nothing was changed.", refusal_));
      }
      again.push_back(request);
    } else {
      if (++request->conflicts > kMaxConflicts) {
        request->plan = nullptr;
        request->planned = absl::UnavailableError("Other hosts keep changing the same records.");
      }
      again.push_back(request);
    }
    request->finished.notify_one();
  }
  queue_.insert(queue_.begin(), again.begin(), again.end());
}

}  // namespace coppice::tree
