# Only so that its source keeps compiling. The workloads boot the binary in machine_versions/.
coppice_bare_metal(varied_guest varied_guest.cc)

coppice_library(cluster_pins SOURCES workloads.cc DEPS machine_versions)
target_compile_definitions(cluster_pins PUBLIC
                           COPPICE_CLUSTER_PINS_DIR="${CMAKE_CURRENT_SOURCE_DIR}")

add_executable(print-cluster-pins print_pins.cc)
set_target_properties(print-cluster-pins PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(print-cluster-pins PRIVATE cluster_pins)

coppice_test(cluster_pinned_test SOURCES pinned_test.cc DEPS cluster_pins varied_guest)
