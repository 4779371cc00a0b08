# The daemon's end.
coppice_library(engine SOURCES channel.cc engine_process.cc DEPS base engine_messages)
