#pragma once

#include "coppice/peer.pb.h"
#include "host/blobs/async_store.h"
#include "host/cluster/loaded_cut.h"

namespace coppice {

// One cut that another host is offering, opened in this host's engine, and the steps that bring its
// pages here. A step that fails costs only time, since a machine fetches any page that it lacks.
class RemoteCut {
 public:
  // No page has come yet when this returns.
  static absl::StatusOr<std::shared_ptr<RemoteCut>> Open(const std::shared_ptr<EngineLink>& engine,
                                                         Peers& peers, AsyncStore& storage,
                                                         const std::string& lender,
                                                         const tree::ClusterId& id,
                                                         const tree::Position& position);

  RemoteCut(Peers& peers, AsyncStore& storage, std::string lender, peer::CutName name,
            peer::Loan terms, LoadedCut cut);

  // The steps, in order. Each returns the bytes that it fetched.
  // Brings into RAM what a sibling's first command needs, and then what the next moments do.
  // `can_start` is called between the two.
  uint64_t FetchForFirstCommand(const std::function<void()>& can_start);
  // Brings into RAM what the lender has used lately, the latest first.
  uint64_t FetchRecentlyUsed(const std::function<bool()>& still_wanted);
  // Makes the cut whole in this host's store, after which the lender is no longer needed. No client
  // is waiting, so this step alone spends CPU time on compressing against an earlier cut.
  absl::StatusOr<uint64_t> FetchTheRest(const std::function<bool()>& still_wanted);

  // The lender withdraws its offer unless this is called every kRenewEvery.
  static constexpr std::chrono::seconds kRenewEvery{1};
  absl::Status Renew() const;

  const LoadedCut& cut() const { return cut_; }
  const std::string& manifest() const { return terms_.manifest(); }

 private:
  void Forecast(peer::ForecastRequest request,
                const std::function<void(const peer::Blobs&)>& take) const;
  std::string ListRecentlyUsed() const;
  uint64_t FetchListed(std::string_view hashes, size_t fetchers);
  void WarmUrgently(const std::string& listed) const;

  Peers& peers_;
  AsyncStore& storage_;
  const std::string lender_;
  const peer::CutName name_;
  const peer::Loan terms_;
  const LoadedCut cut_;
};

}  // namespace coppice
