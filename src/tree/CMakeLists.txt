find_package(nlohmann_json REQUIRED)

coppice_library(tree
  SOURCES attempt.cc backlog.cc check.cc collector.cc daemon.cc disk_watch.cc disuse.cc etcd.cc etcd_log.cc
          checksum.cc checksum_upgrade.cc etcd_audit.cc etcd_files.cc etcd_progress.cc etcd_quota.cc etcd_roster.cc etcd_snapshot.cc
          input_logs.cc journal.cc local_etcd.cc local_etcd_start.cc local_etcd_supervise.cc
          fleet_id.cc member_marks.cc mirror.cc needs.cc plans.cc recipe.cc registration.cc roll_call.cc standing.cc ticker.cc
          space.cc space_keeper.cc splice.cc store_roots.cc sweep.cc tree.cc versions.cc witness.cc writer.cc
  DEPS base store tls tree_records etcd_api roll_call_api absl::flat_hash_map
       absl::flat_hash_set absl::random_random OpenSSL::SSL
       nlohmann_json::nlohmann_json spdlog::spdlog)

coppice_test(journal_test SOURCES journal_test.cc collector_test.cc disuse_test.cc retention_test.cc splice_test.cc
  attempt_test.cc fleet_id_test.cc plans_test.cc store_roots_test.cc witness_test.cc writer_test.cc
  DEPS tree)
coppice_test(space_test SOURCES space_test.cc DEPS tree)
coppice_test(standing_test SOURCES standing_test.cc etcd_log_test.cc checksum_test.cc DEPS tree)
coppice_test(journal_fault_test SOURCES journal_fault_test.cc DEPS tree SLOW)
