coppice_library(images BATCHES 1
  SOURCES
    archive_cache.cc
    buildkit.cc
    built_folder.cc
    dockerfile.cc
    layout.cc
    packed_files.cc
    registry.cc
    tool.cc
  DEPS base environment pages tar)

set(buildkit ${PROJECT_BINARY_DIR}/libexec/buildkit)
add_custom_command(OUTPUT ${buildkit}/buildctl ${buildkit}/buildkitd
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/fetch-buildkit ${buildkit}
  DEPENDS ${PROJECT_SOURCE_DIR}/scripts/fetch-buildkit
  COMMENT "Building BuildKit"
  VERBATIM)
add_custom_target(buildkit ALL DEPENDS ${buildkit}/buildctl ${buildkit}/buildkitd)
