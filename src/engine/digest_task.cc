#include "engine/digest_task.h"

#include "engine/blame.h"
#include "pages/hash.h"

namespace coppice {
namespace {

// Enough for what an ordinary command writes. Beyond that, a digest takes turns with the guests.
constexpr int kUrgentSlices = 64;

}  // namespace

engine::Reply DigestOfPages(const Cut& cut) {
  const auto hash_of_all = [&](PageTree MachineState::*tree) {
    std::vector<Hash> roots;
    roots.reserve(cut.members.size());
    for (const Cut::Member& member : cut.members) {
      roots.push_back((member.machine.*tree).RootHash());
    }
    return std::string(HashBytes(Sha256(std::as_bytes(std::span(roots)))));
  };
  engine::Reply reply;
  reply.mutable_pages_digest()->set_memory(hash_of_all(&MachineState::memory));
  reply.mutable_pages_digest()->set_disks(hash_of_all(&MachineState::disk));
  return reply;
}

DigestTask::DigestTask(Scheduler& scheduler, std::shared_ptr<const HeldCut> held, uint64_t subject,
                       Responder responder, std::atomic<int>& unfinished_digests)
    : scheduler_(scheduler),
      subject_(subject),
      unfinished_digests_(unfinished_digests),
      held_(std::move(held)),
      responder_(std::move(responder)),
      unclaimed_(TreesOf(held_->cut)),
      unfinished_(unclaimed_.size()) {
  ++unfinished_digests_;
  set_boosted(true);
  set_assured(true);
}

std::optional<Scheduler::Wakeup> DigestTask::Run(const Scheduler::Turn& turn) {
  const Suspect suspect(subject_);
  while (const PageTree* tree = Claim()) {
    Release(*tree, tree->HashSlice());
    // As a request, it would not give way to other requests.
    if (turn.Over(Urgency::kCommand, WallClock::now())) return Scheduler::Wakeup{urgency()};
    turn.RenewCpuClaim();
  }
  return std::nullopt;
}

const PageTree* DigestTask::Claim() {
  const PageTree* tree = nullptr;
  bool has_more = false;
  {
    Lock lock(mutex_);
    if (unclaimed_.empty()) return nullptr;
    tree = unclaimed_.back();
    unclaimed_.pop_back();
    has_more = !unclaimed_.empty();
  }
  if (has_more && scheduler_.demand() < scheduler_.slots()) {
    scheduler_.Wake(shared_from_this(), {urgency()});
  }
  return tree;
}

void DigestTask::Release(const PageTree& tree, bool is_hashed) {
  {
    Lock lock(mutex_);
    if (++slices_ == kUrgentSlices) set_boosted(false);
    if (!is_hashed) return unclaimed_.push_back(&tree);
    if (--unfinished_ > 0) return;
  }
  engine::Reply reply = DigestOfPages(held_->cut);
  held_.reset();  // A wakeup may keep the task for a while yet.
  --unfinished_digests_;
  responder_.Send(std::move(reply));
}

}  // namespace coppice
