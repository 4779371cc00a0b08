coppice_library(etcd_supervisor BATCHES 3
  SOURCES
    catch_up.cc
    deletion_watch.cc
    disk_watch.cc
    election_state.cc
    etcd_audit.cc
    etcd_database.cc
    etcd_files.cc
    etcd_log.cc
    etcd_program.cc
    etcd_progress.cc
    etcd_roster.cc
    etcd_snapshot.cc
    file_keeper.cc
    local_etcd.cc
    local_etcd_start.cc
    local_etcd_supervise.cc
    member_marks.cc
    roll_call.cc
    snapshot_watch.cc
  DEPS tree roll_call_api)

coppice_test(etcd_supervisor_test
  SOURCES
    etcd_files_test.cc
    etcd_log_test.cc
    election_state_test.cc
    fault_sequences_test.cc
  DEPS etcd_supervisor)
