coppice_library(images BATCHES 1
  SOURCES
    archive_cache.cc
    buildah.cc
    built_folder.cc
    dockerfile.cc
    ignored_files.cc
    instructions.cc
    layer_keys.cc
    packed_files.cc
    prepared_inputs.cc
    registry.cc
    tool.cc
    translation.cc
  DEPS base environment pages tar)
