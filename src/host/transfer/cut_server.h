#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "coppice/peer.pb.h"
#include "host/blobs/async_store.h"
#include "host/cluster/loaded_cut.h"
#include "host/transfer/forecast.h"
#include "host/transfer/frame_cache.h"

namespace coppice {

// A point of one cluster's history.
using CutName = std::pair<tree::ClusterId, tree::PositionKey>;

// Changes whenever a cluster may have lost inputs that were yet to be journaled: its owner's name
// and epoch, and its own epoch. A cut is lent before its inputs are durable, and a fingerprint does
// not show all of them, so cuts of two incarnations may differ though their positions are equal.
using Incarnation = std::tuple<std::string, uint64_t, uint64_t>;
Incarnation IncarnationOf(const tree::Journal& journal, const tree::ClusterId& id);

// Serves this host's blobs to its peers: those in its store, and those of cuts that it has offered,
// straight from the engine's pool. An offer is only a shortcut, and may be withdrawn at any time.
class CutServer {
 public:
  // `find_bases` lists earlier cuts of a cluster's lineage that this host has, the nearest first.
  using FindBases =
      std::function<std::vector<std::string>(const tree::ClusterId&, const tree::Position&)>;
  CutServer(const tree::Journal& journal, AsyncStore& storage,
            const std::shared_ptr<EngineLink>& engine, FindBases find_bases)
      : journal_(journal), storage_(storage), engine_(engine), find_bases_(std::move(find_bases)) {}

  // Starts hashing a cut of the cluster, and keeps it while other hosts say that they need it.
  // It does not wait.
  void Offer(const tree::ClusterId& id, LoadedCut cut) { Offer(id, std::move(cut), {}); }
  struct Terms {
    bool urgent = false;              // New siblings wait for it.
    bool to_be_checkpointed = false;  // Borrowers then inherit no replay cost.
  };
  void Offer(const tree::ClusterId& id, LoadedCut cut, Terms terms);
  // Starts the Forecast of an offered cut, which would otherwise wait until a borrower asks.
  void StartForecast(const tree::ClusterId& id, const tree::Position& position);
  // Lets go of the cuts that nobody needs.
  void Sweep();
  size_t offers() const { return offers_.size(); }

  // A cut whose blobs peers can fetch for as long as this lasts. No client is waiting for it.
  struct Exhibit {
    std::string manifest;
    uint64_t replay_cost_ns = 0;
    uint32_t machine_version = 0;
    std::shared_ptr<const void> open;
  };
  // The caller must keep the cut, and have a AsyncStore::Hold.
  absl::StatusOr<Exhibit> Show(const LoadedCut& cut);

  // The calls of other hosts.
  absl::StatusOr<peer::Loan> Borrow(const peer::CutName& name);  // NotFound unless it is on offer.
  absl::Status SendForecast(const peer::ForecastRequest& request,
                            const std::function<bool(const peer::Blobs&)>& write);
  void Renew(const peer::CutName& name);
  // On a spare thread.
  absl::StatusOr<peer::Frames> Fetch(const peer::FetchRequest& request);

 private:
  struct Offered {
    LoadedCut cut;
    Incarnation incarnation;
    WallClock::time_point lapses;
    std::optional<absl::StatusOr<peer::Loan>> loan;
    Condition hashed;
    uint64_t max_replay_cost_ns = UINT64_MAX;  // It falls if the cut is saved while on offer.
    std::optional<Forecast> forecast;          // Once a borrower has asked for one.
  };

  absl::StatusOr<peer::Loan> Describe(const LoadedCut& cut, bool urgent);
  absl::StatusOr<std::shared_ptr<Offered>> Extend(const peer::CutName& name);
  absl::StatusOr<std::shared_ptr<Offered>> AwaitHashed(const peer::CutName& name);
  peer::Frames FetchAsDelta(std::span<const Hash> hashes, std::span<const Hash> bases);
  engine::Peeked Peek(std::span<const Hash> hashes);

  const tree::Journal& journal_;
  AsyncStore& storage_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  const FindBases find_bases_;
  std::map<CutName, std::shared_ptr<Offered>> offers_;
  const std::shared_ptr<const void> exhibits_ = std::make_shared<char>();  // Each has a copy.
  FrameCache made_;
};

}  // namespace coppice
