# How a part declares its library and its tests.

include(${CMAKE_CURRENT_LIST_DIR}/Unity.cmake)

enable_testing()
add_custom_target(sanitized_tests)

# A test that hangs is ended after 15 minutes, or in proportion later on fewer than 16 cores.
include(ProcessorCount)
ProcessorCount(CORES)
math(EXPR SLOWNESS "(15 + ${CORES}) / ${CORES}")
math(EXPR TEST_TIMEOUT_S "900 * ${SLOWNESS}")

# coppice_library(NAME [BATCHES COUNT] SOURCES ... [DEPS ...])
#
# The current folder's headers become "NAME/header.h", but only for targets that link NAME. So an
# include that goes against the layering fails the build. BATCHES makes it a unity build.
function(coppice_library path)
  string(REPLACE / _ name ${path})
  get_filename_component(parent /${path} DIRECTORY)
  cmake_parse_arguments(ARG "" BATCHES "SOURCES;DEPS" ${ARGN})
  set(include_root ${PROJECT_BINARY_DIR}/include/${name})
  file(MAKE_DIRECTORY ${include_root}${parent})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_root}/${path} SYMBOLIC)
  add_library(${name} STATIC ${ARG_SOURCES})
  target_include_directories(${name} PUBLIC ${include_root})
  target_link_libraries(${name} PUBLIC ${ARG_DEPS})
  if(ARG_BATCHES)
    coppice_unity(${name} ${ARG_BATCHES})
  endif()
endfunction()

# coppice_test(NAME SOURCES ... [DEPS ...] [SLOW] [SANITIZED] [SHARDS COUNT])
#
# SLOW leaves the test out of `make quick`. SANITIZED also runs it under ASan, UBSan and TSan. The
# release neither builds nor runs these tests, since many of them plant bugs. SHARDS shares its
# cases among that many processes, named NAME, NAME.1 and so on.
function(coppice_test name)
  cmake_parse_arguments(ARG "SLOW;SANITIZED" SHARDS "SOURCES;DEPS" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  target_link_libraries(${name} PRIVATE ${ARG_DEPS} GTest::gmock GTest::gtest_main)
  add_test(NAME ${name} COMMAND ${name})
  set(tests ${name})
  if(ARG_SHARDS)
    math(EXPR last "${ARG_SHARDS} - 1")
    foreach(shard RANGE 1 ${last})
      add_test(NAME ${name}.${shard} COMMAND ${name})
      list(APPEND tests ${name}.${shard})
    endforeach()
    foreach(shard RANGE ${last})
      list(GET tests ${shard} test)
      set_property(TEST ${test} PROPERTY ENVIRONMENT
                   GTEST_TOTAL_SHARDS=${ARG_SHARDS} GTEST_SHARD_INDEX=${shard})
    endforeach()
  endif()
  set_property(TEST ${tests} PROPERTY TIMEOUT ${TEST_TIMEOUT_S})
  if(NOT COPPICE_TEST_HOOKS)
    set_property(TARGET ${name} PROPERTY EXCLUDE_FROM_ALL ON)
  endif()
  if(ARG_SLOW)
    set_property(TEST ${tests} APPEND PROPERTY LABELS slow)
  endif()
  if(ARG_SANITIZED)
    set_property(TEST ${tests} APPEND PROPERTY LABELS sanitized)
    add_dependencies(sanitized_tests ${name})
  endif()
endfunction()
