coppice_library(host/transfer BATCHES 1
  SOURCES
    base_cuts.cc
    blob_service.cc
    cut_offers.cc
    cut_replicas.cc
    frame_cache.cc
    offer_surroundings.cc
    patch_queue.cc
    patch_stream.cc
    replica_surroundings.cc
    scout.cc
    transfer_layer.cc
  DEPS host_cluster)

coppice_test(host_transfer_test
  SOURCES
    cut_replicas_test.cc
    frame_cache_test.cc
    patch_queue_test.cc
  DEPS host_transfer)
