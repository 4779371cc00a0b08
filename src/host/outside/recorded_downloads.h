#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>

#include "cluster/messages.pb.h"
#include "host/blobs/blob_layer.h"
#include "host/outside/fetch.h"

namespace coppice {

// Gives the fleet's one answer to each download, and fetches it if there is none yet.
//
// Say that 48 siblings on three hosts ask for one file. On each host, 16 fibers share one flight.
// The three flights take a claim in turn. The first fetches the file, puts its pieces on three
// hosts, and records the answer. The other two then find that. If a host stops answering, two may
// both fetch: the journal takes only the first answer, and both hosts give that one.
class RecordedDownloads {
 public:
  struct Found {
    tree::RecordedAnswer answer;
    bool is_new = false;
  };

  RecordedDownloads(RpcLayer& rpc, BlobLayer& blobs, Reach reach)
      : journal_(rpc.journal), blobs_(blobs), reach_(std::move(reach)) {}

  static std::string NameOf(const OutsideRules& rules, const HttpRequest& download);

  const Reach& reach() const { return reach_; }

  // These wait through outages of the fleet.
  // The answer for this cluster, which is unnamed during a set-up. Its errors are Fetch::Run's.
  absl::StatusOr<Found> Get(const tree::ClusterId& asker, const OutsideRules& rules,
                            const HttpRequest& download);
  // Whichever answer of that name has the wanted body.
  std::optional<tree::RecordedAnswer> FindBody(
      const std::string& name, absl::FunctionRef<bool(const tree::RecordedAnswer&)> is_wanted);

  uint64_t fetch_count() const { return fetch_count_; }

 private:
  struct Flight {
    std::optional<absl::Status> outcome;
    Condition landed;
  };

  struct Wanted {
    std::string name;
    const OutsideRules& rules;
    const HttpRequest& download;
    int64_t born = 0;  // The revision at which its cluster was.
  };

  int64_t BirthOf(const tree::ClusterId& id) const;
  // By the mirror, which may be behind.
  std::optional<tree::RecordedAnswer> Find(const Wanted& wanted) const;
  void CatchUp();
  absl::StatusOr<Found> Fly(const Wanted& wanted);
  absl::Status ExplainMiss(const Wanted& wanted) const;
  absl::StatusOr<Fetch> PlanFetch(const Wanted& wanted);
  absl::StatusOr<tree::RecordedAnswer> Record(const Wanted& wanted,
                                              const tree::RecordedAnswer& answer);

  tree::Journal& journal_;
  BlobLayer& blobs_;
  const Reach reach_;
  std::map<std::string, std::shared_ptr<Flight>> flights_;  // By name and rules.
  Semaphore fetching_{64};  // Each holds a thread, and up to two pieces.
  uint64_t fetch_count_ = 0;
};

}  // namespace coppice
