pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

add_subdirectory(float)

coppice_library(machine
  SOURCES
    board.cc boot.cc code_cache.cc device_tree.cc machine.cc sbi.cc state.cc version.cc
    cpu/access.cc cpu/compressed.cc cpu/csr.cc cpu/decode.cc cpu/floating_point.cc cpu/hart.cc
    cpu/interpreter.cc
    devices/agent_port.cc devices/balloon.cc devices/block.cc devices/net.cc devices/plic.cc
    devices/rng.cc devices/uart.cc devices/virtio.cc devices/virtqueue.cc
    memory/mmu.cc memory/tlb.cc memory/tlb_memory.cc
    translator/assembler.cc translator/code_store.cc translator/emit_bits.cc
    translator/emit_float.cc translator/emit_integer.cc translator/emit_jumps.cc
    translator/emit_memory.cc translator/emit_system.cc translator/emitter.cc translator/region.cc
    translator/routines.cc translator/runner.cc
  DEPS pages machine_float absl::inlined_vector fdt PkgConfig::xxhash)

# The same with caches that can be made tiny: see squeeze.h. A program links one or the other.
add_library(machine_squeezed STATIC EXCLUDE_FROM_ALL)
foreach(property SOURCES INCLUDE_DIRECTORIES INTERFACE_INCLUDE_DIRECTORIES LINK_LIBRARIES
                 INTERFACE_LINK_LIBRARIES)
  get_target_property(value machine ${property})
  set_property(TARGET machine_squeezed PROPERTY ${property} ${value})
endforeach()
target_compile_definitions(machine_squeezed PUBLIC COPPICE_SQUEEZE)

# Otherwise GCC merges the handlers' indirect jumps back into one.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_source_files_properties(cpu/interpreter.cc PROPERTIES COMPILE_OPTIONS
    "-fno-gcse;-fno-crossjumping;--param=max-goto-duplication-insns=40")
endif()

coppice_test(code_store_test SOURCES translator/code_store_test.cc DEPS machine SANITIZED)
coppice_test(runner_test SOURCES translator/runner_test.cc DEPS machine SANITIZED)
coppice_test(tlb_test SOURCES memory/tlb_test.cc DEPS machine SANITIZED)

add_subdirectory(testing)
add_subdirectory(tests)
