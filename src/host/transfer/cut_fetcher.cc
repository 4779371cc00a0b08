#include "host/transfer/cut_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/fault_point.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

// The siblings' first commands have the CPUs to themselves, and a group that is pruned at once
// needs nothing more.
constexpr auto kRestBeforeRecentlyUsed = 200ms;
constexpr auto kRestBeforeTheRest = 1s;
// A sibling that starts before its first pages are in RAM waits for them one at a time, each time
// behind every other thread that wants a CPU, and its clock falls behind meanwhile.
constexpr auto kLongestHold = 1s;
constexpr auto kRenewEvery = RemoteCut::kRenewEvery;
constexpr auto kShunFailedLoan = 2s;
constexpr size_t kEndedLoansKept = 8;

bool HasDescendants(const tree::Tree& tree, const tree::ClusterId& id) {
  return tree.Find(id) != nullptr && !tree.Children(id).empty();
}

void Add(CutFetcher::Phase& phase, WallClock::time_point began, uint64_t bytes) {
  phase.microseconds += (WallClock::now() - began) / 1us;
  phase.bytes += bytes;
}

}  // namespace

std::optional<LoadedCut> CutFetcher::Borrow(const std::shared_ptr<EngineLink>& engine,
                                            const tree::ClusterId& id,
                                            const tree::Position& position,
                                            const tree::ClusterId& sibling) {
  const std::shared_ptr<Loan> loan = FindOrOpen(engine, id, position, sibling);
  if (loan == nullptr) return std::nullopt;
  LoadedCut cut = loan->cut->cut();
  if (!sibling.empty()) {
    loan->siblings.insert(sibling);
    StartFetching(loan);
    can_start_.AwaitFor(kLongestHold, [&] { return loan->can_start; });
  }
  return cut;
}

void CutFetcher::Prepare(const std::shared_ptr<EngineLink>& engine, const tree::ClusterId& id,
                         const tree::Position& position) {
  if (const std::shared_ptr<Loan> loan = FindOrOpen(engine, id, position, "")) StartFetching(loan);
}

std::shared_ptr<CutFetcher::Loan> CutFetcher::FindOrOpen(const std::shared_ptr<EngineLink>& engine,
                                                         const tree::ClusterId& id,
                                                         const tree::Position& position,
                                                         const tree::ClusterId& sibling) {
  const std::optional<std::string> lender = LenderOf(id);
  if (!lender) return nullptr;

  const auto turn =
      turns_.Take(fmt::format("{} {} {}", id, position.instant_ns(), position.inputs()));
  const Incarnation incarnation = IncarnationOf(journal_, id);
  std::shared_ptr<Loan> loan;
  for (const std::shared_ptr<Loan>& earlier : loans_) {
    if (earlier->cluster != id || tree::KeyOf(earlier->position) != tree::KeyOf(position)) continue;
    if (WallClock::now() < earlier->shunned_until || earlier->siblings.contains(sibling)) return {};
    if (earlier->cut == nullptr || earlier->cut->cut().cut->engine() != engine) continue;
    // It may have been prepared for a fork that was never recorded, before its parent was rebuilt.
    if (earlier->siblings.empty() && earlier->incarnation != incarnation) continue;
    if (IsAt(earlier->cut->cut(), position)) loan = earlier;
  }
  if (loan != nullptr) return loan;

  size_t ended = 0;
  std::erase_if(loans_, [&](const auto& old) { return !old->cut && ++ended > kEndedLoansKept; });
  const WallClock::time_point began = WallClock::now();
  const AsyncStore::Hold hold = storage_.TakeHold();
  auto opened = RemoteCut::Open(engine, peers_, storage_, *lender, id, position);
  loan = loans_.emplace_front(std::make_shared<Loan>(id, position, *lender, incarnation));
  if (!opened.ok()) {
    spdlog::info("cannot borrow a cut of {} from {}: {}", id, *lender,
                 std::string(opened.status().message()));
    loan->shunned_until = WallClock::now() + kShunFailedLoan;
    return nullptr;
  }
  loan->cut = *std::move(opened);
  loan->manifest = loan->cut->manifest();
  ++totals_.borrowed;
  Add(totals_.opening, began, 0);
  Spawn([this, loan] { KeepRenewing(*loan); });
  return loan;
}

std::optional<std::string> CutFetcher::LenderOf(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) -> std::optional<std::string> {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr || node->owner() == journal_.host().name()) return std::nullopt;
    return tree.IsAlive(node->owner()) ? std::optional(node->owner()) : std::nullopt;
  });
}

void CutFetcher::StartFetching(const std::shared_ptr<Loan>& loan) {
  if (std::exchange(loan->fetching, true)) return;
  Spawn([this, loan] {
    const WallClock::time_point began = WallClock::now();
    const bool is_cold = !std::exchange(loan->fetched_ahead, true) && FetchForFirstCommand(*loan);
    InParallel(2, [&](size_t i) {
      Sleep(began + (i == 0 ? kRestBeforeRecentlyUsed : kRestBeforeTheRest) - WallClock::now());
      if (i == 0 && is_cold) FetchRecentlyUsed(*loan);
      if (i == 1) FetchTheRest(*loan);
    });
    loan->fetching = false;
  });
}

bool CutFetcher::FetchForFirstCommand(Loan& loan) {
  const std::string preloaded = preloads_.Use(loan.cluster);
  if (!preloaded.empty())
    ++(preloaded == loan.manifest ? totals_.preloaded : totals_.preloaded_earlier);
  const WallClock::time_point began = WallClock::now();
  const auto let_start = [&] {
    if (std::exchange(loan.can_start, true)) return;
    totals_.holding_microseconds += (WallClock::now() - began) / 1us;
    can_start_.Notify();
  };
  if (preloaded == loan.manifest || BugPlanted("data.nothing_is_hot")) {
    let_start();
    return false;
  }
  const uint64_t first_bytes = loan.cut->FetchForFirstCommand(let_start);
  let_start();
  Add(totals_.first_command, began, first_bytes);
  storage_.fleet().traffic().inherited_bytes += first_bytes;
  spdlog::info("fetched {} bytes of a cut of {} from {} for first commands in {:.3f} s",
               first_bytes, loan.cluster, loan.lender, SecondsSince(began));
  return !BugPlanted("data.fetch_only_on_demand") && !BugPlanted("data.fetch_too_late");
}

void CutFetcher::FetchRecentlyUsed(Loan& loan) {
  if (!IsNeeded(loan)) return;
  const WallClock::time_point began = WallClock::now();
  const uint64_t recent_bytes = loan.cut->FetchRecentlyUsed([&] { return IsNeeded(loan); });
  Add(totals_.recently_used, began, recent_bytes);
  storage_.fleet().traffic().inherited_bytes += recent_bytes;
}

void CutFetcher::FetchTheRest(Loan& loan) {
  if (BugPlanted("data.fetch_only_on_demand")) {
    while (IsNeeded(loan)) Sleep(kRenewEvery);
  }
  if (BugPlanted("data.fetch_too_late")) {
    while (IsNeeded(loan) && loan.cut->Renew().ok()) Sleep(kRenewEvery);
  }
  const WallClock::time_point began = WallClock::now();
  absl::StatusOr<uint64_t> bytes = absl::CancelledError();
  while (absl::IsCancelled(bytes.status()) && IsNeeded(loan)) {
    bytes = loan.cut->FetchTheRest([&] { return IsNeeded(loan); });
  }
  if (bytes.ok()) {
    Add(totals_.rest, began, *bytes);
    storage_.fleet().traffic().inherited_bytes += *bytes;
    spdlog::info("fetched the last {} bytes of a cut of {} from {} in {:.3f} s", *bytes,
                 loan.cluster, loan.lender, SecondsSince(began));
    Warm(loan.cut->cut());
  } else if (IsNeeded(loan)) {
    // A sibling that needs a lost page before this ends is rebuilt, and the others never notice.
    loan.shunned_until = WallClock::time_point::max();
    const absl::Status recomputed =
        recompute_(loan.cluster, loan.position, [&] { return IsNeeded(loan); });
    loan.shunned_until = WallClock::now() + kShunFailedLoan;
    spdlog::warn("a cut of {} could not be fetched from {}: {}. Replaying it gave {}", loan.cluster,
                 loan.lender, std::string(bytes.status().message()),
                 recomputed.ok() ? "OK" : std::string(recomputed.message()));
  }
}

void CutFetcher::KeepRenewing(Loan& loan) {
  do {
    loan.cut->Renew().IgnoreError();
    Sleep(kRenewEvery);
  } while (loan.fetching || loan.cut->cut().cut.use_count() > 1);
  if (!loan.siblings.empty()) last_ended_ = {loan.cluster, loan.cut->cut().cut};
  loan.cut.reset();
}

void CutFetcher::Sweep() {
  const bool goes_on = journal_.Read(
      [&](const tree::Tree& tree) { return HasDescendants(tree, last_ended_.cluster); });
  if (!goes_on) last_ended_ = {};
}

// A descendant on a third host counts, since it finds here what it lacks.
bool CutFetcher::IsNeeded(const Loan& loan) const {
  return journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::any_of(loan.siblings, [&](const tree::ClusterId& id) {
      const tree::Node* node = tree.Find(id);
      return node != nullptr && (!node->pruned() || !tree.Children(id).empty());
    });
  });
}

std::set<std::string> CutFetcher::Roots() const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::set<std::string> roots = preloads_.Roots();
    for (const std::shared_ptr<Loan>& loan : loans_) {
      if (loan->cut || (!loan->manifest.empty() && HasDescendants(tree, loan->cluster)))
        roots.insert(loan->manifest);
    }
    return roots;
  });
}

std::string CutFetcher::ManifestOf(const tree::ClusterId& id,
                                   const tree::Position& position) const {
  const auto found = std::ranges::find_if(loans_, [&](const auto& loan) {
    return loan->cluster == id && tree::KeyOf(loan->position) == tree::KeyOf(position);
  });
  return found == loans_.end() ? "" : (*found)->manifest;
}

size_t CutFetcher::open_loans() const {
  return std::ranges::count_if(loans_, [](const auto& loan) { return loan->cut != nullptr; });
}

}  // namespace coppice
