coppice_library(pages
  SOURCES blob.cc epochs.cc footprint.cc hash.cc merkle.cc node_index.cc page_tree.cc pager.cc
          pager_save.cc pool.cc recount.cc slab.cc state_files.cc
  DEPS base OpenSSL::Crypto absl::flat_hash_set absl::inlined_vector)

coppice_test(pages_test SOURCES page_tree_test.cc DEPS pages SANITIZED)

add_subdirectory(files)
