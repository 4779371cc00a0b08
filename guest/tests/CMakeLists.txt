# The image, init and agent together, in real Linux on our machine.
coppice_test(guest_test
  SOURCES booted_guest.cc careless_root_test.cc command_test.cc power_cycle_test.cc stock_debian_test.cc
          system_test.cc transfer_test.cc
  DEPS driver SLOW)
