add_subdirectory(float)

coppice_library(machine/riscv
  SOURCES
    boot.cc
    cpu/access.cc
    cpu/compressed.cc
    cpu/csr.cc
    cpu/decode.cc
    cpu/floating_point.cc
    cpu/hart.cc
    cpu/interpreter.cc
    cpu/sv39.cc
    device_tree.cc
    platform.cc
    plic.cc
    registers.cc
    sbi.cc
    translator/assembler.cc
    translator/emit_bits.cc
    translator/emit_float.cc
    translator/emit_integer.cc
    translator/emit_jumps.cc
    translator/emit_memory.cc
    translator/emit_system.cc
    translator/emitter.cc
    translator/region.cc
    translator/routines.cc
    translator/runner.cc
  DEPS machine_devices machine_float machine_jit fdt)

# Otherwise GCC merges the handlers' indirect jumps back into one.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  set_source_files_properties(cpu/interpreter.cc PROPERTIES COMPILE_OPTIONS
    "-fno-gcse;-fno-crossjumping;--param=max-goto-duplication-insns=40")
endif()
