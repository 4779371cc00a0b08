coppice_library(host/blobs BATCHES 2
  SOURCES
    async_store.cc
    blob_layer.cc
    environment_cache.cc
    environment_spreader.cc
    fleet_store.cc
    fleet_store_pull.cc
    holders.cc
    leaver.cc
    local_replicas.cc
    location_hints.cc
    peer_blobs.cc
    racks.cc
    replicator.cc
    replicator_repair.cc
  DEPS host_rpc environment store)

coppice_test(host_blobs_test
  SOURCES
    location_hints_test.cc
    racks_test.cc
  DEPS host_blobs)
