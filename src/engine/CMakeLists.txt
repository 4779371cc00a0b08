# The daemon's end, and what the two ends share.
coppice_library(engine
  SOURCES blob_server.cc channel.cc engine_process.cc
  DEPS base engine_messages pages)

# The child process.
pkg_check_modules(SECCOMP REQUIRED IMPORTED_TARGET libseccomp)
add_library(engine_core STATIC
  blob_client.cc budget.cc confinement.cc engine.cc engine_clusters.cc engine_cuts.cc meter.cc
  pacer.cc pilot.cc pilot_replay.cc reclaimer.cc scheduler.cc tenant.cc
  work_queue.cc)
target_link_libraries(engine_core PUBLIC engine cluster absl::any_invocable absl::flat_hash_set
                      PkgConfig::SECCOMP)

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
coppice_test(engine_parts_test SOURCES channel_test.cc pacer_test.cc scheduler_test.cc
             DEPS engine_core SANITIZED)
coppice_test(confinement_test SOURCES confinement_test.cc DEPS engine_core engine_testing)
coppice_test(budget_test SOURCES budget_test.cc DEPS engine_core engine_testing SLOW)
# The engine is killed, not left to exit, so a race must end it there and then.
set_property(TEST engine_test APPEND PROPERTY ENVIRONMENT TSAN_OPTIONS=halt_on_error=1)
