# coppice_benchmark(NAME SOURCES ... DEPS ...) makes build/bench/bench-NAME.
function(coppice_benchmark name)
  cmake_parse_arguments(ARG "" "" "SOURCES;DEPS" ${ARGN})
  add_executable(bench-${name} ${ARG_SOURCES})
  target_link_libraries(bench-${name} PRIVATE ${ARG_DEPS})
endfunction()

include_directories(.)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)

set(ready_cut environment_testing page_files store tree_records)
coppice_benchmark(commands SOURCES commands.cc DEPS ${ready_cut})
coppice_benchmark(crowd SOURCES crowd.cc DEPS ${ready_cut})
coppice_benchmark(engine-load SOURCES engine_load.cc DEPS engine_testing environment image)
coppice_benchmark(first-commands SOURCES first_commands.cc DEPS engine ${ready_cut})
coppice_benchmark(generations SOURCES generations.cc DEPS etcd_supervisor)
coppice_benchmark(fleet-simulation DEPS host SOURCES simulation/failures.cc simulation/fleet.cc
  simulation/main.cc simulation/planners.cc simulation/training.cc)
coppice_benchmark(journal SOURCES journal.cc DEPS etcd_supervisor)
coppice_benchmark(links SOURCES links.cc DEPS absl::strings)
coppice_benchmark(paging SOURCES pages/paging.cc DEPS store)
coppice_benchmark(eviction SOURCES pages/eviction.cc DEPS store)
coppice_benchmark(slow-loops SOURCES machine/slow_loops.cc DEPS machine_testing slow_loops x86_arena)
coppice_benchmark(stand-ins SOURCES stand_ins.cc DEPS etcd_supervisor heap)
coppice_benchmark(ways-to-share SOURCES pages/ways_to_share.cc DEPS pages)
coppice_benchmark(windows SOURCES windows.cc DEPS environment_testing)

find_package(nlohmann_json REQUIRED)
add_library(qemu_peer STATIC qemu/qemu_guest.cc qemu/switch.cc)
target_link_libraries(qemu_peer PUBLIC driver environment nlohmann_json::nlohmann_json)
target_compile_definitions(qemu_peer PRIVATE COPPICE_FETCH_QEMU="${FETCH_QEMU}")
coppice_benchmark(qemu-fork SOURCES qemu/fork.cc DEPS qemu_peer)

# The workloads that are compiled, for the guests and for the host.
set(nbody ${CMAKE_CURRENT_BINARY_DIR}/nbody)
foreach(architecture amd64 riscv64)
  add_custom_command(OUTPUT ${nbody}-${architecture} DEPENDS machine/nbody.cc
    COMMAND ${GUEST_CXX_${architecture}} -O2 -static -s ${CMAKE_CURRENT_SOURCE_DIR}/machine/nbody.cc
            -o ${nbody}-${architecture})
endforeach()
add_executable(native-crypto machine/crypto.cc)
target_link_libraries(native-crypto PRIVATE crypto)
set_target_properties(native-crypto PROPERTIES OUTPUT_NAME crypto RUNTIME_OUTPUT_DIRECTORY native)
add_executable(native-nbody machine/nbody.cc)
set_target_properties(native-nbody PROPERTIES OUTPUT_NAME nbody RUNTIME_OUTPUT_DIRECTORY native)

coppice_benchmark(machine SOURCES machine/machine.cc ${nbody}-amd64 ${nbody}-riscv64 DEPS qemu_peer)
add_dependencies(bench-machine native-crypto native-nbody)
target_compile_definitions(bench-machine PRIVATE
  COPPICE_NBODY="${nbody}" COPPICE_NATIVE="$<TARGET_FILE_DIR:native-nbody>")
