# End-to-end tests: pytest, through the public API, on real hosts with real Linux guests.

set(probe_sources probe/code.cc probe/frames.cc probe/main.cc probe/noise.cc probe/packets.cc
                  probe/storms.cc)
foreach(architecture amd64 riscv64)
  string(REPLACE -riscv64 "" name probe-${architecture})
  set(probe ${PROJECT_BINARY_DIR}/test/${name})
  add_custom_command(
    OUTPUT ${probe}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${PROJECT_BINARY_DIR}/test
    COMMAND ${GUEST_CXX_${architecture}} -std=c++20 -O2 -Wall -Werror -static -s -ffunction-sections
            -Wl,--gc-sections ${probe_sources} -o ${probe}
    WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
    DEPENDS ${probe_sources} probe/probe.h)
  list(APPEND probes ${probe})
endforeach()
add_custom_target(probe ALL DEPENDS ${probes})

add_library(wrong_clock MODULE wrong_clock.cc)
set_target_properties(wrong_clock PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

add_library(failing_disk MODULE failing_disk.cc)
set_target_properties(failing_disk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

add_executable(free-address free_address.cc)
set_target_properties(free-address PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(free-address PRIVATE tree)

set(least_cores 1)
# These run under a sanitizer only in `make races` and `make overruns`, as on a slow machine.
if(COPPICE_SANITIZE)
  set(least_cores 8)
  math(EXPR SLOWNESS "${SLOWNESS} * 3")
  math(EXPR TEST_TIMEOUT_S "${TEST_TIMEOUT_S} * 3")
endif()

# python_test(NAME ARGUMENTS...) runs Python so that it can leave nothing behind.
function(python_test name)
  set(python ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/python -B)
  add_test(NAME ${name} COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/contain.py ${TEST_TIMEOUT_S}
                                ${python} ${ARGN})
  math(EXPR timeout_s "${TEST_TIMEOUT_S} + 60")
  set_tests_properties(${name} PROPERTIES TIMEOUT ${timeout_s} LABELS slow
                       PROCESSORS ${least_cores} ENVIRONMENT COPPICE_SLOWNESS=${SLOWNESS})
endfunction()

# These fill the user's cache, so that no test spends its patience on a download or a first boot.
foreach(environment minimal swarm)
  python_test(boot_${environment} ${CMAKE_CURRENT_SOURCE_DIR}/boot.py ${environment})
  set_tests_properties(boot_${environment} PROPERTIES FIXTURES_SETUP ${environment} PROCESSORS 4)
  set(fixture ${environment}_amd64)
  python_test(boot_${fixture} ${CMAKE_CURRENT_SOURCE_DIR}/boot.py ${environment} --arch=amd64)
  set_tests_properties(boot_${fixture} PROPERTIES FIXTURES_SETUP ${fixture} PROCESSORS 4)
endforeach()

python_test(boot_zones ${CMAKE_CURRENT_SOURCE_DIR}/boot.py zones)
set_tests_properties(boot_zones PROPERTIES FIXTURES_SETUP zones PROCESSORS 3)

# This builds Kubernetes's image and boots it, which takes about ten minutes.
block()
  math(EXPR TEST_TIMEOUT_S "${TEST_TIMEOUT_S} * 2")
  python_test(boot_kubernetes ${CMAKE_CURRENT_SOURCE_DIR}/boot.py kubernetes)
endblock()
set_tests_properties(boot_kubernetes PROPERTIES FIXTURES_SETUP kubernetes PROCESSORS 3
                     LABELS "slow;steady")

python_test(build_earlier_release ${CMAKE_CURRENT_SOURCE_DIR}/earlier_release.py)
set_tests_properties(build_earlier_release PROPERTIES FIXTURES_SETUP earlier_release PROCESSORS 4)
python_test(build_last_release ${CMAKE_CURRENT_SOURCE_DIR}/earlier_release.py --last)
set_tests_properties(build_last_release PROPERTIES FIXTURES_SETUP last_release PROCESSORS 4)

function(needs name)
  if(NOT EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
    message(FATAL_ERROR "needs.cmake names ${name}, but there is no tests/${name}.py")
  endif()
  set(needs_of_${name} ${ARGN} PARENT_SCOPE)
endfunction()
include(needs.cmake)

# Makes one test of a file of them. Its options are those of needs.cmake.
function(pytest_file name)
  cmake_parse_arguments(ARG "BULKY;LONG;QUICK;QUIET;STEADY" "CORES;PACED;WORKERS" "AMD64;BUILDS;FIXTURES" ${ARGN})
  if(ARG_UNPARSED_ARGUMENTS)
    message(FATAL_ERROR "needs.cmake gives ${name} an unknown need: ${ARG_UNPARSED_ARGUMENTS}")
  endif()
  set(file ${CMAKE_CURRENT_SOURCE_DIR}/${name}.py)
  if(ARG_LONG)
    math(EXPR TEST_TIMEOUT_S "${TEST_TIMEOUT_S} * 2")
  endif()
  math(EXPR case_timeout_s "${TEST_TIMEOUT_S} * 2 / 3")
  set(options -rA --durations=5 --timeout=${case_timeout_s})
  if(ARG_WORKERS AND SLOWNESS EQUAL 1)
    list(APPEND options --numprocesses=${ARG_WORKERS})
  endif()
  python_test(${name} -m pytest ${options} ${file})
  if(ARG_QUICK)
    set_tests_properties(${name} PROPERTIES LABELS "" PROCESSORS 1)
    return()
  endif()

  set_property(TEST ${name} PROPERTY FIXTURES_REQUIRED minimal ${ARG_FIXTURES})
  if(ARG_CORES)
    set_property(TEST ${name} PROPERTY PROCESSORS ${ARG_CORES})
  endif()
  file(STRINGS ${file} has_several_hosts REGEX "^(from|import) (outages|history.testbed)")
  if(has_several_hosts)
    set_property(TEST ${name} APPEND PROPERTY LABELS fleet quiet)
  elseif(ARG_QUIET)
    set_property(TEST ${name} APPEND PROPERTY LABELS quiet)
  elseif(ARG_STEADY)
    set_property(TEST ${name} APPEND PROPERTY LABELS steady)
  endif()
  if(ARG_BULKY)
    set_property(TEST ${name} APPEND PROPERTY LABELS bulky)
  endif()
  if(ARG_PACED)
    set_property(TEST ${name} APPEND PROPERTY LABELS quiet paced)
    set_property(TEST ${name} PROPERTY PROCESSORS ${ARG_PACED})
  endif()
  if(ARG_AMD64 AND COPPICE_TEST_HOOKS AND NOT COPPICE_SANITIZE)
    list(JOIN ARG_AMD64 " or " cases)
    python_test(amd64_${name} -m pytest ${options} ${file} -k ${cases})
    set(fixtures minimal ${ARG_FIXTURES})
    list(TRANSFORM fixtures APPEND _amd64)
    get_test_property(${name} LABELS labels)
    set_tests_properties(amd64_${name} PROPERTIES FIXTURES_REQUIRED "${fixtures}" LABELS "${labels}")
    set_property(TEST amd64_${name} APPEND PROPERTY ENVIRONMENT COPPICE_ARCH=amd64)
  endif()
  if("release" IN_LIST ARG_BUILDS)
    set_property(TEST ${name} APPEND PROPERTY LABELS release)
    if(COPPICE_TEST_HOOKS AND NOT "testing" IN_LIST ARG_BUILDS)
      set_property(TEST ${name} PROPERTY DISABLED ON)
    endif()
  endif()
endfunction()

file(GLOB files CONFIGURE_DEPENDS test_*.py)
foreach(file ${files})
  get_filename_component(name ${file} NAME_WE)
  pytest_file(${name} ${needs_of_${name}})
endforeach()

add_subdirectory(linux)
add_subdirectory(stored_data)
if(COPPICE_TEST_HOOKS)
  # They use the fuzzers' programs.
  add_subdirectory(amd64_pins)
  add_subdirectory(cluster_pins)
  add_subdirectory(machine_versions)
endif()
if(COPPICE_SANITIZE)
  add_subdirectory(sanitizers)
  set_tests_properties(boot_kubernetes test_kubernetes PROPERTIES DISABLED ON)
endif()
