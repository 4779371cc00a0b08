find_package(Boost 1.81 REQUIRED COMPONENTS fiber context)
find_package(spdlog REQUIRED)

coppice_library(host
  SOURCES activity.cc api.cc borrower.cc checkpointer.cc copies.cc create.cc drain.cc engine_link.cc
          environment_cache.cc environment_spreader.cc environments.cc errors.cc event_log.cc
          exec.cc failover.cc fleet.cc fleet_store.cc fork.cc gauge.cc holders.cc host.cc
          input_record.cc inspect.cc lender.cc lifecycle.cc loop.cc pauses.cc peers.cc
          pending_group.cc placement.cc recorder.cc replayer.cc replicator.cc replicator_repair.cc
          reservations.cc resident.cc residents.cc restart.cc router.cc rpc_server.cc run.cc
          scatter.cc seating.cc sources.cc storage.cc store_keeper.cc streams.cc task_log.cc
          tasks.cc upload.cc views.cc waypoint.cc
  DEPS api engine environment peer_api store task_log_records tree Boost::fiber Boost::context
       absl::any_invocable absl::cleanup absl::cord spdlog::spdlog)
add_dependencies(host coppice-engine coppice-image)

coppice_test(task_log_test SOURCES task_log_test.cc DEPS host)
coppice_test(placement_test SOURCES placement_test.cc DEPS host)
