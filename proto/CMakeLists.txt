find_package(Protobuf REQUIRED)

# pkg_check_modules would ask about twenty questions, and each about gRPC takes two seconds.
if(NOT GRPC_LINK_FLAGS)
  execute_process(COMMAND ${PKG_CONFIG_EXECUTABLE} --libs grpc++ OUTPUT_VARIABLE flags
                  OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(GRPC_LINK_FLAGS ${flags} CACHE INTERNAL "")
endif()
add_library(grpc_libraries INTERFACE)
target_link_libraries(grpc_libraries INTERFACE ${GRPC_LINK_FLAGS})
find_program(GRPC_CPP_PLUGIN grpc_cpp_plugin REQUIRED)

# coppice_proto(NAME FILE [GRPC] [FROM FOLDER] [IMPORTS FILE...] [DEPS ...])
#
# A library of the C++ for FILE, which is relative to FOLDER or to this one, as are its headers.
# The library also has the messages of the IMPORTS.
function(coppice_proto name file)
  cmake_parse_arguments(ARG "GRPC" "FROM" "DEPS;IMPORTS" ${ARGN})
  if(NOT ARG_FROM)
    set(ARG_FROM ${CMAKE_CURRENT_SOURCE_DIR})
  endif()
  set(root ${PROJECT_BINARY_DIR}/generated/${name})
  file(MAKE_DIRECTORY ${root})
  string(REGEX REPLACE "\\.proto$" "" stem ${root}/${file})
  set(outputs ${stem}.pb.cc ${stem}.pb.h)
  set(options --cpp_out=${root})
  if(ARG_GRPC)
    list(APPEND outputs ${stem}.grpc.pb.cc ${stem}.grpc.pb.h)
    list(APPEND options --grpc_out=${root} --plugin=protoc-gen-grpc=${GRPC_CPP_PLUGIN})
    list(APPEND ARG_DEPS grpc_libraries)
  endif()
  set(sources ${ARG_FROM}/${file})
  foreach(import ${ARG_IMPORTS})
    string(REGEX REPLACE "\\.proto$" "" part ${root}/${import})
    list(APPEND outputs ${part}.pb.cc ${part}.pb.h)
    list(APPEND sources ${ARG_FROM}/${import})
  endforeach()
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I${ARG_FROM} -I${PROJECT_SOURCE_DIR}/src ${options} ${sources}
    DEPENDS ${sources})
  add_library(${name} STATIC ${outputs})
  target_include_directories(${name} SYSTEM PUBLIC ${root})
  target_link_libraries(${name} PUBLIC protobuf::libprotobuf ${ARG_DEPS})
endfunction()

coppice_proto(api coppice/v1/coppice.proto GRPC
  IMPORTS
    coppice/v1/backups.proto
    coppice/v1/clusters.proto
    coppice/v1/envelopes.proto
    coppice/v1/errors.proto
    coppice/v1/faults.proto
    coppice/v1/fleet.proto
    coppice/v1/inspection.proto
    coppice/v1/outside.proto
    coppice/v1/tasks.proto
    coppice/v1/users.proto)
# coppice.proto has no message of its own, so nothing else makes the linker take its descriptor.
target_link_options(api INTERFACE LINKER:--undefined=descriptor_table_coppice_2fv1_2fcoppice_2eproto)
coppice_proto(backup_records coppice/backup.proto DEPS api)
coppice_proto(engine_messages coppice/engine.proto DEPS cluster_messages)
coppice_proto(tree_records coppice/tree.proto)
coppice_proto(roll_call_api coppice/roll_call.proto GRPC)
coppice_proto(etcd_api etcd/etcd.proto GRPC)
coppice_proto(task_log_records coppice/task_log.proto DEPS cluster_messages)
coppice_proto(peer_api coppice/peer.proto GRPC DEPS api tree_records task_log_records)

coppice_proto(health_api grpc/health/v1/health.proto GRPC FROM /usr/share/grpc-proto)
coppice_proto(reflection_api grpc/reflection/v1alpha/reflection.proto GRPC FROM /usr/share/grpc-proto)
