pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)

coppice_library(store
  SOURCES catalog.cc checkpoints.cc pack.cc store.cc store_collect.cc
  DEPS page_files PkgConfig::ZSTD)
