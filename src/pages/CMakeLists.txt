pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)

coppice_library(pages
  SOURCES
    blob.cc
    chunk_addresses.cc
    compressed_pages.cc
    epochs.cc
    footprint.cc
    hash.cc
    holes.cc
    ledger.cc
    merkle.cc
    node_index.cc
    page_tree.cc
    pager.cc
    pager_compress.cc
    pager_diff.cc
    pager_evict.cc
    pager_patch.cc
    pager_save.cc
    pager_share.cc
    pager_warm.cc
    pool.cc
    recount.cc
    sha256_lanes.cc
    slab.cc
    state_files.cc
  DEPS base OpenSSL::Crypto PkgConfig::ZSTD absl::flat_hash_map absl::flat_hash_set
       absl::inlined_vector)

add_library(pages_testing STATIC testing/model.cc)
target_link_libraries(pages_testing PUBLIC pages GTest::gtest)

coppice_test(pages_test SOURCES merkle_test.cc page_tree_test.cc pool_test.cc
             DEPS pages_testing SANITIZED)

add_subdirectory(files)
