# Also compiled into the programs that run inside machines, so it uses the standard library alone.
coppice_library(protocol SOURCES frame.cc identity.cc messages.cc)

coppice_test(protocol_test SOURCES frame_test.cc identity_test.cc messages_test.cc
             DEPS protocol SANITIZED)
