coppice_test(linux_test SOURCES linux_test.cc DEPS driver environment SLOW)
set_property(TEST linux_test PROPERTY PROCESSORS 5)
