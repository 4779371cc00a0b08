add_library(x86_cpu_trials STATIC
  encodings.cc
  flat_machine.cc
  host_cpu.cc
  open_results.cc
  ordinary_cases.cc
  random_state.cc
  sweep.cc)
set_property(TARGET x86_cpu_trials PROPERTY EXCLUDE_FROM_ALL ON)
target_link_libraries(x86_cpu_trials PUBLIC machine_x86_cpu)
# For Dice, which is a header alone.
target_include_directories(x86_cpu_trials PUBLIC ${PROJECT_BINARY_DIR}/include/machine)

coppice_test(x86_host_agreement_test SOURCES host_agreement_test.cc DEPS x86_cpu_trials)
coppice_test(x86_cpu_test
  SOURCES
    cpu_test.cc
    decode_test.cc
    definitions_test.cc
    scramble_test.cc
    x87_host_test.cc
  DEPS x86_cpu_trials)
