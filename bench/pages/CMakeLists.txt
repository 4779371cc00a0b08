add_executable(bench-ways-to-share ways_to_share.cc)
target_link_libraries(bench-ways-to-share PRIVATE pages)

add_executable(bench-paging paging.cc)
target_link_libraries(bench-paging PRIVATE store)

set_target_properties(bench-ways-to-share bench-paging
  PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
