#pragma once

// Keeps the work of a call that has failed from undoing a later call.
//
//     A client writes a large file. The input enters, and the host crashes.
//     The client is told Unavailable. The cluster is recovered, with the write half done.
//     A second write of that file arrives, from any client.
//
// If the second entered now, the first would finish after it. But the host cannot kill the first,
// since its client may just as well be about to retry. So a later call waits for each task that no
// call attends, until one of these has happened:
// - The task has ended. If it needs no more from its client, a stepped cluster runs for it.
// - It has been killed, at its deadline or as abandoned.
// - Its client has called again. The two calls then overlap, and either may come first.
//
// A command with a request id of the caller's own, and no deadline, holds up nobody. Its caller can
// await it by repeating the call, and may do other things first.

#include <functional>
#include <span>

#include "host/api/cancel.h"

namespace coppice::api {

// How a request's task holds up later calls while no call attends it.
Input::Start::Hold HoldOf(const v1::Task& task, const std::string& request_id,
                          const v1::Deadline& deadline);

enum class Awaited { kAll, kThoseWithDeadlines };

// Waits for the clusters' unattended tasks, as above. It also ends, with no error, when the later
// request's deadline passes, or when that request is cancelled.
absl::Status AwaitUnattendedTasks(std::span<const LoadedClusterPtr> clusters,
                                  const std::string& request_id, const Deadline& deadline,
                                  const std::function<bool()>& has_client,
                                  Awaited awaited = Awaited::kAll);

// While it exists, a call attends a streaming task.
class StreamCall {
 public:
  StreamCall(LoadedCluster& cluster, TaskLog::Task& task);
  StreamCall(const StreamCall&) = delete;
  StreamCall& operator=(const StreamCall&) = delete;
  ~StreamCall();

  // A command's client that has been answered counts as present until a call of its fails, since
  // it makes none while its own reader is slow.
  void NoteAnswered() { is_answered_ = true; }

 private:
  TaskLog::Task& task_;
  bool is_answered_ = false;
};

// The task's client has been heard from, so the calls that wait for the task may go on.
void NoteClientOf(LoadedCluster& cluster, TaskLog::Task& task);

}  // namespace coppice::api
