#pragma once

#include <chrono>

#include "host/api/parts.h"

namespace coppice::api {

// Background jobs for the tasks and requests of this host's clusters.

inline constexpr std::chrono::milliseconds kPauseStreamsEvery{100};

// Streams wait for the journal, so its outages must not count towards their tasks' timeouts. Call
// it every kPauseStreamsEvery.
void PauseStreamTimeouts(const InputParts& host, EngineLink& engine);

// Forgets old results, kills the tasks that no client waits for, and keeps streams' deadlines.
absl::Status SweepTasks(const InputParts& host, Rounds::Place& place);

// Gives each new request a revision of etcd by which it was recorded. If that fails, the requests
// are only remembered for longer.
void StampRequestRevisions(const InputParts& host);

}  // namespace coppice::api
