find_package(nlohmann_json REQUIRED)
find_package(yaml-cpp REQUIRED)

coppice_library(convert BATCHES 1
  SOURCES
    compose.cc
    compose_machine.cc
    compose_project.cc
    draft.cc
    kubernetes.cc
    manifests.cc
    piped_files.cc
    project.cc
    served_kinds.cc
    yaml_documents.cc
  DEPS base environment images nlohmann_json::nlohmann_json yaml-cpp)
