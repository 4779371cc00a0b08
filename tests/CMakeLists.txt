# End-to-end tests: pytest, through the public API, on real hosts with real Linux guests.

set(probe ${PROJECT_BINARY_DIR}/test/probe)
set(probe_sources probe/main.cc probe/noise.cc probe/packets.cc probe/storms.cc)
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

# Each file is one test, with a fleet of its own for each of its processes.
set(quick_tests test_history_checker)
set(test_crashes_options --numprocesses=4)
set(test_exactness_options --numprocesses=3)
set(test_etcd_options --numprocesses=4)
set(test_failover_options --numprocesses=4)
file(GLOB files CONFIGURE_DEPENDS test_*.py)
foreach(file ${files})
  get_filename_component(name ${file} NAME_WE)
  add_test(NAME ${name} COMMAND ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/python -B -m pytest -rA
                                ${${name}_options} ${file})
  set_tests_properties(${name} PROPERTIES TIMEOUT 3600)
  if(NOT name IN_LIST quick_tests)
    set_tests_properties(${name} PROPERTIES LABELS slow PROCESSORS 6)
  endif()
endforeach()

add_subdirectory(linux)
