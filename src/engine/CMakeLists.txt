# The daemon's end, and what the two ends share.
coppice_library(engine BATCHES 1
  SOURCES
    blob_server.cc
    channel.cc
    complaints.cc
    engine_process.cc
    expectation.cc
  DEPS base engine_messages pages)

# The child process.
pkg_check_modules(SECCOMP REQUIRED IMPORTED_TARGET libseccomp)
add_library(engine_core STATIC
  blame.cc blob_client.cc budget.cc cold_page_scanner.cc compressor.cc confinement.cc
  digest_task.cc engine.cc engine_clusters.cc engine_patches.cc
  engine_cuts.cc event_window.cc exposed_ports.cc meter.cc pacer.cc cluster_driver.cc cluster_driver_replay.cc privileges.cc page_prefetcher.cc recency.cc
  reclaimer.cc scheduler.cc stalled_agents.cc step_sizer.cc cluster_task.cc thread_spreader.cc work_queue.cc)
target_link_libraries(engine_core PUBLIC engine cluster absl::any_invocable absl::flat_hash_set
                      absl::cleanup PkgConfig::SECCOMP)
coppice_unity(engine_core 3)

add_executable(coppice-engine main.cc)
target_link_libraries(coppice-engine PRIVATE engine_core heap)

coppice_bare_metal(errand_guest testing/errand_guest.cc)
add_library(engine_testing STATIC testing/test_engine.cc)
target_link_libraries(engine_testing PUBLIC engine store cluster_testing errand_guest)
target_compile_definitions(engine_testing
  PRIVATE COPPICE_ENGINE_PROGRAM="${PROJECT_BINARY_DIR}/bin/coppice-engine")
add_dependencies(engine_testing coppice-engine)

coppice_test(engine_test SOURCES engine_test.cc
             DEPS engine_testing restless_guest token_guest SANITIZED)
coppice_test(engine_parts_test
             SOURCES channel_test.cc cpu_shares_test.cc event_window_test.cc overlap_test.cc pacer_test.cc cluster_driver_test.cc scheduler_test.cc
                     silent_agent_test.cc step_sizer_test.cc thread_spreader_test.cc
             DEPS engine_core cluster_testing errand_guest SANITIZED)
coppice_test(confinement_test SOURCES confinement_test.cc DEPS engine_core engine_testing)
coppice_test(budget_test SOURCES budget_test.cc DEPS engine_core engine_testing SLOW)
# The engine is killed, not left to exit, so a race must end it there and then.
set_property(TEST engine_test PROPERTY ENVIRONMENT_MODIFICATION
             TSAN_OPTIONS=path_list_append:halt_on_error=1)

add_executable(rogue-engine testing/rogue_engine.cc)
set_target_properties(rogue-engine PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(rogue-engine PRIVATE engine_core)
coppice_test(containment_test SOURCES blame_test.cc engine_process_test.cc privileges_test.cc
             DEPS engine_core engine_testing)
target_compile_definitions(containment_test
  PRIVATE COPPICE_ROGUE_ENGINE="$<TARGET_FILE:rogue-engine>")
add_dependencies(containment_test rogue-engine)
