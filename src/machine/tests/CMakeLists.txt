coppice_bare_metal(cases
  guests/calls.cc guests/cases.cc guests/devices.cc guests/hostile.cc guests/interrupts.cc
  guests/memory.cc guests/tangle.cc guests/traps.cc)
coppice_bare_metal(slow_loops
  guests/cases.cc guests/slow_devices.cc guests/slow_instructions.cc guests/slow_memory.cc)
coppice_bare_metal(user_mode guests/user_mode.cc)

add_library(machine_trials STATIC
  encoding.cc encoding_table.cc float_operands.cc random_program.cc trial.cc)
target_link_libraries(machine_trials PUBLIC machine_testing cases user_mode)

coppice_test(architecture_test SOURCES architecture_test.cc DEPS machine_trials SANITIZED)
coppice_test(machine_test SOURCES machine_test.cc net_test.cc DEPS machine_trials SANITIZED)
coppice_test(runner_test SOURCES kernel_code_test.cc runner_test.cc DEPS machine SANITIZED)
coppice_test(slow_loops_test SOURCES slow_loops_test.cc DEPS machine_trials slow_loops)
if(COPPICE_SANITIZE STREQUAL thread)
  # Only one of these tests has threads, and this sanitizer makes the others take many minutes.
  # So they are left to `make races`.
  set_tests_properties(architecture_test machine_test PROPERTIES LABELS slow TIMEOUT 7200)
  add_test(NAME tangled_test COMMAND architecture_test --gtest_filter=*Tangled*)
  set_tests_properties(tangled_test PROPERTIES LABELS sanitized TIMEOUT ${TEST_TIMEOUT_S}
                       ENVIRONMENT COPPICE_ROUNDS=0.2)
endif()

coppice_test(qemu_agreement_test SOURCES qemu_agreement_test.cc DEPS machine_trials SLOW)
target_compile_definitions(qemu_agreement_test PRIVATE COPPICE_FETCH_QEMU="${FETCH_QEMU}")
set_property(TEST qemu_agreement_test PROPERTY PROCESSORS 10)

add_subdirectory(x86)
