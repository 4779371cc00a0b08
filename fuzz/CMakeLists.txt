# coppice_fuzzer(NAME [SOURCES ...] [DEPS ...] [SEEDS COUNT] [DAEMON])
#
# Builds NAME.cc as fuzz-NAME. That is a libFuzzer program under COPPICE_FUZZ, and otherwise a test
# that replays corpus/NAME, under `make sanitize` too unless it runs the daemon. With SEEDS,
# the testing build also runs that many fixed seeds.
function(coppice_fuzzer name)
  cmake_parse_arguments(ARG "DAEMON" "SEEDS" "SOURCES;DEPS" ${ARGN})
  set(target fuzz-${name})
  add_executable(${target} ${name}.cc ${ARG_SOURCES})
  set_target_properties(${target} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
  target_link_libraries(${target} PRIVATE fuzz ${ARG_DEPS})
  add_dependencies(fuzzers ${target})
  add_test(NAME ${target} COMMAND ${target} ${CMAKE_CURRENT_SOURCE_DIR}/corpus/${name})
  set_property(TEST ${target} PROPERTY TIMEOUT ${TEST_TIMEOUT_S})
  if(ARG_SEEDS AND NOT COPPICE_SANITIZE)
    add_test(NAME ${target}-seeds COMMAND ${target} --seeds 0 ${ARG_SEEDS})
    set_tests_properties(${target}-seeds PROPERTIES LABELS slow TIMEOUT ${TEST_TIMEOUT_S})
  endif()
  if(NOT ARG_DAEMON AND COPPICE_SANITIZE MATCHES address)
    set_property(TEST ${target} PROPERTY LABELS sanitized)
    add_dependencies(sanitized_tests ${target})
  endif()
endfunction()

add_custom_target(fuzzers)
if(COPPICE_FUZZ)
  # What the targets themselves do is of no interest, and counting it takes time.
  add_compile_options(-fno-sanitize=fuzzer-no-link)
  add_link_options(-fsanitize=fuzzer)
  coppice_library(fuzz SOURCES libfuzzer.cc DEPS base)
else()
  coppice_library(fuzz SOURCES replay.cc DEPS base)
endif()

set(contest_sources
  machine/arena.cc machine/contest.cc machine/listing.cc machine/program.cc
  machine/program_devices.cc machine/program_hart.cc machine/program_paging.cc)
add_library(contest STATIC ${contest_sources})
target_link_libraries(contest PUBLIC fuzz machine_trials)

# It cannot link machine_trials, which brings the ordinary machine.
set(trials ${PROJECT_SOURCE_DIR}/src/machine/tests)
add_library(contest_squeezed STATIC
  ${contest_sources} ${trials}/encoding.cc ${trials}/encoding_table.cc ${trials}/float_operands.cc)
target_link_libraries(contest_squeezed PUBLIC fuzz machine_squeezed)

add_library(sample_cut STATIC sample_cut.cc)
target_link_libraries(sample_cut PUBLIC contest cluster)

coppice_fuzzer(translator DEPS contest)
coppice_fuzzer(mmu DEPS contest)
coppice_fuzzer(devices DEPS contest)
coppice_fuzzer(squeeze DEPS contest_squeezed SEEDS 1500)
# With each of these planted, it must stop before its last seed.
if(NOT COPPICE_SANITIZE)
  foreach(bug inheritance.any_generation inheritance.any_space inheritance.no_walk
              mmu.any_table_is_empty)
    add_test(NAME fuzz-squeeze-finds-${bug} COMMAND sh -c
      "COPPICE_PLANT=${bug} $<TARGET_FILE:fuzz-squeeze> --seeds 0 1500 2>&1 | tail -n 3 |
       awk '/seed [0-9]/ {ran = 1} /seed 1499/ {ended = 1} END {exit !ran || ended}'")
    set_tests_properties(fuzz-squeeze-finds-${bug} PROPERTIES LABELS slow TIMEOUT ${TEST_TIMEOUT_S})
  endforeach()
endif()
coppice_fuzzer(words DEPS machine_trials SEEDS 200)
coppice_fuzzer(x86
  SOURCES x86/computation.cc x86/noise.cc x86/program.cc ${trials}/x86/arena.cc
          ${trials}/../x86/cpu/tests/encodings.cc
  DEPS machine_squeezed SEEDS 2000)
coppice_fuzzer(agent DEPS contest cluster)
coppice_bare_metal(sleepy_guest guests/sleepy_guest.cc)
coppice_fuzzer(divide DEPS cluster machine_testing sleepy_guest SEEDS 200)
coppice_fuzzer(hashes DEPS machine SEEDS 200)
coppice_fuzzer(export DEPS sample_cut store)
coppice_fuzzer(outside DEPS cluster gateway http)
coppice_fuzzer(pack DEPS store)
coppice_fuzzer(environment DEPS environment)
coppice_fuzzer(api SOURCES api/forger.cc api/fuzzed_host.cc DEPS etcd_supervisor host cluster_testing errand_guest
               DAEMON)
# A host looks for its engine beside itself.
add_dependencies(fuzz-api coppice-engine)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/test)
file(CREATE_LINK ../bin/coppice-engine ${PROJECT_BINARY_DIR}/test/coppice-engine SYMBOLIC)

if(COPPICE_FUZZ)
  # A guest's operands come from seeds, so watching comparisons would only cost time.
  foreach(library machine machine_devices machine_float machine_jit machine_memory machine_riscv
                  machine_squeezed machine_trials machine_x86 machine_x86_cpu pages)
    target_compile_options(${library} PRIVATE -fno-sanitize-coverage=trace-cmp)
  endforeach()
  # The engine's confinement looks for the mark that GCC sets.
  target_compile_definitions(engine_core PRIVATE __SANITIZE_ADDRESS__)
endif()
