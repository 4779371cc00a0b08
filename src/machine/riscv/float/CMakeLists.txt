add_library(machine_float STATIC float.cc)
target_include_directories(machine_float PRIVATE ${PROJECT_BINARY_DIR}/include/machine_riscv)
target_compile_options(machine_float PRIVATE -ffp-contract=off -fno-math-errno)
