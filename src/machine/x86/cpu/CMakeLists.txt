find_package(zydis REQUIRED)
pkg_check_modules(mpfr REQUIRED IMPORTED_TARGET mpfr>=4.2)

coppice_library(machine/x86/cpu
  SOURCES
    access.cc
    block_cache.cc
    cpu.cc
    decode.cc
    form_cache.cc
    integer/arithmetic.cc
    integer/bits.cc
    integer/branch.cc
    integer/move.cc
    integer/multiply.cc
    integer/shift.cc
    integer/stack.cc
    integer/string.cc
    requirements.cc
    system.cc
    vector/masked_move.cc
    vector/move.cc
    vector/operation.cc
    vector/save_area.cc
    vector/table.cc
    vector/unit.cc
    x87/arithmetic.cc
    x87/control.cc
    x87/host.cc
    x87/image.cc
    x87/transcendental.cc
  DEPS base PkgConfig::mpfr Zydis::Zydis)

add_subdirectory(tests)
