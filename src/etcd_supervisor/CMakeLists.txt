coppice_library(etcd_supervisor BATCHES 3
  SOURCES
    catch_up.cc
    copy_audit.cc
    deletion_watch.cc
    disk_watch.cc
    election_state.cc
    etcd_audit.cc
    etcd_database.cc
    etcd_files.cc
    etcd_log.cc
    etcd_log_file.cc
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
  DEPS tree roll_call_api)

set(etcd ${PROJECT_BINARY_DIR}/libexec/etcd)
file(GLOB server_sources CONFIGURE_DEPENDS server/*)
add_custom_command(OUTPUT ${etcd}/etcd
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/fetch-etcd ${etcd}
  DEPENDS ${PROJECT_SOURCE_DIR}/scripts/fetch-etcd ${server_sources}
  COMMENT "Building etcd"
  VERBATIM)
add_custom_target(etcd_server ALL DEPENDS ${etcd}/etcd)
# Whatever can start etcd needs it, but only its link waits, so that the compilers run meanwhile.
set_property(TARGET etcd_supervisor PROPERTY INTERFACE_LINK_DEPENDS ${etcd}/etcd)

coppice_test(etcd_supervisor_test
  SOURCES
    etcd_files_test.cc
    etcd_log_file_test.cc
    etcd_log_test.cc
    election_state_test.cc
    fault_sequences_test.cc
  DEPS etcd_supervisor)
