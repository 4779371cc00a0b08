# coppice_bare_metal(NAME SOURCES...)
#
# Cross-compiles a program for runtime/runtime.h into a kernel that a machine can boot. A test lists
# NAME and machine_testing among its DEPS, and calls BareMetalImage(pool, "NAME").
function(coppice_bare_metal name)
  set(runtime ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/runtime)
  set(stem ${PROJECT_BINARY_DIR}/bare_metal/${name})
  set(flags -std=gnu++20 -O2 -Wall -Wextra -Werror -Wno-missing-field-initializers
            -march=rv64gc_zba_zbb_zbs -mcmodel=medany -mno-relax -fno-pie -fno-exceptions
            -fno-rtti -fno-threadsafe-statics -fno-stack-protector
            -I${PROJECT_SOURCE_DIR}/src -I${PROJECT_SOURCE_DIR})
  file(MAKE_DIRECTORY ${stem}.d)
  set(objects)
  foreach(source ${runtime}/start.S ${runtime}/runtime.cc ${runtime}/virtio.cc
                 ${runtime}/drivers.cc ${runtime}/libc.cc ${ARGN})
    cmake_path(ABSOLUTE_PATH source)
    cmake_path(GET source FILENAME file)
    set(object ${stem}.d/${file}.o)
    add_custom_command(OUTPUT ${object} DEPENDS ${source} DEPFILE ${object}.d
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${GUEST_CXX_riscv64} ${flags} -MD -MF ${object}.d
              -c ${source} -o ${object})
    list(APPEND objects ${object})
  endforeach()
  add_custom_command(OUTPUT ${stem}.bin BYPRODUCTS ${stem}.elf DEPENDS ${objects} ${runtime}/link.ld
    COMMAND ${GUEST_CXX_riscv64} -static -nostdlib -T ${runtime}/link.ld
            -Wl,--build-id=none,--no-warn-rwx-segments ${objects} -lgcc -o ${stem}.elf
    COMMAND ${GUEST_OBJCOPY} -O binary ${stem}.elf ${stem}.bin)
  add_custom_target(${name}_kernel DEPENDS ${stem}.bin)
  add_library(${name} INTERFACE)
  add_dependencies(${name} ${name}_kernel)
endfunction()

# The same for amd64, into NAME.elf, for a program of one file that needs only the drivers.
function(coppice_bare_metal_amd64 name source)
  set(runtime ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/runtime)
  set(kernel ${PROJECT_BINARY_DIR}/bare_metal/${name}.elf)
  cmake_path(ABSOLUTE_PATH source)
  set(sources ${runtime}/amd64.cc ${runtime}/drivers.cc ${runtime}/libc.cc ${runtime}/virtio.cc
              ${source})
  add_custom_command(OUTPUT ${kernel}
    DEPENDS ${sources} ${runtime}/drivers.h ${runtime}/runtime.h ${runtime}/virtio.h
    COMMAND ${GUEST_CXX_amd64} -std=gnu++20 -O2 -Wall -Wextra -Werror
            -Wno-missing-field-initializers -mgeneral-regs-only -mno-red-zone -fno-pie
            -fno-exceptions -fno-rtti -fno-threadsafe-statics -fno-stack-protector
            -I${PROJECT_SOURCE_DIR}/src -static -nostdlib
            -Wl,-z,noseparate-code,-Tdata=0x500000,--build-id=none ${sources} -o ${kernel})
  add_custom_target(${name}_kernel ALL DEPENDS ${kernel})
endfunction()

add_library(machine_testing STATIC bare_metal.cc)
target_link_libraries(machine_testing PUBLIC machine)
target_compile_definitions(machine_testing
  PRIVATE COPPICE_BARE_METAL_DIR="${PROJECT_BINARY_DIR}/bare_metal")
