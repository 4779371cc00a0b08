cmake_minimum_required(VERSION 3.25)
project(coppice VERSION 0.3.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Targets.cmake)

# From the bottom up: each part may use only those before it.
foreach(part
    src/base
    src/pages
    src/machine
    guest
    src/cluster
    proto
    src/engine
    src/store
    src/objects
    src/tls
    src/tar
    src/http
    src/tree
    src/etcd_supervisor
    src/environment
    src/images
    src/convert
    src/host
    src/cli
    model
    python
    tests
    bench)
  add_subdirectory(${part})
endforeach()
if(COPPICE_TEST_HOOKS)
  add_subdirectory(fuzz)
endif()
