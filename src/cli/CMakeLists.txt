find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

coppice_library(cli BATCHES 6
  SOURCES
    backup/backup.cc
    backup/cluster_file.cc
    backup/folder.cc
    backup/hand_over.cc
    backup/marks.cc
    backup/meter.cc
    backup/next_answers.cc
    backup/next_index.cc
    backup/recordings.cc
    backup/restore.cc
    backup/transfer.cc
    backup_commands.cc
    birth_commands.cc
    built_environment.cc
    client.cc
    command_line.cc
    completion.cc
    copy_command.cc
    deployment_commands.cc
    disk_reserve.cc
    doctor_fleet.cc
    doctor_machine.cc
    endpoints.cc
    episode_log.cc
    expose_command.cc
    fault_commands.cc
    fed_command.cc
    fleet_commands.cc
    folder_chunks.cc
    forward_command.cc
    gateway.cc
    group_calls.cc
    host_reports.cc
    host_tool_commands.cc
    host_watch.cc
    init_command.cc
    job_command.cc
    local_files.cc
    local_fleet.cc
    local_fleet_settings.cc
    look_commands.cc
    model_commands.cc
    operations_commands.cc
    output.cc
    outside_commands.cc
    past_commands.cc
    piped_input.cc
    relay.cc
    remote_task.cc
    recording_folder.cc
    run_python.cc
    server_watch.cc
    signals.cc
    suggestions.cc
    task_commands.cc
    transfer_channels.cc
    tree_commands.cc
    tree_drawing.cc
    unpack.cc
    user_command.cc
    user_table.cc
  DEPS api backup_records base convert etcd_supervisor host images store tar tls tree
       CLI11::CLI11 absl::time nlohmann_json::nlohmann_json)
target_compile_definitions(cli PRIVATE COPPICE_VERSION="${PROJECT_VERSION}")

add_executable(coppice main.cc few_grpc_threads.cc steady_waits.cc)
target_link_libraries(coppice PRIVATE cli heap)
add_dependencies(coppice coppice-engine coppice-image)

coppice_test(tree_drawing_test SOURCES tree_drawing_test.cc DEPS cli)
