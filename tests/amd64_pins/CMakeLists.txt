set(fuzzer ${PROJECT_SOURCE_DIR}/fuzz/x86)
coppice_library(amd64_pins SOURCES workloads.cc ${fuzzer}/computation.cc ${fuzzer}/program.cc
                DEPS machine_versions x86_arena x86_cpu_trials)
target_compile_definitions(amd64_pins PUBLIC COPPICE_AMD64_PINS_DIR="${CMAKE_CURRENT_SOURCE_DIR}")

add_executable(x86-digests print_digests.cc)
set_target_properties(x86-digests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(x86-digests PRIVATE amd64_pins)

coppice_test(amd64_pinned_test SOURCES pinned_test.cc DEPS amd64_pins)
