coppice_library(base
  SOURCES
    architecture.cc
    control_groups.cc
    cpus.cc
    duration.cc
    file.cc
    invariant.cc
    open_file.cc
    private_folder.cc
    run_program.cc
    size.cc
    tcp_address.cc
    thread_role.cc
    watchdog.cc
  DEPS absl::status absl::statusor absl::strings absl::function_ref absl::flat_hash_map fmt::fmt
       Threads::Threads)
if(COPPICE_TEST_HOOKS)
  target_sources(base PRIVATE fault_point.cc)
endif()

# The allocator of the programs that live within a memory budget. A sanitizer brings its own.
add_library(heap OBJECT heap.cc)
if(NOT COPPICE_SANITIZE)
  pkg_check_modules(JEMALLOC REQUIRED jemalloc)
  target_link_libraries(heap PUBLIC -Wl,--push-state,--no-as-needed ${JEMALLOC_LINK_LIBRARIES}
                        -Wl,--pop-state)
endif()

coppice_test(control_groups_test SOURCES control_groups_test.cc DEPS base)
coppice_test(cpus_test SOURCES cpus_test.cc DEPS base)
coppice_test(quantities_test SOURCES quantities_test.cc DEPS base)
coppice_test(run_program_test SOURCES run_program_test.cc DEPS base)
coppice_test(watchdog_test SOURCES watchdog_test.cc DEPS base SANITIZED)
