find_package(nlohmann_json REQUIRED)

coppice_library(tree BATCHES 4
  SOURCES
    archive_index.cc
    archive_plans.cc
    attempt.cc
    authors.cc
    backlog.cc
    backup_marks.cc
    check.cc
    checkpoint_index.cc
    checksum.cc
    checksum_upgrade.cc
    cold_notes.cc
    cold_plans.cc
    cold_store.cc
    collector.cc
    daemon.cc
    disuse.cc
    etcd.cc
    etcd_membership.cc
    etcd_poll.cc
    etcd_quota.cc
    etcd_version.cc
    etcd_watch.cc
    fleet_id.cc
    history_hold.cc
    indexes.cc
    input_log.cc
    input_queues.cc
    journal.cc
    journal_notes.cc
    labels.cc
    life.cc
    membership.cc
    mirror.cc
    needs.cc
    paged_read.cc
    pending_standbys.cc
    plans.cc
    processors.cc
    protocol.cc
    receipts.cc
    recordings.cc
    registration.cc
    replay_plan.cc
    rollback_detector.cc
    space.cc
    space_keeper.cc
    splice.cc
    store_roots.cc
    sweep.cc
    ticker.cc
    tree.cc
    tree_store.cc
    tree_view.cc
    tree_walk.cc
    turns.cc
    users.cc
    versions.cc
    writer.cc
  DEPS base store tls tree_records etcd_api absl::btree absl::flat_hash_map
       absl::flat_hash_set absl::hash absl::random_random OpenSSL::SSL
       nlohmann_json::nlohmann_json spdlog::spdlog)

coppice_test(journal_test SOURCES journal_test.cc collector_test.cc disuse_test.cc retention_test.cc splice_test.cc
  attempt_test.cc authors_test.cc fleet_id_test.cc plans_test.cc store_roots_test.cc rollback_detector_test.cc writer_test.cc
  etcd_majority_test.cc indexes_test.cc journal_notes_test.cc life_test.cc paged_read_test.cc pending_standbys_test.cc
  DEPS etcd_supervisor SHARDS 3)
coppice_test(turns_test SOURCES turns_test.cc DEPS etcd_supervisor)
coppice_test(cold_store_test SOURCES cold_store_test.cc DEPS etcd_supervisor)
coppice_test(space_test SOURCES etcd_version_test.cc space_test.cc DEPS etcd_supervisor)
coppice_test(checksum_test SOURCES checksum_test.cc DEPS etcd_supervisor)
coppice_test(journal_fault_test SOURCES journal_fault_test.cc DEPS etcd_supervisor SLOW)
