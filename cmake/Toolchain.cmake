# Compiler settings, and the libraries that more than one part uses.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  # GCC 12 reports these inside the standard library's own string and optional.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()

# Gain: tests can crash a host at a chosen point, and show that each check catches its planted bug.
# That was not measured; the second build costs 73 s on 32 cores. Off because a stray environment
# variable could then lose a fleet's data. Turn it on only for tests, as `make testing` does
# (journal/two-builds.md).
option(COPPICE_TEST_HOOKS "Compile in the planted bugs and fault points, and build every test" OFF)
if(COPPICE_TEST_HOOKS)
  add_compile_definitions(COPPICE_TEST_HOOKS)
endif()

# Gain: it finds races and memory errors. journal/fuzzing-and-sanitizer-runs.md lists the
# finds. Off because the whole suite then takes hours. Turn it on to check a change to threads or
# lifetimes, as `make sanitize` and `make races` do (journal/sanitizing-a-host.md).
set(COPPICE_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize=")
if(COPPICE_SANITIZE)
  add_compile_options(-fsanitize=${COPPICE_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${COPPICE_SANITIZE})
endif()

# Gain: coverage guides the fuzzers. From nothing, they found 13 of 21 planted bugs in seven minutes.
# Off because it needs Clang and instruments all code. Turn it on after changing the machine or a
# parser, as `make fuzz` does (journal/fuzzing-the-machine.md).
option(COPPICE_FUZZ "Build the targets in fuzz/ for libFuzzer, which needs Clang" OFF)
if(COPPICE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link -Wno-error)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1
                                  ${CCACHE})
endif()
find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold)
endif()

find_program(GUEST_CXX_amd64 x86_64-linux-gnu-g++ REQUIRED)
find_program(GUEST_CXX_riscv64 riscv64-linux-gnu-g++ REQUIRED)
find_program(GUEST_OBJCOPY riscv64-linux-gnu-objcopy REQUIRED)
set(FETCH_QEMU ${PROJECT_SOURCE_DIR}/scripts/fetch-qemu)

find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(GTest REQUIRED)
