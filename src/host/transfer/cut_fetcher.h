#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "host/transfer/cut_server.h"
#include "host/transfer/preload_cache.h"

namespace coppice {

// Opens cuts that other hosts have offered, which spares this one a replay. A cut opens before any
// of its pages have come: its memory is fetched at once, hot pages first, or when a machine needs
// it. The rest comes in the background, after which the lender is no longer needed.
class CutFetcher {
 public:
  // `recompute` replays a cut and saves it, for when its lender is lost with pages yet to send.
  using Recompute = std::function<absl::Status(const tree::ClusterId&, const tree::Position&,
                                               const std::function<bool()>& still_wanted)>;
  CutFetcher(const tree::Journal& journal, Peers& peers, AsyncStore& storage,
             PreloadCache& preloads, Recompute recompute)
      : journal_(journal),
        peers_(peers),
        storage_(storage),
        preloads_(preloads),
        recompute_(std::move(recompute)) {}

  // The cut of another host's cluster at this position, if that is on offer. `sibling` names the
  // cluster that will start from it, if any; one that has done so before has lost a page, and is
  // given nothing.
  std::optional<LoadedCut> Borrow(const std::shared_ptr<EngineLink>& engine,
                                  const tree::ClusterId& id, const tree::Position& position,
                                  const tree::ClusterId& sibling = "");

  // Opens a cut whose siblings the journal is about to give this host, and begins to fetch it.
  void Prepare(const std::shared_ptr<EngineLink>& engine, const tree::ClusterId& id,
               const tree::Position& position);

  // Its owner, if that is another host, and alive.
  std::optional<std::string> LenderOf(const tree::ClusterId& id) const;

  // The checkpoints of preloads and the latest loans. The next generation's cut will share most of
  // its pages with one of them, so the store keeps them even if no cluster here does.
  std::set<std::string> Roots() const;
  // Of that cut, if it is one of those loans. Else empty.
  std::string ManifestOf(const tree::ClusterId& id, const tree::Position& position) const;
  // The very latest stays in RAM too, until this finds that its line has ended.
  void Sweep();

  // Sums over all loans. The last two phases wait before they begin, and may overlap.
  struct Phase {
    uint64_t microseconds = 0;
    uint64_t bytes = 0;
  };
  struct Totals {
    uint64_t borrowed = 0;
    uint64_t preloaded = 0;          // This very cut had been preloaded.
    uint64_t preloaded_earlier = 0;  // Another cut of the cluster had been.
    uint64_t holding_microseconds =
        0;  // From the start of the second phase until siblings may run.
    Phase opening, first_command, recently_used, rest;
  };
  const Totals& totals() const { return totals_; }
  size_t open_loans() const;

 private:
  struct Loan {
    tree::ClusterId cluster;
    tree::Position position;
    std::string lender;
    Incarnation incarnation;
    std::string manifest;
    std::shared_ptr<RemoteCut> cut;  // Until the loan ends.
    std::set<tree::ClusterId> siblings;
    bool fetching = false;
    bool fetched_ahead = false;
    bool can_start = false;               // Its first commands would not have to wait for pages.
    WallClock::time_point shunned_until;  // If it failed. The same cut may be offered again.
  };

  // Null if the cut is not on offer, or must not be borrowed for this sibling.
  std::shared_ptr<Loan> FindOrOpen(const std::shared_ptr<EngineLink>& engine,
                                   const tree::ClusterId& id, const tree::Position& position,
                                   const tree::ClusterId& sibling);
  void StartFetching(const std::shared_ptr<Loan>& loan);
  bool FetchForFirstCommand(Loan& loan);  // Whether the recently used pages should follow.
  void FetchRecentlyUsed(Loan& loan);
  void FetchTheRest(Loan& loan);
  void KeepRenewing(Loan& loan);
  bool IsNeeded(const Loan& loan) const;

  const tree::Journal& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  PreloadCache& preloads_;
  const Recompute recompute_;

  std::deque<std::shared_ptr<Loan>> loans_;  // The latest first.
  KeyedMutex turns_;                         // By cluster and position.
  // Without it, a host that is empty between two groups would read gigabytes from disk for each.
  struct {
    tree::ClusterId cluster;
    std::shared_ptr<const HeldCut> cut;
  } last_ended_;
  Condition can_start_;
  Totals totals_;
};

}  // namespace coppice
