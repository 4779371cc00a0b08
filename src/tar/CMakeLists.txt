find_package(LibArchive REQUIRED)

coppice_library(tar SOURCES tar_reader.cc DEPS base LibArchive::LibArchive)
