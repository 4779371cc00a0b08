#include "host/blobs/blob_layer.h"

namespace coppice {

using namespace std::chrono_literals;

BlobLayer::BlobLayer(RpcLayer& rpc, std::unique_ptr<Store> store, std::function<void()> await_room)
    : rpc_(rpc), storage(std::move(store), rpc_.journal, rpc_.peers, std::move(await_room)) {}

void BlobLayer::StartJobs(Jobs& jobs) {
  jobs.Every("fetching environments", 500ms, [this] { return spreader.FetchDue(); });
  jobs.Every("replication", 500ms, [this] { return replicator.RepairIfDue(); });
}

void BlobLayer::Serve(RpcServer& server) {
  using Service = RpcServer::PeerService;
  server.Serve(&Service::RequestFindCopies,
               [this](const peer::Objects& objects, Call&) { return copies.Find(objects); });
  server.Serve(&Service::RequestDropCopies, [this](const peer::Objects& objects, Call&) {
    copies.Drop(objects);
    return peer::Done();
  });
  server.Serve(&Service::RequestListClaims,
               [this](const peer::Done&, Call&) { return copies.ListClaims(); });
}

void BlobLayer::AddCounters(Counters& counters) {
  const Store::Usage store = storage.store().usage();
  counters["store_blobs"] = store.blobs;
  counters["store_packs"] = store.packs;
  counters["store_damaged_blobs"] = store.damaged_blobs;
  counters["store_failed_reads"] = store.failed_reads;
  counters["store_fails_writes"] = store.fails_writes ? 1 : 0;
  counters["store_packs_in_doubt"] = store.packs_in_doubt;
  counters["store_damaged_packs"] = store.damaged_packs;
  counters["store_set_aside_bytes"] = store.set_aside_bytes;
  counters["store_pinned_bytes"] = store.pinned_bytes;
  const Traffic& traffic = storage.fleet().traffic();
  counters["peer_sent_bytes"] = traffic.sent_bytes;
  counters["peer_fetched_bytes"] = traffic.fetched_bytes;
  counters["peer_fetched_blobs"] = traffic.fetched_blobs;
  counters["peer_delta_blobs"] = traffic.delta_blobs;
  counters["peer_rejected_blobs"] = traffic.rejected_blobs;
  counters["peer_waits"] = traffic.waits;
  counters["peer_patched_nodes"] = traffic.patched_nodes;
  counters["peer_demand_bytes"] = traffic.demand_bytes;
  counters["environments_held"] = spreader.held();
  const Replicator::Tally tally = replicator.tally();
  counters["objects_in_care"] = tally.objects;
  counters["objects_short_of_copies"] = tally.short_of_copies;
  counters["objects_uncounted"] = tally.uncounted;
}

}  // namespace coppice
