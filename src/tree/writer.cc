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

// Chores add this much to a transaction at most, which bounds the wait of a fork that is in it or
// just behind it. Only one that leads may be larger.
constexpr size_t kMaxChoreOperationsWithUrgent = 64;
constexpr size_t kMaxChoreOperations = 256;

constexpr int kMaxConflicts = 200;
constexpr size_t kRememberedRevisions = 4096;
// An input that nobody waits for is written after this long. It outlasts most commands, so that
// those cost one transaction and not two.
constexpr auto kLinger = 1s;

bool Fits(const Writes& a, const Writes& b) {
  return a.operations() + b.operations() <= kMaxPlanOperations &&
         a.bytes() + b.bytes() <= kMaxPlanBytes &&
         a.expected.size() + b.expected.size() <= kMaxExpectations;
}

// A stamp has no value, so any number of plans may move it together.
bool Collide(const Writes& a, const Writes& b) {
  return std::ranges::any_of(b.puts, [&](const auto& put) {
    return a.puts.contains(put.first) && !put.first.starts_with(keys::kStamps);
  });
}

bool PutsUnder(const Writes& writes, std::string_view prefix) {
  const auto next = writes.puts.lower_bound(std::string(prefix));
  return next != writes.puts.end() && next->first.starts_with(prefix);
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
  Packer(const Mirror& mirror, bool urgent_waits, Writes& writes)
      : mirror_(mirror), urgent_waits_(urgent_waits), writes_(writes) {}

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
  Writes RunPlan(Request& request) const {
    Writes planned;
    request.planned =
        mirror_.Read([&](const Tree& tree) { return (*request.plan)(tree, planned); });
    request.planned.Update(planned.readable);
    if (request.planned.ok() && !Fits(planned, {})) {
      request.planned = absl::InvalidArgumentError(
          fmt::format("The request changes {} records of {} bytes in all, but the limits are {} "
                      "and {}. Split it.",
                      planned.operations(), planned.bytes(), kMaxPlanOperations, kMaxPlanBytes));
    }
    return request.planned.ok() ? std::move(planned) : Writes();
  }

  const Mirror& mirror_;
  const bool urgent_waits_;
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
      patience_(patience),
      check_etcd_(std::move(check_etcd)),
      on_deposed_(std::move(on_deposed)),
      fence_(Registration::Fence(epoch_, 0)),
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

void Writer::Depose() {
  if (!Stop(absl::UnavailableError("Another process has taken over from this host."))) return;
  spdlog::error("Another process has taken over from this host.");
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
    const Batch batch = Gather(drained, writes);
    writes.Merge(records.writes);
    writes.expected[stamp_key_] = stamp;
    const Outcome outcome = Send(std::move(writes));
    if (outcome == Outcome::kCommitted) {
      records = {};
      written_ticket_ = drained;
    }
    Finish(batch, outcome);
    if (outcome == Outcome::kConflict) mirror_.CatchUp().IgnoreError();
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

// Takes the requests that can share the next transaction, and every Sync that it satisfies.
Writer::Batch Writer::Gather(uint64_t drained, Writes& writes) {
  Lock lock(mutex_);
  const auto is_urgent = [](const auto& request) { return request->company == Company::kUrgent; };
  const bool urgent_waits = std::ranges::any_of(queue_, is_urgent);
  Batch in_order(queue_.begin(), queue_.end());
  // One that is overdue leads, and the urgent ones follow.
  auto rest = in_order.begin();
  const auto overdue = std::ranges::find_if(in_order, &Request::is_overdue);
  if (overdue != in_order.end()) std::rotate(rest++, overdue, overdue + 1);
  std::stable_partition(rest, in_order.end(), is_urgent);

  Packer packer(mirror_, urgent_waits, writes);
  Batch batch;
  for (const auto& request : in_order) {
    if (request->ticket <= drained && (request->plan == nullptr || packer.Add(*request))) {
      batch.push_back(request);
      std::erase(queue_, request);
    } else if (urgent_waits && !is_urgent(request)) {
      ++request->overtaken;
    }
  }
  return batch;
}

// A strange fence is a successor's, unless etcd has gone back. The right etcd may then return.
absl::StatusOr<etcdserverpb::TxnResponse> Writer::SendOnce(const etcdserverpb::TxnRequest& request,
                                                           const std::string& next_fence) {
  RETURN_IF_ERROR(check_etcd_());
  ASSIGN_OR_RETURN(etcdserverpb::TxnResponse reply, etcd_.Transact(request));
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

Writer::Outcome Writer::Send(Writes writes) {
  const bool changes_mirror = !writes.deletes.empty() || PutsUnder(writes, keys::kMirrored);
  const std::string next_fence = Registration::Fence(epoch_, ++transactions_);
  if (changes_mirror) writes.puts[keys::kChanged];
  if (PutsUnder(writes, keys::kNodes)) writes.puts[stamp_key_];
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

  // No error from etcd proves that a transaction did not happen, not even "no space".
  FaultPoint("journal.before_commit");
  absl::StatusOr<etcdserverpb::TxnResponse> reply;
  const auto send = [&] {
    reply = SendOnce(request, next_fence);
    return reply.status();
  };
  if (!Persist(send)) return Outcome::kStopped;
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
  Batch again;
  for (const auto& request : batch) {
    if (outcome == Outcome::kCommitted) {
      request->outcome = request->planned;
    } else if (!stopped_.ok()) {
      request->outcome = stopped_;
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
