#include "host/storage/borrower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/fault_point.h"
#include "machine/version.h"
#include "tree/versions.h"

namespace coppice {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHotFetchers = 3;  // Enough to fill a link, while others hash and compress.
// What the siblings are likely to need has the link to itself.
constexpr auto kRestBeforeTheRest = 1s;
constexpr auto kRenewEvery = 1s;
constexpr auto kShunFailedLoan = 2s;
constexpr size_t kEndedLoansKept = 8;

peer::CutName NameOf(const tree::ClusterId& id, const tree::Position& position) {
  peer::CutName name;
  name.set_cluster(id);
  name.set_instant_ns(position.instant_ns());
  name.set_inputs(position.inputs());
  return name;
}

bool HasDescendants(const tree::Tree& tree, const tree::ClusterId& id) {
  return tree.Find(id) != nullptr && !tree.Children(id).empty();
}

// Their hashes are computed, so a wrong one is merely a blob that nothing names.
std::vector<FramedBlob> LooseBlobs(peer::Loan& loan) {
  std::vector<FramedBlob> blobs;
  for (std::string& frame : *loan.mutable_frames()) {
    std::optional<std::string> blob = BlobOfFrame(frame);
    if (!blob || !ReferencesOf(*blob).ok()) continue;
    const Hash hash = HashOfBlob(*blob);
    blobs.push_back({hash, *std::move(blob), std::move(frame)});
  }
  return blobs;
}

// No list foresees much of what a busy guest touches next, and a page that it waits for costs
// thirty that come in batches. So whatever else this host lacks follows at once, and then what is
// on its disk.
void FetchAhead(const Waypoint& cut, const std::string& hot) {
  Warm(cut, engine::Warm::LISTED, hot);
  if (BugPlanted("data.fetch_only_on_demand") || BugPlanted("data.fetch_too_late")) return;
  Warm(cut, engine::Warm::FAR, hot);
  Warm(cut, engine::Warm::AROUND, hot);
}

}  // namespace

std::optional<Waypoint> Borrower::Borrow(const std::shared_ptr<EngineLink>& engine,
                                         const tree::ClusterId& id, const tree::Position& position,
                                         const tree::ClusterId& sibling) {
  const std::optional<std::string> lender = LenderOf(id);
  if (!lender) return std::nullopt;

  const auto turn = turns_.Take(NameOf(id, position).SerializeAsString());
  std::shared_ptr<Loan> loan;
  for (const std::shared_ptr<Loan>& earlier : loans_) {
    if (earlier->cluster != id || tree::KeyOf(earlier->position) != tree::KeyOf(position)) continue;
    if (WallClock::now() < earlier->shunned_until || earlier->siblings.contains(sibling)) return {};
    if (earlier->cut && earlier->cut->cut->engine() == engine) loan = earlier;
  }
  if (loan == nullptr) {
    size_t ended = 0;
    std::erase_if(loans_, [&](const auto& old) { return !old->cut && ++ended > kEndedLoansKept; });
    loan = std::make_shared<Loan>(id, position, *lender);
    const absl::Status opened = Open(engine, *loan);
    loans_.push_front(loan);
    if (!opened.ok()) {
      spdlog::info("cannot borrow a cut of {} from {}: {}", id, *lender,
                   std::string(opened.message()));
      loan->shunned_until = WallClock::now() + kShunFailedLoan;
      return std::nullopt;
    }
    ++borrowed_;
    Spawn([this, loan] { KeepRenewing(*loan); });
  }
  if (!sibling.empty()) {
    loan->siblings.insert(sibling);
    if (!std::exchange(loan->fetching, true)) Spawn([this, loan] { FetchTheRest(*loan); });
  }
  return loan->cut;
}

std::optional<std::string> Borrower::LenderOf(const tree::ClusterId& id) const {
  return journal_.Read([&](const tree::Tree& tree) -> std::optional<std::string> {
    const tree::Node* node = tree.Find(id);
    if (node == nullptr || node->owner() == journal_.host().name()) return std::nullopt;
    return tree.IsAlive(node->owner()) ? std::optional(node->owner()) : std::nullopt;
  });
}

absl::Status Borrower::Open(const std::shared_ptr<EngineLink>& engine, Loan& loan) {
  // Hashing takes as long as it takes, and a lender that hangs fails the connection's pings.
  ASSIGN_OR_RETURN(peer::Loan terms,
                   peers_.Call(loan.lender, &PeerStub::AsyncBorrow,
                               NameOf(loan.cluster, loan.position), {.lane = Peers::Lane::kBulk}));
  RETURN_IF_ERROR(CheckMachineVersion(tree::MachineVersionOf(terms)));
  const Storage::Hold hold = storage_.TakeHold();
  FleetStore& fleet = storage_.fleet();
  fleet.traffic().fetched_bytes += terms.ByteSizeLong();
  fleet.traffic().inherited_bytes += terms.ByteSizeLong();
  // The lender may itself be borrowing some of it.
  for (const std::string& host : terms.sources() | std::views::reverse) {
    fleet.sources().Suggest(host);
  }
  fleet.sources().Suggest(loan.lender);
  fleet.Accept(Blocking([&] {
    std::vector<FramedBlob> blobs = LooseBlobs(terms);
    fleet.sources().NoteSender(blobs, loan.lender);
    return blobs;
  }));
  if (BugPlanted("data.nothing_is_hot")) terms.clear_hot();
  Spawn([this, lender = loan.lender, hot = terms.hot(), hold] { FetchHot(lender, hot); });

  ASSIGN_OR_RETURN(Waypoint cut, LoadWaypoint(engine, terms.manifest(), loan.position.inputs(),
                                              terms.tasks(), terms.replay_cost_ns()));
  const std::string& recorded = loan.position.fingerprint();
  if (tree::KeyOf(cut.position) != tree::KeyOf(loan.position) ||
      (!recorded.empty() && cut.position.fingerprint() != recorded)) {
    return absl::DataLossError("it is not the cut that the journal records");
  }
  if (!terms.hot().empty()) Spawn([cut, hot = terms.hot()] { FetchAhead(cut, hot); });
  loan.manifest = terms.manifest();
  loan.cut = std::move(cut);
  return absl::OkStatus();
}

void Borrower::FetchHot(const std::string& lender, const std::string& hashes) {
  FleetStore& fleet = storage_.fleet();
  const std::vector<Hash> lacking = Blocking([&] {
    std::vector<Hash> hot = HashesFromBytes(hashes);
    std::erase_if(hot, [&](const Hash& hash) { return fleet.Contains(hash); });
    return hot;
  });
  std::span rest(lacking);
  InParallel(kHotFetchers, [&](size_t) {
    while (!rest.empty()) {
      const std::span batch = rest.first(std::min(rest.size(), FleetStore::kMaxBlobsPerFetch));
      rest = rest.subspan(batch.size());
      fleet.traffic().inherited_bytes += Blocking([&] { return fleet.Prefetch(batch, lender); });
    }
  });
}

void Borrower::FetchTheRest(Loan& loan) {
  const absl::Cleanup done = [&] { loan.fetching = false; };
  Sleep(kRestBeforeTheRest);
  if (BugPlanted("data.fetch_only_on_demand")) {
    while (IsNeeded(loan)) Sleep(kRenewEvery);
  }
  if (BugPlanted("data.fetch_too_late")) {
    while (IsNeeded(loan) && Renew(loan).ok()) Sleep(kRenewEvery);
  }
  const WallClock::time_point began = WallClock::now();
  absl::StatusOr<uint64_t> bytes = absl::CancelledError();
  while (absl::IsCancelled(bytes.status()) && IsNeeded(loan)) {
    bytes = storage_.Pull(loan.manifest, loan.lender, [&] { return IsNeeded(loan); });
  }
  if (bytes.ok()) {
    storage_.fleet().traffic().inherited_bytes += *bytes;
    spdlog::info("fetched the last {} bytes of a cut of {} from {} in {:.3f} s", *bytes,
                 loan.cluster, loan.lender, SecondsSince(began));
    Warm(*loan.cut);
  } else if (IsNeeded(loan)) {
    // A sibling that needs a lost page before this ends is rebuilt, and the others never notice.
    loan.shunned_until = WallClock::time_point::max();
    const absl::Status recomputed = recompute_(loan.cluster, loan.position);
    loan.shunned_until = WallClock::now() + kShunFailedLoan;
    spdlog::warn("a cut of {} could not be fetched from {}: {}. Replaying it gave {}", loan.cluster,
                 loan.lender, bytes.status().ToString(), recomputed.ToString());
  }
}

absl::Status Borrower::Renew(const Loan& loan) {
  return peers_
      .Call(loan.lender, &PeerStub::AsyncRenew, NameOf(loan.cluster, loan.position),
            {.limit = kRenewEvery})
      .status();
}

void Borrower::KeepRenewing(Loan& loan) {
  do {
    Renew(loan).IgnoreError();
    Sleep(kRenewEvery);
  } while (loan.fetching || loan.cut->cut.use_count() > 1);
  if (!loan.siblings.empty()) last_ended_ = {loan.cluster, loan.cut->cut};
  loan.cut.reset();
}

void Borrower::Sweep() {
  const bool goes_on = journal_.Read(
      [&](const tree::Tree& tree) { return HasDescendants(tree, last_ended_.cluster); });
  if (!goes_on) last_ended_ = {};
}

// A descendant on a third host counts, since it finds here what it lacks.
bool Borrower::IsNeeded(const Loan& loan) const {
  return journal_.Read([&](const tree::Tree& tree) {
    return std::ranges::any_of(loan.siblings, [&](const tree::ClusterId& id) {
      const tree::Node* node = tree.Find(id);
      return node != nullptr && (!node->pruned() || !tree.Children(id).empty());
    });
  });
}

std::set<std::string> Borrower::Roots() const {
  return journal_.Read([&](const tree::Tree& tree) {
    std::set<std::string> roots;
    for (const std::shared_ptr<Loan>& loan : loans_) {
      if (!loan->manifest.empty() && HasDescendants(tree, loan->cluster))
        roots.insert(loan->manifest);
    }
    return roots;
  });
}

std::string Borrower::ManifestOf(const tree::ClusterId& id, const tree::Position& position) const {
  const auto found = std::ranges::find_if(loans_, [&](const auto& loan) {
    return loan->cluster == id && tree::KeyOf(loan->position) == tree::KeyOf(position);
  });
  return found == loans_.end() ? "" : (*found)->manifest;
}

size_t Borrower::open_loans() const {
  return std::ranges::count_if(loans_, [](const auto& loan) { return loan->cut.has_value(); });
}

}  // namespace coppice
