find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)

coppice_library(environment BATCHES 1
  SOURCES
    container_archive.cc
    date.cc
    environment.cc
    environment_file.cc
    image_name.cc
    image_steps.cc
    machines.cc
    outside.cc
    set_up.cc
    step_budget.cc
    table.cc
  DEPS base cluster http pages tar absl::time nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus)
add_dependencies(environment gateway_programs)

# Programs find the bundled environments relative to their own path.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/coppice)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/environments ${PROJECT_BINARY_DIR}/share/coppice/environments
     SYMBOLIC)

coppice_test(environment_test SOURCES environment_test.cc DEPS environment)

add_library(environment_testing STATIC testing/in_process.cc)
target_link_libraries(environment_testing PUBLIC environment cluster_testing image)

coppice_test(set_up_test SOURCES set_up_test.cc DEPS environment_testing SLOW)
