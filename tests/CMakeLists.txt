# End-to-end tests: pytest, through the public API, on real hosts with real Linux guests.

set(probe ${PROJECT_BINARY_DIR}/test/probe)
set(probe_sources probe/code.cc probe/frames.cc probe/main.cc probe/noise.cc probe/packets.cc
                  probe/storms.cc)
add_custom_command(
  OUTPUT ${probe}
  COMMAND ${CMAKE_COMMAND} -E make_directory ${PROJECT_BINARY_DIR}/test
  COMMAND ${GUEST_CXX} -std=c++20 -O2 -Wall -Werror -static -s -ffunction-sections -Wl,--gc-sections
          ${probe_sources} -o ${probe}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS ${probe_sources} probe/probe.h)
add_custom_target(probe ALL DEPENDS ${probe})

add_library(wrong_clock MODULE wrong_clock.cc)
set_target_properties(wrong_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

add_library(failing_disk MODULE failing_disk.cc)
set_target_properties(failing_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

add_executable(free-address free_address.cc)
set_target_properties(free-address PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(free-address PRIVATE tree)

# These run under a sanitizer only in `make races` and `make overruns`, as on a slow machine.
if(COPPICE_SANITIZE)
  math(EXPR SLOWNESS "${SLOWNESS} * 3")
  math(EXPR TEST_TIMEOUT_S "${TEST_TIMEOUT_S} * 3")
endif()

# python_test(NAME ARGUMENTS...) runs Python so that it can leave nothing behind.
function(python_test name)
  set(python ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/python -B)
  add_test(NAME ${name} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/contain.py ${TEST_TIMEOUT_S}
                                ${python} ${ARGN})
  math(EXPR timeout_s "${TEST_TIMEOUT_S} + 60")
  set_tests_properties(${name} PROPERTIES TIMEOUT ${timeout_s} LABELS slow PROCESSORS 6
                       ENVIRONMENT COPPICE_SLOWNESS=${SLOWNESS})
endfunction()

# These fill the user's cache, so that no test spends its patience on a download or a first boot.
foreach(environment minimal swarm)
  python_test(boot_${environment} ${CMAKE_CURRENT_SOURCE_DIR}/boot.py ${environment})
  set_tests_properties(boot_${environment} PROPERTIES FIXTURES_SETUP ${environment} COST 1000)
endforeach()

# This compiles Kubernetes and boots it, which takes about as long as all of `make unit`. So it starts
# first there, and the tests that need it run later, in `make release`.
block()
  math(EXPR TEST_TIMEOUT_S "${TEST_TIMEOUT_S} * 2")
  python_test(boot_kubernetes ${CMAKE_CURRENT_SOURCE_DIR}/boot.py kubernetes)
endblock()
set_tests_properties(boot_kubernetes PROPERTIES FIXTURES_SETUP kubernetes COST 2000 PROCESSORS 3)

python_test(build_earlier_release ${CMAKE_CURRENT_SOURCE_DIR}/earlier_release.py)
set_tests_properties(build_earlier_release PROPERTIES FIXTURES_SETUP earlier_release COST 1000)

# Each file is one test, with a fleet of its own for each of its processes.
if(SLOWNESS EQUAL 1)
  set(test_crashes_options --numprocesses=4)
  set(test_exactness_options --numprocesses=3)
  set(test_failing_disk_options --numprocesses=3)
  set(test_store_damage_options --numprocesses=2)
  set(test_result_recovery_options --numprocesses=2)
  set(test_hangs_options --numprocesses=3)
  set(test_replay_checks_options --numprocesses=2)
  set(test_open_result_limits_options --numprocesses=2)
  set(test_repairs_options --numprocesses=3)
  set(test_draining_options --numprocesses=3)
  set(test_documents_options --numprocesses=3)
  set(test_rl_options --numprocesses=2)
  set(test_tasks_options --numprocesses=4)
  set(test_own_environment_options --numprocesses=3)
  set(test_fleet_options --numprocesses=2)
  set(test_fleet_folders_options --numprocesses=2)
  set(test_late_requests_options --numprocesses=2)
  set(test_group_calls_options --numprocesses=2)
  set(test_waiting_calls_options --numprocesses=2)
  set(test_upgrade_options --numprocesses=3)
  set(test_etcd_options --numprocesses=3)
  set(test_etcd_disks_options --numprocesses=4)
  set(test_etcd_joining_options --numprocesses=5)
  set(test_power_cut_options --numprocesses=3)
  set(test_fleet_faults_options --numprocesses=3)
endif()
math(EXPR case_timeout_s "${TEST_TIMEOUT_S} * 2 / 3")
# `make release` runs both of these lists, but for the cases that need a planted bug or a fault point.
set(on_the_release_alone test_documents test_kubernetes test_package test_release test_wheel)
set(on_both_builds test_commands test_exactness test_failover test_forking test_recovery test_swarm)
file(GLOB files CONFIGURE_DEPENDS test_*.py)
foreach(file ${files})
  get_filename_component(name ${file} NAME_WE)
  python_test(${name} -m pytest -rA --timeout=${case_timeout_s} ${${name}_options} ${file})
  if(name MATCHES "^test_(audit_rules|history_checker|tidy_cache)$")
    set_tests_properties(${name} PROPERTIES LABELS "" PROCESSORS 1)
  else()
    set_tests_properties(${name} PROPERTIES FIXTURES_REQUIRED minimal)
  endif()
  # Hosts judge each other by deadlines, so these do not run beside the tests that hog the machine.
  file(STRINGS ${file} has_several_hosts REGEX "^(from|import) (outages|history.testbed)")
  if(has_several_hosts)
    set_tests_properties(${name} PROPERTIES LABELS "slow;fleet" PROCESSORS 8)
  endif()
  if(name IN_LIST on_the_release_alone OR name IN_LIST on_both_builds)
    set_property(TEST ${name} APPEND PROPERTY LABELS release)
  endif()
  if(COPPICE_TEST_HOOKS AND name IN_LIST on_the_release_alone)
    set_property(TEST ${name} PROPERTY DISABLED ON)
  endif()
endforeach()
set_tests_properties(test_swarm test_own_environment test_real_clients test_documents
                     PROPERTIES FIXTURES_REQUIRED "minimal;swarm")
set_tests_properties(test_gymnasium test_mcp test_reward_spread test_tasks
                     PROPERTIES FIXTURES_REQUIRED "minimal;swarm")
set_tests_properties(test_kubernetes PROPERTIES FIXTURES_REQUIRED kubernetes COST 500)
set_tests_properties(test_upgrade test_rolling_upgrade
                     PROPERTIES FIXTURES_REQUIRED "minimal;earlier_release")

add_subdirectory(linux)
if(COPPICE_TEST_HOOKS)
  add_subdirectory(machine_versions)  # It uses the fuzzers' programs.
endif()
if(COPPICE_SANITIZE)
  add_subdirectory(sanitizers)
  set_tests_properties(boot_kubernetes test_kubernetes PROPERTIES DISABLED ON)
endif()
