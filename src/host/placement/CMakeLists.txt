coppice_library(host/placement BATCHES 2
  SOURCES
    account.cc
    admission.cc
    capacity_search.cc
    checkups.cc
    cpu_account.cc
    diagnosis.cc
    fork_admission.cc
    fork_bursts.cc
    fork_history.cc
    fork_queue.cc
    group_placer.cc
    load_monitor.cc
    load_report.cc
    peer_loads.cc
    placement.cc
    placement_layer.cc
    recharges.cc
    reservations.cc
    shedding.cc
  DEPS host_recovery)

coppice_test(host_placement_test
  SOURCES
    account_test.cc
    admission_test.cc
    capacity_search_test.cc
    checkups_test.cc
    cpu_account_test.cc
    fork_bursts_test.cc
    load_report_test.cc
    placement_test.cc
    recharges_test.cc
    shedding_test.cc
  DEPS host_placement)
