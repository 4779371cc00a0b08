pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)

coppice_library(store BATCHES 2
  SOURCES
    catalog.cc
    checkpoints.cc
    copier.cc
    delta.cc
    disk_calls.cc
    frame.cc
    hash_list.cc
    pack.cc
    pack_list.cc
    store.cc
    store_check.cc
    store_collect.cc
  DEPS page_files PkgConfig::ZSTD)

coppice_test(store_test SOURCES charging_test.cc failure_test.cc merging_test.cc paging_test.cc sharing_test.cc store_test.cc
  compressing_test.cc delta_test.cc
  DEPS machine store pages_testing SANITIZED)
coppice_test(store_crash_test SOURCES crash_test.cc DEPS store)
