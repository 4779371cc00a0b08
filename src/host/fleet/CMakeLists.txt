coppice_library(host/fleet BATCHES 2
  SOURCES
    failover.cc
    failover_targets.cc
    failure_detector.cc
    fleet_layer.cc
    handover.cc
    migration_source.cc
    migration_target.cc
    move_rounds.cc
    preload_sender.cc
    rebalancer.cc
    speculative_replay.cc
    standbys.cc
    suspicions.cc
  DEPS host_placement)

coppice_test(host_fleet_test
  SOURCES
    failover_targets_test.cc
    move_rounds_test.cc
    suspicions_test.cc
  DEPS host_fleet)
