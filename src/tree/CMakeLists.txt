find_package(spdlog REQUIRED)

coppice_library(tree
  SOURCES check.cc collector.cc daemon.cc etcd.cc input_logs.cc journal.cc local_etcd.cc mirror.cc
          needs.cc plans.cc recipe.cc registration.cc tree.cc writer.cc
  DEPS base tls tree_records etcd_api absl::random_random spdlog::spdlog)
