add_library(x86_arena STATIC arena.cc slow_loops.cc)
target_link_libraries(x86_arena PUBLIC machine)

coppice_test(x86_system_test
  SOURCES
    board_test.cc
    breakpoints_test.cc
    interrupts_test.cc
    paging_test.cc
    privilege_test.cc
    slow_loops_test.cc
    translator_test.cc
    turns_test.cc
  DEPS x86_arena SANITIZED)
