add_executable(engine-load engine_load.cc)
set_target_properties(engine-load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(engine-load PRIVATE engine_testing environment image)

add_subdirectory(pages)

add_executable(bench-commands commands.cc)
target_link_libraries(bench-commands PRIVATE environment_testing page_files)
set_target_properties(bench-commands PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test)
