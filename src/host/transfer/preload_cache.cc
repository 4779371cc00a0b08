#include "host/transfer/preload_cache.h"

#include "base/units.h"

namespace coppice {
namespace {

// A cut brings at most 192 MiB into RAM, so together they take no more than a tenth of the budget.
constexpr uint64_t kBudgetBytesForEach = 2_GiB;
constexpr size_t kMaxHeld = 12;
constexpr int kMaxUnderWay = 2;
constexpr uint64_t kLeastFreeDiskBytes = 1_GiB;

}  // namespace

PreloadCache::PreloadCache(const tree::Journal& journal, Peers& peers, AsyncStore& storage,
                           uint64_t budget_bytes)
    : journal_(journal),
      peers_(peers),
      storage_(storage),
      max_held_(std::min<size_t>(budget_bytes / kBudgetBytesForEach, kMaxHeld)) {}

absl::StatusOr<peer::Preloaded> PreloadCache::Fetch(const std::shared_ptr<EngineLink>& engine,
                                                    const std::string& lender,
                                                    const peer::PreloadRequest& request,
                                                    const std::function<bool()>& still_wanted) {
  if (max_held_ == 0) return absl::UnimplementedError("its memory budget is too small");
  if (under_way_ == kMaxUnderWay) return absl::ResourceExhaustedError("it is busy with others");
  ++under_way_;
  const absl::Cleanup done = [this] { --under_way_; };
  if (Blocking([&] { return storage_.store().FreeBytes(); }) < kLeastFreeDiskBytes) {
    return absl::ResourceExhaustedError("its disk is nearly full");
  }
  const AsyncStore::Hold hold = storage_.TakeHold();
  ASSIGN_OR_RETURN(
      const std::shared_ptr<RemoteCut> cut,
      RemoteCut::Open(engine, peers_, storage_, lender, request.cluster(), request.position()));
  // Nobody waits, so all of it comes as deltas. The recently used pages are then read into RAM.
  ASSIGN_OR_RETURN(const uint64_t other_bytes, cut->FetchTheRest(still_wanted));
  const uint64_t recent_bytes = cut->FetchRecentlyUsed(still_wanted);

  std::erase_if(held_, [&](const Held& held) { return held.cluster == request.cluster(); });
  held_.push_front({request.cluster(), cut});
  if (held_.size() > max_held_) held_.pop_back();
  peer::Preloaded reply;
  reply.set_fetched_bytes(recent_bytes + other_bytes);
  return reply;
}

void PreloadCache::Sweep() {
  std::erase_if(held_, [&](const Held& held) {
    return WallClock::now() > held.used + kKeptFor || !journal_.Get(held.cluster).ok();
  });
}

std::string PreloadCache::Use(const tree::ClusterId& id) {
  const auto found = std::ranges::find(held_, id, &Held::cluster);
  if (found == held_.end()) return "";
  found->used = WallClock::now();
  held_.splice(held_.begin(), held_, found);
  return found->cut->manifest();
}

std::set<std::string> PreloadCache::Roots() const {
  std::set<std::string> roots;
  for (const Held& held : held_) roots.insert(held.cut->manifest());
  return roots;
}

}  // namespace coppice
