find_package(Boost 1.81 REQUIRED COMPONENTS fiber context)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)

foreach(part rpc blobs cluster transfer recovery placement fleet)
  add_subdirectory(${part})
endforeach()

coppice_library(host BATCHES 7
  SOURCES
    host.cc
    loop_watchdog.cc
    run.cc
    short_lives.cc
    api/activity.cc
    api/advance.cc
    api/api.cc
    api/blob_calls.cc
    api/cancel.cc
    api/capture.cc
    api/create.cc
    api/create_forwarding.cc
    api/drain.cc
    api/event_log.cc
    api/exec.cc
    api/faults.cc
    api/fleet.cc
    api/forgetting.cc
    api/fork.cc
    api/group_calls.cc
    api/guest_commands.cc
    api/guest_files.cc
    api/history.cc
    api/input_text.cc
    api/inspect.cc
    api/lifecycle.cc
    api/move.cc
    api/parting.cc
    api/past.cc
    api/pending_group.cc
    api/refusals.cc
    api/request_ids.cc
    api/restore.cc
    api/saving.cc
    api/scatter.cc
    api/streams.cc
    api/tasks.cc
    api/upload.cc
    api/views.cc
    operations/calls.cc
    operations/cluster_series.cc
    operations/metrics.cc
    operations/site.cc
    operations/standard_services.cc
    operations/survey.cc
  DEPS host_fleet http PkgConfig::PROMETHEUS)
target_compile_definitions(host PRIVATE COPPICE_VERSION="${PROJECT_VERSION}")
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/web ${PROJECT_BINARY_DIR}/share/coppice/web SYMBOLIC)

coppice_test(host_test
  SOURCES
    api/request_ids_test.cc
    operations/cluster_series_test.cc
  DEPS host)
