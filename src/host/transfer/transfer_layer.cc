#include "host/transfer/transfer_layer.h"

namespace coppice {

namespace {

using namespace std::chrono_literals;

ThreadPool PoolForFetch(const peer::FetchRequest& request) {
  return request.bulk() ? ThreadPool::kGeneral : ThreadPool::kFaults;
}

}  // namespace

TransferLayer::TransferLayer(RpcLayer& rpc, BlobLayer& blobs, ClusterLayer& cluster,
                             uint64_t memory_bytes, OfferSurroundings::FindBases bases_for,
                             ReplicaSurroundings::Replay recompute)
    : rpc_(rpc),
      blobs_(blobs),
      cluster_(cluster),
      offer_surroundings(rpc_.journal, rpc_.peers, blobs_.storage, base_cuts, cluster_.engine,
                         std::move(bases_for)),
      replica_surroundings(rpc_.journal, rpc_.peers, blobs_.storage, base_cuts, cluster_.engine,
                           std::move(recompute)),
      replicas(clock, replica_surroundings, memory_bytes) {
  blobs_.spreader.on_fetched = [this] { base_cuts.NoteFetched(); };
}

void TransferLayer::StartJobs(Jobs& jobs) {
  jobs.Every("storing fetched pages", 500ms, [this] {
    offers.Sweep();
    blob_service.Sweep();
    replicas.Sweep();
    return Blocking([&] { return blobs_.storage.fleet().Flush(); });
  });
  jobs.Every("keeping base cuts open", 0ms, [this] {
    base_cuts.Tend(std::shared_ptr(cluster_.engine));
    base_cuts.AwaitWork();
  });
}

void TransferLayer::OnChange(const std::optional<tree::Node>& after) {
  if (after && !after->pruned() && !after->settings().paused()) {
    base_cuts.NoteRunning(after->environment());
  }
}

void TransferLayer::Serve(RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.ServeOffLoop(&Service::RequestFetch, std::bind_front(&BlobService::Fetch, &blob_service),
                      PoolForFetch);
  server.Serve(&Service::RequestPrepare, [this](const peer::PrepareRequest& request, Call& call) {
    return replicas.Prepare(request, call.still_wanted());
  });
  server.Serve(&Service::RequestStreamCut, std::bind_front(&BlobService::StreamCut, &blob_service));
}

void TransferLayer::AddCounters(Counters& counters) {
  counters["cuts_on_offer"] = offers.size();
  const CutReplicas::Totals& totals = replicas.totals();
  counters["cuts_borrowed"] = totals.acquired;
  counters["cuts_borrowed_warm"] = totals.acquired_stored;
  counters["cuts_borrowed_stale"] = totals.acquired_earlier;
  counters["relayed_bytes"] = totals.relayed_bytes;
  counters["relays_lost"] = totals.relays_lost;
  counters["borrow_opening_us"] = totals.opening.microseconds;
  counters["borrow_holding_us"] = totals.first.microseconds;
  counters["borrow_first_us"] = totals.first.microseconds;
  counters["borrow_first_bytes"] = totals.first.bytes;
  counters["borrow_recent_us"] = totals.streaming.microseconds;
  counters["borrow_recent_bytes"] = totals.streaming.bytes;
  counters["borrow_rest_us"] = totals.storing.microseconds;
  counters["borrow_rest_bytes"] = totals.storing.bytes;
  counters["preloads_held"] = replicas.CountPreloaded();
  counters["open_loans"] = replicas.CountNeedingOwner();
}

}  // namespace coppice
