add_executable(engine-load engine_load.cc)
set_target_properties(engine-load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(engine-load PRIVATE engine_testing environment image)

add_subdirectory(pages)
