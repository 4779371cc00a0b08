#pragma once

#include "host/cluster/loaded_cluster.h"

namespace coppice::api {

// A stepped cluster's time moves for a streaming task only while a client waits for it, and stops
// at the task's next output. Otherwise a server that someone had started would run its cluster, and
// every fork of it, flat out for ever.
class Attendance {
 public:
  struct Manner {
    bool at_wall_pace = false;
    uint64_t until_bytes = 0;           // Output short of this, in all, does not stop the cluster.
    uint64_t until_consumed_bytes = 0;  // If not 0, the task's taking this much input does.
  };

  Attendance(LoadedCluster& cluster, const TaskRecord& task, Manner manner) : cluster_(cluster) {
    engine::Attend& attend = *request_.mutable_attend();
    attend.set_cluster(cluster.engine_id());
    attend.set_tag(cluster.engine()->NewId());
    attend.set_machine(task.machine());
    attend.set_command(task.command());
    attend.set_at_wall_pace(manner.at_wall_pace);
    attend.set_until_bytes(manner.until_bytes);
    attend.set_until_consumed_bytes(manner.until_consumed_bytes);
    cluster.engine()->Tell(request_);
  }
  Attendance(const Attendance&) = delete;
  Attendance& operator=(const Attendance&) = delete;
  ~Attendance() {
    request_.mutable_attend()->set_stop(true);
    cluster_.engine()->Tell(std::move(request_));
  }

 private:
  LoadedCluster& cluster_;
  engine::Request request_;
};

}  // namespace coppice::api
