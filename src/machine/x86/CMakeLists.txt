add_subdirectory(cpu)

coppice_library(machine/x86
  SOURCES
    acpi.cc
    boot.cc
    check_program.cc
    elf_kernel.cc
    io_apic.cc
    platform.cc
    registers.cc
    system/access.cc
    system/control_registers.cc
    system/cpuid.cc
    system/events.cc
    system/instructions.cc
    system/local_apic.cc
    system/paging.cc
    system/ports.cc
    system/processor.cc
    system/segments.cc
  DEPS machine_devices machine_x86_cpu)
