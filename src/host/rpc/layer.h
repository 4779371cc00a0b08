#pragma once

#include <google/protobuf/map.h>

#include <string>

#include "host/rpc/jobs.h"
#include "host/rpc/rpc_server.h"

namespace coppice {

// Host.counters of the API. operations/metrics.cc gives some of them stable names.
using Counters = google::protobuf::Map<std::string, uint64_t>;

// Each folder of the daemon has one Layer, which owns that folder's parts and registers their jobs,
// calls and counters. A layer is given the layers below it, and reaches one above it only through a
// callback. Layers belong to the loop, and last as long as the process.
class Layer {
 public:
  Layer() = default;
  Layer(const Layer&) = delete;
  Layer& operator=(const Layer&) = delete;

  // The engine has started by now. It may wait.
  virtual void StartJobs(Jobs&) {}
  // Every layer's jobs have started by now.
  virtual void Serve(RpcServer&) {}
  virtual void AddCounters(Counters&) {}

 protected:
  ~Layer() = default;
};

}  // namespace coppice
