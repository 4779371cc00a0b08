coppice_library(host/rpc BATCHES 1
  SOURCES
    calls.cc
    counted_request.cc
    envelopes.cc
    errors.cc
    jobs.cc
    log.cc
    loop.cc
    peers.cc
    peers_detours.cc
    restart.cc
    right_of_way.cc
    router.cc
    rpc_layer.cc
    rpc_server.cc
    timings.cc
    tunnel.cc
  DEPS api base health_api peer_api reflection_api tree Boost::fiber Boost::context absl::any_invocable absl::cleanup absl::cord absl::time nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::PROMETHEUS)

coppice_test(peer_health_test
  SOURCES
    batcher_test.cc
    errors_test.cc
    peer_health_test.cc
    timings_test.cc
  DEPS host_rpc)
