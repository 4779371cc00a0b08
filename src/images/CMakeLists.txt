coppice_library(images BATCHES 1
  SOURCES
    archive_cache.cc
    built_folder.cc
    dockerfile.cc
    instructions.cc
    layer_keys.cc
    registry.cc
    tool.cc
  DEPS base environment pages)
