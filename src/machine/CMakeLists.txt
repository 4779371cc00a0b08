pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Each is a library, so the build refuses an include from one architecture into another, or from
# what they share into either.
set(parts memory devices jit riscv x86)
foreach(part ${parts})
  add_subdirectory(${part})
endforeach()

coppice_library(machine
  SOURCES
    board.cc
    boot.cc
    code_cache.cc
    machine.cc
    sampler.cc
    self_check.cc
    state.cc
    version.cc
  DEPS machine_riscv machine_x86)

# The same with caches that can be made tiny: see memory/squeeze.h. A program links one or the other.
list(TRANSFORM parts PREPEND machine_ OUTPUT_VARIABLE libraries)
add_library(machine_squeezed STATIC EXCLUDE_FROM_ALL)
target_compile_definitions(machine_squeezed PUBLIC COPPICE_SQUEEZE)
target_include_directories(machine_squeezed PUBLIC ${PROJECT_BINARY_DIR}/include/machine)
foreach(library machine ${libraries})
  get_target_property(folder ${library} SOURCE_DIR)
  get_target_property(sources ${library} SOURCES)
  get_target_property(links ${library} LINK_LIBRARIES)
  list(TRANSFORM sources PREPEND ${folder}/)
  list(REMOVE_ITEM links ${libraries})
  target_sources(machine_squeezed PRIVATE ${sources})
  target_link_libraries(machine_squeezed PUBLIC ${links})
endforeach()

add_subdirectory(testing)
add_subdirectory(tests)
