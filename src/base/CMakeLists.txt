coppice_library(base
  SOURCES fault_point.cc file.cc open_file.cc run_program.cc size.cc invariant.cc
  DEPS absl::status absl::statusor absl::strings absl::function_ref absl::flat_hash_map fmt::fmt
       Threads::Threads)
