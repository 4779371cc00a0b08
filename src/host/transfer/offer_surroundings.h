#pragma once

#include "host/blobs/async_store.h"
#include "host/transfer/base_cuts.h"
#include "host/transfer/cut_offers.h"
#include "host/transfer/scouted_places.h"
#include "tree/tree_view.h"

namespace coppice {

// What CutOffers acts on in a real host.
class OfferSurroundings final : public CutOffers::Surroundings {
 public:
  // `find_bases` lists earlier cuts of a cluster's lineage that this host has, the nearest first.
  using FindBases =
      std::function<std::vector<std::string>(const tree::ClusterId&, const tree::Position&)>;
  OfferSurroundings(const tree::TreeView& journal, Peers& peers, AsyncStore& storage,
                    BaseCuts& base_cuts, const std::shared_ptr<EngineLink>& engine,
                    FindBases find_bases)
      : journal_(journal),
        peers_(peers),
        storage_(storage),
        base_cuts_(base_cuts),
        engine_(engine),
        find_bases_(std::move(find_bases)) {}

  Incarnation IncarnationOf(const tree::Life& life) const override {
    const Incarnation present = coppice::IncarnationOf(journal_, life.id);
    return journal_.CheckNotReplaced(life).ok() ? present : "";
  }
  std::unique_ptr<CutOffers::Source> SourceOf(const tree::ClusterId& id,
                                              const LoadedCut& cut) override;
  absl::StatusOr<peer::Prepared> Prepare(const std::string& host,
                                         const peer::PrepareRequest& request,
                                         WallClock::duration limit,
                                         const CutOffers::StillWanted& still_wanted) override;

 private:
  class OwnCut;

  const tree::TreeView& journal_;
  Peers& peers_;
  AsyncStore& storage_;
  BaseCuts& base_cuts_;
  const std::shared_ptr<EngineLink>& engine_;  // The current one.
  const FindBases find_bases_;
  ScoutedPlaces scouted_places_;
};

}  // namespace coppice
