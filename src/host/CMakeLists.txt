find_package(Boost 1.81 REQUIRED COMPONENTS fiber context)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)

coppice_library(host
  SOURCES
    host.cc loop_watchdog.cc restart.cc run.cc short_lives.cc
    api/activity.cc api/api.cc api/create.cc api/drain.cc api/event_log.cc api/exec.cc api/fleet.cc
    api/forgetting.cc api/fork.cc api/inspect.cc api/lifecycle.cc api/pending_group.cc api/scatter.cc api/streams.cc
    api/tasks.cc api/upload.cc api/views.cc
    api/capture.cc api/faults.cc api/guest_files.cc api/history.cc api/input_text.cc
    api/parting.cc api/past.cc api/refusals.cc api/request_ids.cc
    api/advance.cc api/cancel.cc api/group_calls.cc
    loop/errors.cc loop/log.cc loop/loop.cc loop/rpc_server.cc
    clusters/checkpointer.cc clusters/engine_link.cc clusters/environment_cache.cc
    clusters/environments.cc
          clusters/first_boot.cc clusters/input_record.cc clusters/pauses.cc clusters/recorder.cc
    clusters/page_digests.cc clusters/quarantine.cc clusters/replay_debts.cc
    clusters/replayer.cc clusters/resident.cc clusters/residents.cc clusters/task_log.cc
    clusters/held_output.cc clusters/input_order.cc clusters/task_log_saving.cc
    clusters/replay_queue.cc fleet/failure_detector.cc fleet/speculation.cc
    clusters/unloader.cc clusters/unrecorded.cc clusters/waypoint.cc
    fleet/failover.cc fleet/gauge.cc fleet/heirs.cc fleet/neighbours.cc fleet/peers.cc fleet/placement.cc
    fleet/account.cc fleet/admission.cc fleet/cpu_account.cc fleet/fork_history.cc
    fleet/fork_queue.cc fleet/load_report.cc fleet/room_search.cc
    fleet/reservations.cc fleet/router.cc fleet/seating.cc fleet/standbys.cc fleet/stranded.cc
    api/move.cc clusters/replayer_bookmarks.cc fleet/arrivals.cc fleet/mover.cc
    fleet/rebalancer.cc fleet/shedding.cc
    operations/calls.cc operations/metrics.cc operations/site.cc operations/standard_services.cc
    operations/cluster_series.cc operations/survey.cc
    storage/borrower.cc storage/copies.cc storage/environment_spreader.cc storage/fleet_store.cc
    fleet/warmer.cc storage/borrowed_cut.cc storage/fleet_store_pull.cc storage/forecast.cc
    storage/preloads.cc
    storage/frame_cache.cc storage/racks.cc
    storage/holders.cc storage/lender.cc storage/replicator.cc storage/replicator_repair.cc
    storage/sources.cc storage/storage.cc storage/store_keeper.cc storage/whereabouts.cc
  DEPS api engine environment peer_api store task_log_records tree Boost::fiber Boost::context
       absl::any_invocable absl::cleanup absl::cord spdlog::spdlog
       health_api http reflection_api absl::time nlohmann_json::nlohmann_json PkgConfig::PROMETHEUS)
set_property(SOURCE api/fleet.cc PROPERTY COMPILE_DEFINITIONS COPPICE_VERSION="${PROJECT_VERSION}")
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/web ${PROJECT_BINARY_DIR}/share/coppice/web SYMBOLIC)
add_dependencies(host coppice-engine coppice-image)

coppice_test(task_log_test SOURCES clusters/task_log_test.cc DEPS host)
coppice_test(replay_debts_test SOURCES clusters/replay_debts_test.cc clusters/replay_queue_test.cc
  DEPS host)
coppice_test(request_ids_test SOURCES api/request_ids_test.cc DEPS host)
coppice_test(placement_test SOURCES fleet/placement_test.cc DEPS host)
coppice_test(account_test DEPS host SOURCES fleet/account_test.cc fleet/admission_test.cc
  fleet/load_report_test.cc fleet/room_search_test.cc operations/cluster_series_test.cc)
coppice_test(cpu_account_test SOURCES fleet/cpu_account_test.cc DEPS host)
coppice_test(shedding_test SOURCES fleet/shedding_test.cc DEPS host)
coppice_test(heirs_test SOURCES fleet/heirs_test.cc DEPS host)
coppice_test(racks_test SOURCES storage/racks_test.cc DEPS host)
coppice_test(frame_cache_test SOURCES storage/frame_cache_test.cc DEPS host)
