#include "engine/digest_task.h"

#include "base/invariant.h"
#include "engine/blame.h"
#include "pages/hash.h"

namespace coppice {
namespace {

// Enough for what an ordinary command writes. Beyond that, a digest takes turns with the guests.
constexpr int kUrgentSlices = 50;
constexpr int kMostThreads = 8;

}  // namespace

PendingDigest PendingDigestOf(const Cut& cut) {
  PendingDigest digest;
  for (const Cut::Member& member : cut.members) digest.Add(member.machine);
  return digest;
}

engine::Reply DigestOfPages(const PendingDigest& digest) {
  const PendingDigest::Value value = digest.Finish();
  engine::Reply reply;
  reply.mutable_pages_digest()->set_memory(std::string(HashBytes(value.memory)));
  reply.mutable_pages_digest()->set_disks(std::string(HashBytes(value.disks)));
  return reply;
}

DigestTask::DigestTask(Scheduler& scheduler, std::shared_ptr<const PendingDigest> digest,
                       uint64_t subject, Done done, std::atomic<int>& unfinished_digests)
    : scheduler_(scheduler),
      subject_(subject),
      unfinished_digests_(unfinished_digests),
      digest_(std::move(digest)),
      done_(std::move(done)),
      trees_(digest_->unhashed()),
      hashed_parts_(trees_.size()),
      unfinished_(trees_.size()) {
  INVARIANT(!trees_.empty());
  // Parts fill fewer of the hash's lanes, so they are only for a host that has threads to spare.
  const bool in_parts = 2 * scheduler.demand() < scheduler.slots();
  for (size_t tree = 0; tree < trees_.size(); ++tree) {
    if (!in_parts) unclaimed_.push_back({tree});
    for (unsigned part = 0; in_parts && part < PageTree::kHashParts; ++part)
      unclaimed_.push_back({tree, part});
  }
  ++unfinished_digests_;
  set_boosted(true);
  set_assured(true);
}

std::optional<Scheduler::Wakeup> DigestTask::Run(const Scheduler::Turn& turn) {
  const Suspect suspect(subject_);
  while (const std::optional<Piece> piece = Claim()) {
    const PageTree& tree = trees_[piece->tree];
    Release(*piece, piece->part ? tree.HashSliceOfPart(*piece->part) : tree.HashSlice());
    // As a request, it would not give way to other requests.
    if (turn.Over(Urgency::kCommand, WallClock::now())) return Scheduler::Wakeup{urgency()};
    turn.RenewCpuClaim();
  }
  return std::nullopt;
}

std::optional<DigestTask::Piece> DigestTask::Claim() {
  std::optional<Piece> piece;
  bool has_more = false;
  {
    Lock lock(mutex_);
    if (unclaimed_.empty()) return std::nullopt;
    piece = unclaimed_.back();
    unclaimed_.pop_back();
    has_more = ++claimed_ < kMostThreads && !unclaimed_.empty();
  }
  if (has_more && scheduler_.demand() < scheduler_.slots()) {
    scheduler_.Wake(shared_from_this(), {urgency()});
  }
  return piece;
}

void DigestTask::Release(Piece piece, bool is_hashed) {
  {
    Lock lock(mutex_);
    if (!is_hashed && ++full_slices_ == kUrgentSlices) set_boosted(false);
    --claimed_;
    if (!is_hashed) return unclaimed_.push_back(piece);
    if (piece.part) {
      if (++hashed_parts_[piece.tree] == PageTree::kHashParts) unclaimed_.push_back({piece.tree});
      return;
    }
    if (--unfinished_ > 0) return;
  }
  engine::Reply reply = DigestOfPages(*digest_);
  digest_.reset();  // A wakeup may keep the task for a while yet.
  --unfinished_digests_;
  std::exchange(done_, nullptr)(std::move(reply));
}

}  // namespace coppice
