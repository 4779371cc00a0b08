find_package(Boost 1.81 REQUIRED COMPONENTS fiber context)
find_package(nlohmann_json REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(PROMETHEUS REQUIRED IMPORTED_TARGET prometheus-cpp-core)

foreach(part rpc blobs cluster outside transfer recovery cold placement fleet api operations)
  add_subdirectory(${part})
endforeach()

coppice_library(host BATCHES 2
  SOURCES
    host.cc
    life_watch.cc
    loop_watchdog.cc
    preflight.cc
    run.cc
    short_lives.cc
    stopping.cc
  DEPS host_operations host_outside)
