coppice_library(host/transfer BATCHES 1
  SOURCES
    cut_fetcher.cc
    cut_server.cc
    forecast.cc
    frame_cache.cc
    preload_cache.cc
    remote_cut.cc
  DEPS host_cluster)

coppice_test(host_transfer_test
  SOURCES
    frame_cache_test.cc
  DEPS host_transfer)
