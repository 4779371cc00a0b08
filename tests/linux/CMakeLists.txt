coppice_test(linux_test SOURCES linux_test.cc DEPS driver environment store SLOW)
set_property(TEST linux_test PROPERTY PROCESSORS 6)
coppice_test(amd64_test SOURCES amd64_test.cc DEPS image SLOW)
