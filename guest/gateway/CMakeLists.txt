find_package(Boost 1.81 REQUIRED)

# The gateway uses the OpenSSL of the guest's Debian. OpenSSL's headers are the same for both of its
# processors, so this machine's will do.
set(flags -std=c++20 -O2 -Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-restrict
    -Wno-maybe-uninitialized -Wno-mismatched-new-delete -ffunction-sections -fdata-sections
    -I${PROJECT_SOURCE_DIR}/guest -I${PROJECT_SOURCE_DIR}/src
    -idirafter /usr/include -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE})
set(sources
    ../protocol/frame.cc
    ../protocol/port.cc
    authority.cc
    host_link.cc
    main.cc
    names.cc
    web_server.cc)
file(GLOB headers CONFIGURE_DEPENDS *.h ../protocol/*.h)

foreach(architecture amd64 riscv64)
  set(folder ${CMAKE_CURRENT_BINARY_DIR}/${architecture})
  set(compiler ${GUEST_CXX_${architecture}})
  file(MAKE_DIRECTORY ${folder} ${PROJECT_BINARY_DIR}/share/coppice/gateway)
  set(parts)
  foreach(source ${sources})
    get_filename_component(name ${source} NAME_WE)
    add_custom_command(OUTPUT ${folder}/${name}.o
      COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${compiler} ${flags}
              -ffile-prefix-map=${PROJECT_SOURCE_DIR}=.
              -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${folder}/${name}.o
      DEPENDS ${source} ${headers})
    list(APPEND parts ${folder}/${name}.o)
  endforeach()
  foreach(library ${OPENSSL_SSL_LIBRARY} ${OPENSSL_CRYPTO_LIBRARY})
    get_filename_component(name ${library} NAME)
    add_custom_command(OUTPUT ${folder}/${name}.3
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/stub-library ${compiler} ${library} ${folder}/${name}.3
      DEPENDS stub-library)
    list(APPEND parts ${folder}/${name}.3)
  endforeach()
  set(program ${PROJECT_BINARY_DIR}/share/coppice/gateway/${architecture})
  add_custom_command(OUTPUT ${program}
    COMMAND ${compiler} -s -static-libstdc++ -static-libgcc
            -Wl,--gc-sections,--build-id=none,-z,now ${parts} -o ${program}
    DEPENDS ${parts}
    COMMENT "Building the gateway for ${architecture}")
  # What stands in for the machines' container runtimes.
  set(trust ${PROJECT_SOURCE_DIR}/guest/trust/main.cc)
  add_custom_command(OUTPUT ${program}-trust
    COMMAND ${compiler} ${flags} -s -static -Wl,--gc-sections,--build-id=none ${trust}
            -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -o ${program}-trust
    DEPENDS ${trust} ../protocol/gateway.h)
  list(APPEND programs ${program} ${program}-trust)
endforeach()
add_custom_target(gateway_programs DEPENDS ${programs})

# The fuzzer uses the first. The second only tells clang-tidy how to read the other sources.
coppice_library(gateway SOURCES names.cc DEPS protocol)
add_library(gateway_on_host OBJECT EXCLUDE_FROM_ALL authority.cc host_link.cc main.cc web_server.cc
            ../trust/main.cc)
target_link_libraries(gateway_on_host PRIVATE base gateway Boost::headers OpenSSL::SSL)
