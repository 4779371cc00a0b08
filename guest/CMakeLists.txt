add_subdirectory(protocol)

# A static program that runs inside machines, from the sources in the folder of its name.
function(guest_program name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc protocol/*.cc)
  file(GLOB headers CONFIGURE_DEPENDS ${name}/*.h protocol/*.h)
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
  set(program ${CMAKE_CURRENT_BINARY_DIR}/coppice-${name})
  add_custom_command(OUTPUT ${program}
    COMMAND ${GUEST_CXX} -std=c++20 -O2 -Wall -Wextra -Werror -Wno-missing-field-initializers
            -Wno-restrict -fno-exceptions -flto=auto -static -s -Wl,--gc-sections,--build-id=none
            -I${CMAKE_CURRENT_SOURCE_DIR} -I${PROJECT_SOURCE_DIR}/src ${sources} -o ${program}
    DEPENDS ${sources} ${headers}
    COMMENT "Building the guest's ${name}")
  add_custom_target(guest_${name} DEPENDS ${program})
endfunction()

guest_program(agent)
guest_program(init)

add_subdirectory(image)
add_subdirectory(driver)
add_subdirectory(tests)
