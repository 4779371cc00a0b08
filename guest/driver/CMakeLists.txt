coppice_library(driver SOURCES agent_client.cc guest.cc DEPS image)

add_executable(run-guest main.cc)
set_target_properties(run-guest PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
target_link_libraries(run-guest PRIVATE driver)
