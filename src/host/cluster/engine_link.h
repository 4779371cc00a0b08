#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "coppice/tree.pb.h"
#include "engine/engine_process.h"
#include "host/rpc/loop.h"

namespace coppice {

class LoadedCluster;

// One engine process, as fibers use it. Once that has ended every call fails with Unavailable, and
// the host makes a new link: so nothing meant for one engine can reach the next.
class EngineLink : public std::enable_shared_from_this<EngineLink> {
 public:
  // It runs on the loop. `culprit` is the node of the tree that crashed the engine, if one did.
  using OnEnd = std::function<void(const absl::Status& why, const std::string& culprit)>;

  static absl::StatusOr<std::shared_ptr<EngineLink>> Start(EngineProcess::Options options,
                                                           OnEnd on_exit);

  // Waits for the reply. By the time that the caller runs again later events may have been handled,
  // so whatever must see the world exactly as of the reply goes in `on_reply`, which must not wait.
  absl::StatusOr<engine::Reply> Call(
      engine::Request request, const std::function<void(const engine::Reply&)>& on_reply = {});
  void Tell(engine::Request request);

  // Call it every kLookForHangsEvery. It kills an engine that has left a question unanswered for
  // kHungAfter. The engine watches its own threads, but not the one that reads requests.
  void KillIfHung();

  // A name for a cluster or a cut.
  uint64_t NewId() { return ++last_id_; }
  // Until the cluster is dropped. `on_lost` is called if the engine ends. `node` is the node of the
  // tree on whose behalf it runs, if any, which answers for its crashes.
  void Listen(uint64_t cluster, std::string node, std::function<void(engine::Event&)> on_event,
              std::function<void(const absl::Status&)> on_lost);
  std::string NodeOf(uint64_t cluster) const;
  // The same for a cut, until it is dropped.
  void NameCut(uint64_t cut, std::string node) { nodes_of_cuts_[cut] = std::move(node); }
  // These are gathered, and sent before the next request or when the loop is next idle.
  void DropCluster(uint64_t cluster);
  void DropRoom(uint64_t room);
  void DropCut(uint64_t cut);
  // Stops listening to a cluster at once, and drops it only when the result ends.
  [[nodiscard]] std::shared_ptr<const void> DropClusterLater(uint64_t cluster);

  // Called when a cluster has requests to the outside that no client may be going to answer. It
  // must not wait.
  std::function<void(LoadedCluster&)> on_held_requests = [](LoadedCluster&) {};

  // What is said of anything that was in an engine that has ended.
  static absl::Status Lost();
  int pid() const { return process_->pid(); }

 private:
  struct Listener {
    std::string node;
    std::function<void(engine::Event&)> on_event;
    std::function<void(const absl::Status&)> on_lost;
  };

  void OnEvent(engine::Event& event);
  std::string OnExit(const absl::Status& why, uint64_t culprit);
  engine::Drop& PendingDrop();
  void SendDrops();

  std::unique_ptr<EngineProcess> process_;
  uint64_t last_id_ = 0;
  std::unordered_map<uint64_t, Listener> listeners_;
  std::unordered_map<uint64_t, std::string> nodes_of_cuts_;
  uint64_t culprit_without_node_ = 0;  // Once the engine has ended.
  engine::Request drops_;
  std::optional<int> looks_unanswered_;  // Since KillIfHung asked.
  int open_recounts_ = 0;
  std::chrono::nanoseconds cpu_at_last_look_{};  // The engine's, during a recount.
};

// A cut that an engine keeps for as long as this exists.
class CutHandle {
 public:
  // Only names it. The caller then asks the engine to make it. `node` is the node of the tree that
  // answers for a crash in the work on it, if any.
  explicit CutHandle(std::shared_ptr<EngineLink> engine, std::string node = "")
      : engine_(std::move(engine)), id_(engine_->NewId()) {
    engine_->NameCut(id_, std::move(node));
  }
  CutHandle(CutHandle&&) = default;
  CutHandle& operator=(CutHandle&& other) noexcept;
  ~CutHandle();

  const std::shared_ptr<EngineLink>& engine() const { return engine_; }
  uint64_t id() const { return id_; }

 private:
  std::shared_ptr<EngineLink> engine_;
  uint64_t id_;
};

tree::Position ToRecord(const engine::Position& position);
engine::Position FromRecord(const tree::Position& position);

}  // namespace coppice
