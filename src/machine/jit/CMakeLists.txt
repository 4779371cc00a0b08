coppice_library(machine/jit
  SOURCES
    assembler.cc
    code_store.cc
    emitter.cc
    routine_writer.cc
  DEPS machine_memory absl::flat_hash_set)

coppice_test(code_store_test SOURCES code_store_test.cc DEPS machine_jit SANITIZED)
