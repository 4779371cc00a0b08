coppice_library(host/cluster BATCHES 2
  SOURCES
    cluster_layer.cc
    commit_delay.cc
    engine_link.cc
    held_output.cc
    held_request.cc
    input_order.cc
    input_record.cc
    listener_list.cc
    loaded_cluster.cc
    loaded_cut.cc
    outside_log.cc
    port_lease.cc
    recorder.cc
    scratch_cluster.cc
    task_log.cc
    task_log_saving.cc
  DEPS host_blobs engine http task_log_records)

coppice_test(host_cluster_test
  SOURCES
    commit_delay_test.cc
    port_lease_test.cc
    task_log_test.cc
  DEPS host_cluster)
