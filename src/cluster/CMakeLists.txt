find_package(Protobuf REQUIRED)
pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})

# Libraries of their own, for those who carry inputs and outputs but run no machine.
foreach(name frames messages saved)
  add_custom_command(
    OUTPUT ${generated}/cluster/${name}.pb.cc ${generated}/cluster/${name}.pb.h
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated}
            cluster/${name}.proto
    DEPENDS ${name}.proto)
  add_library(cluster_${name} STATIC ${generated}/cluster/${name}.pb.cc)
  target_include_directories(cluster_${name} SYSTEM PUBLIC ${generated})
  target_link_libraries(cluster_${name} PUBLIC protobuf::libprotobuf)
endforeach()
target_link_libraries(cluster_saved PUBLIC cluster_messages)

coppice_library(cluster
  SOURCES
    agent_channel.cc
    agent_monitor.cc
    byte_queue.cc
    cluster.cc
    console_log.cc
    cut.cc
    cut_files.cc
    frame_log.cc
    gateway.cc
    initramfs.cc
    input_versions.cc
    long_script.cc
    member.cc
    parallel_replay.cc
    pending_digest.cc
    planted_bugs.cc
    request.cc
    shape.cc
    switch.cc
  DEPS base cluster_frames cluster_messages cluster_saved machine pages protocol PkgConfig::ZSTD)

coppice_bare_metal(restless_guest testing/restless_guest.cc)
coppice_bare_metal(token_guest testing/token_guest.cc)
add_library(cluster_testing STATIC testing/clusters.cc)
target_link_libraries(cluster_testing PUBLIC cluster machine_testing)

coppice_test(cluster_test SOURCES agent_channel_test.cc byte_queue_test.cc cluster_test.cc
             cpu_speed_test.cc faults_test.cc parallel_replay_test.cc switch_test.cc
             DEPS cluster_testing restless_guest x86_arena SANITIZED)
coppice_test(exactly_once_test SOURCES exactly_once_test.cc DEPS cluster_testing token_guest SLOW)
set_property(TEST exactly_once_test PROPERTY PROCESSORS 12)
