find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

coppice_library(cli
  SOURCES client.cc command_line.cc deployment_commands.cc fleet_commands.cc
          fault_commands.cc folder_chunks.cc local_fleet.cc mcp_command.cc
          look_commands.cc output.cc remote_task.cc task_commands.cc transfer_commands.cc
          tree_commands.cc tree_drawing.cc
  DEPS api base host tls tree CLI11::CLI11 absl::time nlohmann_json::nlohmann_json)
target_compile_definitions(cli PRIVATE COPPICE_VERSION="${PROJECT_VERSION}")

add_executable(coppice main.cc few_grpc_threads.cc steady_waits.cc)
target_link_libraries(coppice PRIVATE cli heap)

coppice_test(tree_drawing_test SOURCES tree_drawing_test.cc DEPS cli)
