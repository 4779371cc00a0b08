coppice_library(page_files SOURCES page_files.cc DEPS pages)

coppice_test(page_files_test SOURCES page_files_test.cc DEPS page_files)
