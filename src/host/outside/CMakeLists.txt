coppice_library(host/outside
  SOURCES
    fetch.cc
    outside_layer.cc
    reach.cc
    recorded_downloads.cc
    shared_pieces.cc
  DEPS host_cluster nlohmann_json::nlohmann_json)

coppice_test(host_outside_test SOURCES reach_test.cc DEPS host_outside)
