add_executable(engine-load engine_load.cc)
set_target_properties(engine-load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(engine-load PRIVATE engine_testing environment image)

add_executable(windows windows.cc)
set_target_properties(windows PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(windows PRIVATE environment_testing)

add_subdirectory(pages)

add_executable(bench-commands commands.cc)
target_link_libraries(bench-commands PRIVATE environment_testing page_files)
set_target_properties(bench-commands PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)

find_package(nlohmann_json REQUIRED)

add_library(qemu_peer STATIC qemu/qemu_guest.cc qemu/switch.cc)
target_include_directories(qemu_peer PUBLIC .)
target_link_libraries(qemu_peer PUBLIC driver environment nlohmann_json::nlohmann_json)
target_compile_definitions(qemu_peer PRIVATE COPPICE_FETCH_QEMU="${FETCH_QEMU}")

set(nbody ${CMAKE_CURRENT_BINARY_DIR}/nbody)
add_custom_command(OUTPUT ${nbody} DEPENDS machine/nbody.cc
  COMMAND ${GUEST_CXX} -O2 -static -s ${CMAKE_CURRENT_SOURCE_DIR}/machine/nbody.cc -o ${nbody})

add_executable(bench-machine machine/machine.cc ${nbody})
add_executable(native-nbody machine/nbody.cc)
set_target_properties(native-nbody PROPERTIES OUTPUT_NAME nbody RUNTIME_OUTPUT_DIRECTORY native)
add_dependencies(bench-machine native-nbody)
target_compile_definitions(bench-machine PRIVATE
  COPPICE_NBODY="${nbody}" COPPICE_NATIVE="$<TARGET_FILE_DIR:native-nbody>")
add_executable(bench-qemu-fork qemu/fork.cc)
foreach(program bench-machine bench-qemu-fork)
  target_link_libraries(${program} PRIVATE qemu_peer)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endforeach()

add_executable(bench-journal journal.cc)
set_target_properties(bench-journal PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(bench-journal PRIVATE tree)
