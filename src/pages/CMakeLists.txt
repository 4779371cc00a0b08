coppice_library(pages
  SOURCES epochs.cc footprint.cc hash.cc merkle.cc page_tree.cc pool.cc slab.cc state_files.cc
  DEPS base OpenSSL::Crypto absl::flat_hash_set)

coppice_test(pages_test SOURCES page_tree_test.cc DEPS pages SANITIZED)
