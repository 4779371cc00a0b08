# What a sanitizer must be told, to watch whole hosts (README.md). None is in a release.

# link_into(TARGET SOURCE) puts SOURCE.cc in TARGET, or in every program that links it.
function(link_into target source)
  set(name watch_${source})
  add_library(${name} OBJECT ${source}.cc)
  target_compile_options(${name} PRIVATE -fno-sanitize=all)
  target_link_libraries(${target} PUBLIC $<TARGET_OBJECTS:${name}>)
  add_dependencies(${target} ${name})
endfunction()

link_into(coppice-engine engine_report)
link_into(host fibers)
if(COPPICE_SANITIZE STREQUAL thread)
  link_into(tls grpc)
  link_into(cli resets)
endif()

# It is preloaded into other programs too, which have no sanitizer.
target_compile_options(wrong_clock PRIVATE -fno-sanitize=all)
target_link_options(wrong_clock PRIVATE -fno-sanitize=all)
# With ASan, GCC 12 reports this inside the standard library's own streams.
target_compile_options(cli PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow>)
