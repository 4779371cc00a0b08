# Only so that its source keeps compiling. The workloads boot the binary in this folder.
coppice_bare_metal(erratic_guest erratic_guest.cc)

coppice_library(machine_versions SOURCES cluster_workloads.cc machine_workloads.cc workloads.cc
                DEPS cluster contest absl::strings)
target_compile_definitions(machine_versions PUBLIC COPPICE_PINS_DIR="${CMAKE_CURRENT_SOURCE_DIR}")

add_executable(print-pins print_pins.cc)
set_target_properties(print-pins PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(print-pins PRIVATE machine_versions)

coppice_test(pinned_test SHARDS 3 SOURCES pinned_test.cc DEPS machine_versions erratic_guest)
