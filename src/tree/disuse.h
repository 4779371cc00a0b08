#pragma once

#include <chrono>
#include <map>
#include <string>

#include "tree/mirror.h"
#include "tree/writer.h"

namespace coppice::tree {

// Forgets the environments that have had no cluster for a long time, and the hosts that have been
// drained and down for as long. An ephemeral host that is down has a limit of its own. Time counts
// from when this process first saw them so.
class Disuse {
 public:
  Disuse(const Mirror& mirror, Writer& writer, std::string host, std::chrono::milliseconds limit,
         std::chrono::milliseconds ephemeral_limit)
      : mirror_(mirror),
        writer_(writer),
        host_(std::move(host)),
        limit_(limit),
        ephemeral_limit_(ephemeral_limit) {}

  // Every host keeps count, so that one that takes over the upkeep need not begin again.
  void Observe();
  absl::Status ForgetOverdue();

 private:
  using DueAt = std::map<std::string, std::chrono::steady_clock::time_point>;

  const Mirror& mirror_;
  Writer& writer_;
  const std::string host_;
  const std::chrono::milliseconds limit_;
  const std::chrono::milliseconds ephemeral_limit_;

  DueAt environments_;  // By name.
  DueAt hosts_;
};

}  // namespace coppice::tree
