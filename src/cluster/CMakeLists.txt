# Apart from the rest, for those who carry inputs and outputs but run no machine.
find_package(Protobuf REQUIRED)
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated})
add_custom_command(
  OUTPUT ${generated}/cluster/messages.pb.cc ${generated}/cluster/messages.pb.h
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated}
          cluster/messages.proto
  DEPENDS messages.proto)
add_library(cluster_messages STATIC ${generated}/cluster/messages.pb.cc)
target_include_directories(cluster_messages SYSTEM PUBLIC ${generated})
target_link_libraries(cluster_messages PUBLIC protobuf::libprotobuf)
