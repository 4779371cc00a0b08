coppice_library(host/api BATCHES 5
  SOURCES
    activity.cc
    advance.cc
    api_layer.cc
    blob_calls.cc
    cancel.cc
    capture.cc
    check.cc
    counters.cc
    create.cc
    create_forwarding.cc
    drain.cc
    event_log.cc
    exec.cc
    exposed_port.cc
    faults.cc
    forgetting.cc
    fork.cc
    group_calls.cc
    guest_commands.cc
    guest_files.cc
    history.cc
    hosts.cc
    input_text.cc
    inspect.cc
    lifecycle.cc
    move.cc
    outside_state.cc
    parting.cc
    past.cc
    pending_group.cc
    rebind.cc
    refusals.cc
    request_ids.cc
    restore.cc
    routes.cc
    saving.cc
    scatter.cc
    streams.cc
    task_upkeep.cc
    tasks.cc
    upload.cc
    views.cc
  DEPS host_fleet)
target_compile_definitions(host_api PRIVATE COPPICE_VERSION="${PROJECT_VERSION}")

coppice_test(host_api_test
  SOURCES
    request_ids_test.cc
  DEPS host_api)
