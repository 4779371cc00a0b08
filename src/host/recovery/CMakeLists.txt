coppice_library(host/recovery BATCHES 2
  SOURCES
    checkpoint_policy.cc
    checkpointer.cc
    cluster_table.cc
    cluster_table_groups.cc
    cluster_table_rounds.cc
    environments.cc
    first_boot.cc
    frame_chunks.cc
    lost_clusters.cc
    marked_notes.cc
    notes_file.cc
    page_digests.cc
    pauses.cc
    quarantine.cc
    recorded_frames.cc
    recovery_layer.cc
    replay_data.cc
    replay_queue.cc
    replay_turns.cc
    replayer.cc
    replayer_bookmarks.cc
    rounds.cc
    set_up_downloads.cc
    stalled_replays.cc
    store_maintenance.cc
    store_maintenance_last_copies.cc
    unloader.cc
    unrecorded_clusters.cc
  DEPS host_transfer)

coppice_test(host_recovery_test
  SOURCES
    checkpoint_policy_test.cc
    frame_chunks_test.cc
    replay_queue_test.cc
    replay_turns_test.cc
    rounds_test.cc
  DEPS host_recovery)
