# coppice_unity(TARGET BATCHES) compiles the target's sources as that many translation units, since
# most of a file's time goes on the headers that it shares with the others (journal/a-faster-ci.md).
#
# A file's batch depends only on its own name, so adding a file moves no other. The local names of
# the target's files must differ.
#
# CMake's own UNITY_BUILD includes by absolute path, so checkouts would share nothing in ccache. It
# also leaves the sources out of the compilation database.
function(coppice_unity target batches)
  get_target_property(sources ${target} SOURCES)

  # Never built. It gives clang-tidy and editors a command for each source.
  add_library(${target}_by_file OBJECT EXCLUDE_FROM_ALL ${sources})
  foreach(property COMPILE_DEFINITIONS COMPILE_OPTIONS INCLUDE_DIRECTORIES)
    set_property(TARGET ${target}_by_file PROPERTY ${property}
                 $<TARGET_PROPERTY:${target},${property}>)
  endforeach()
  get_target_property(libraries ${target} LINK_LIBRARIES)
  target_link_libraries(${target}_by_file PRIVATE ${libraries})

  set(folder ${PROJECT_BINARY_DIR}/unity)
  set(units)
  foreach(source ${sources})
    string(MD5 hash ${source})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR batch "0x${hash} % ${batches}")
    file(RELATIVE_PATH path ${folder} ${CMAKE_CURRENT_SOURCE_DIR}/${source})
    string(APPEND text_of_${target}_${batch}.cc "#include \"${path}\"\n")
    list(APPEND units ${target}_${batch}.cc)
  endforeach()
  list(REMOVE_DUPLICATES units)
  foreach(unit ${units})
    file(CONFIGURE OUTPUT ${folder}/${unit} CONTENT "${text_of_${unit}}")
  endforeach()
  list(TRANSFORM units PREPEND ${folder}/)
  set_property(TARGET ${target} PROPERTY SOURCES ${units})
  # GCC takes an included source for a header, in which a class may hold no local type.
  set_property(SOURCE ${units} PROPERTY COMPILE_OPTIONS
               $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()
