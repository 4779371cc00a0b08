add_subdirectory(protocol)

# A static program that runs inside machines, from the sources in the folder of its name.
function(guest_program architecture name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc protocol/*.cc)
  file(GLOB headers CONFIGURE_DEPENDS ${name}/*.h protocol/*.h)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  set(program ${CMAKE_CURRENT_BINARY_DIR}/coppice-${name}-${architecture})
  add_custom_command(OUTPUT ${program}
    COMMAND ${GUEST_CXX_${architecture}} -std=c++20 -O2 -Wall -Wextra -Werror
            -Wno-missing-field-initializers -Wno-restrict -fno-exceptions -flto=auto -static -s
            -Wl,--gc-sections,--build-id=none
            -I${CMAKE_CURRENT_SOURCE_DIR} -I${PROJECT_SOURCE_DIR}/src ${sources} -o ${program}
    DEPENDS ${sources} ${headers}
    COMMENT "Building the guest's ${name} for ${architecture}")
  set(guest_programs ${guest_programs} ${program} PARENT_SCOPE)
endfunction()

foreach(architecture amd64 riscv64)
  guest_program(${architecture} agent)
  guest_program(${architecture} init)
endforeach()
guest_program(amd64 foreign)
add_custom_target(guest_programs DEPENDS ${guest_programs})

add_subdirectory(gateway)
add_subdirectory(image)
add_subdirectory(driver)
add_subdirectory(tests)
