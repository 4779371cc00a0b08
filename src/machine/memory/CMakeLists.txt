coppice_library(machine/memory
  SOURCES
    tlb.cc
    tlb_memory.cc
  DEPS pages absl::flat_hash_map)

coppice_test(tlb_test SOURCES tlb_test.cc DEPS machine_memory SANITIZED)
