#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "base/status.h"
#include "coppice/engine.pb.h"
#include "engine/blob_server.h"
#include "engine/channel.h"
#include "engine/expectation.h"

namespace coppice {

// The daemon's end of an engine: it starts the child process, and carries requests to it and
// replies and events back. What they mean is in proto/coppice/engine.proto. An engine that says
// what cannot be true is killed. Thread-safe.
//
// All callbacks run on one thread of this object's, in the order in which the engine sent their
// messages. They must not block, and must not destroy this object.
class EngineProcess {
 public:
  using Done = std::function<void(absl::StatusOr<engine::Reply>)>;

  struct Options {
    std::filesystem::path program;  // By default, coppice-engine beside this program.
    uint64_t budget_bytes = 0;      // For the engine and this process together.
    int threads = 0;                // That run guests. By default, one for each CPU.
    bool translate = true;          // False runs everything in the interpreter.
    BlobStore* store = nullptr;     // Required, and must outlive this. Called on other threads.
    std::function<void(engine::Event)> on_event;
    // Called once if the engine ends unasked. Every cluster and cut is then gone. `culprit` is the
    // cluster that crashed it, or 0 if none did.
    std::function<void(absl::Status why, uint64_t culprit)> on_exit;
    // Each line of its standard error, on another thread, and before `on_exit`.
    std::function<void(std::string_view)> on_complaint = [](std::string_view line) {
      fmt::print(stderr, "coppice-engine: {}\n", line);
    };
  };

  static absl::StatusOr<std::unique_ptr<EngineProcess>> Spawn(Options options);

  // Kills the engine. Requests that are still open fail with UNAVAILABLE.
  ~EngineProcess();

  // Never blocks. `done` may be null. The request's id is filled in here. If the engine has already
  // ended, `done` is called before this returns.
  void Call(engine::Request request, Done done);
  // Waits for the reply, so it is not for use in a callback.
  absl::StatusOr<engine::Reply> Call(engine::Request request);

  // For an engine that has stopped answering. It ends as if it had crashed, for the reason given.
  void Kill(std::string why);

  int pid() const { return pid_; }

 private:
  struct Open {
    Expectation expectation;
    Done done;
  };

  EngineProcess(Options options, FileDescriptor socket);
  void Attend(const FileDescriptor& complaints);
  absl::Status ReceiveReport();
  absl::Status Reap();

  const Options options_;
  Channel channel_;
  std::optional<BlobServer> blob_server_;
  int pid_ = 0;

  Mutex mutex_;
  uint64_t last_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, Open> open_ ABSL_GUARDED_BY(mutex_);
  bool closing_ ABSL_GUARDED_BY(mutex_) = false;
  std::string killed_because_ ABSL_GUARDED_BY(mutex_);
  absl::Status ended_ ABSL_GUARDED_BY(mutex_);

  std::jthread receiver_;
};

}  // namespace coppice
