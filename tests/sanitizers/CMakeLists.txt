# What a sanitizer must be told, to watch whole hosts (docs/sanitizers.md). None is in a release.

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
