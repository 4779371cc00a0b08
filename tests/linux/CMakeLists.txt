coppice_test(linux_test SOURCES linux_test.cc DEPS driver environment store SLOW)
set_property(TEST linux_test PROPERTY PROCESSORS 6)
