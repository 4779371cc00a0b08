#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <unordered_map>

#include "host/cluster/digest_trail.h"
#include "host/cluster/engine_link.h"
#include "host/cluster/held_request.h"
#include "host/cluster/task_log.h"
#include "tree/input_log.h"

namespace coppice {

// Whether the input starts a command whose client waits for it to end.
inline bool StartsAwaitedCommand(const Input& input) {
  return input.has_start() && !input.start().background();
}

// A cluster that is in this host's engine. It passes each input that the engine stamps to the
// journal, and each output to its task log.
//
// A loaded cluster is only a cache of what the journal says. When the engine ends so does it, for
// good: whoever was using it gets an error, and the cluster is rebuilt as another.
class LoadedCluster : public std::enable_shared_from_this<LoadedCluster> {
 public:
  // Empty until the engine has taken the input or refused it.
  using Receipt = std::shared_ptr<const std::optional<absl::Status>>;

  // Only names it. The caller then asks the engine to start it.
  LoadedCluster(std::shared_ptr<EngineLink> engine, tree::InputLog& journal, tree::Life life);
  // One that is no node of the tree, and whose inputs are not recorded. If it crashes the engine,
  // that counts against `on_behalf_of`.
  explicit LoadedCluster(std::shared_ptr<EngineLink> engine,
                         const tree::ClusterId& on_behalf_of = "");
  LoadedCluster(const LoadedCluster&) = delete;
  LoadedCluster& operator=(const LoadedCluster&) = delete;
  ~LoadedCluster();

  const tree::Life& life() const { return life_; }
  const tree::ClusterId& id() const { return life_.id; }
  const std::shared_ptr<EngineLink>& engine() const { return engine_; }
  uint64_t engine_id() const { return engine_id_; }
  // The sizes of its inputs and outputs so far.
  uint64_t received_bytes() const { return received_bytes_; }
  uint64_t sent_bytes() const { return sent_bytes_; }
  // Whether it has been offered an awaited command since it was loaded.
  bool has_had_command() const { return has_had_command_; }
  // What the daemon has put in the store for it, and has copied to other hosts.
  uint64_t stored_input_bytes() const { return stored_input_bytes_; }
  uint64_t copied_bytes() const { return copied_bytes_; }
  void NoteStoredInput(uint64_t bytes) { stored_input_bytes_ += bytes; }
  void NoteCopied(uint64_t bytes) { copied_bytes_ += bytes; }
  TaskLog& tasks() { return tasks_; }
  // The requests to the outside that its clock is known to be waiting for.
  const HeldRequests& held_requests() const { return held_requests_; }
  // Only for one that is no node of the tree: the user whose recordings its downloads are in.
  void UseRecordingsOf(std::string user) { recordings_of_ = std::move(user); }
  const std::string& recordings_of() const { return recordings_of_; }
  // The id of the client that serves the request's origin, or null.
  const std::string* ServerOf(const HeldRequest& request) const;
  // They end with this object, since a recovery may stop short of them and take another path.
  DigestTrail& digests() { return digests_; }
  // Those that a cut would have had. None for a moment before the cluster came into this engine.
  engine::AgentStalls StallsAt(const tree::Position& moment) const;
  // Whether the engine began a digest when a command ended at position(). Only then may it be
  // awaited.
  bool HasDigestOfResult() const;
  absl::StatusOr<tree::PagesDigest> AwaitDigestOfResult();
  // The task log's count of changes when the record of a fork last took in its requests.
  std::optional<uint64_t> changes_at_fork() const { return changes_at_fork_; }
  void NoteFork(uint64_t changes) { changes_at_fork_ = changes; }
  // Notified of every event, and when it opens or ends.
  Condition& changed() { return changed_; }

  // Has it add its id to the list when it next opens, ends, or deals with the engine. It does so
  // once, and again after each ReportNextStir.
  using StirList = std::vector<tree::ClusterId>;
  void ReportStirsTo(std::shared_ptr<StirList> list) { stir_list_ = std::move(list); }
  void ReportNextStir() { has_reported_stir_ = false; }
  void Stir() {
    if (stir_list_ && !std::exchange(has_reported_stir_, true)) stir_list_->push_back(id());
  }

  // Others may use it once it is open, and until it ends.
  void Open();
  void End(absl::Status why);
  // The same, but the engine keeps it, paused, for as long as the result lasts.
  [[nodiscard]] std::shared_ptr<const void> EndButKeepPages(absl::Status why);
  // Ends it because a page is in neither RAM nor the store, and returns status().
  absl::Status LosePage(absl::string_view why);
  bool is_open() const { return opened_ && status_.ok(); }
  std::optional<WallClock::time_point> opened() const { return opened_; }
  const absl::Status& status() const { return status_; }

  // A cluster that has just been recovered lags while it fetches its pages. Its clients have waited
  // already, so for a few seconds their commands do not wait for it to catch up.
  void NoteRecovered() { recovered_ = WallClock::now(); }
  bool WasJustRecovered() const;

  // Whether the engine was last told to pause it, to resume it, or to make room for that.
  engine::Control::Run last_told() const { return last_told_; }
  void Tell(engine::Control::Run run, engine::Control& request);
  // Tells the engine of every exposed port. It does not wait.
  void WatchListeners();
  // Lets the cluster run for this much more guest time, though that listener has a call open.
  void LendTime(const TaskRecord& listener, std::chrono::nanoseconds lease);

  // An engine request about this cluster. If the cluster ends first, the error says why it did.
  absl::StatusOr<engine::Reply> Call(
      engine::Request request, const std::function<void(const engine::Reply&)>& on_reply = {});

  // Adds an input to a request that the caller then sends. `blob` is its hash, if it is in the
  // store.
  Receipt Offer(std::string request_id, Input input, std::string blob, engine::Submit& submit,
                uint64_t request_digest = 0);

  // The latest point that it is known to have reached. All the inputs up to it have been appended.
  const tree::Position& position() const { return position_; }
  void Reached(const tree::Position& position);
  // An advance runs on to the end of a window. The length is zero until Control has read it.
  uint64_t window_ns() const { return window_ns_; }
  void NoteWindow(uint64_t window_ns) { window_ns_ = window_ns; }
  // Queues position() for the journal. After the next sync, no recovery stops short of it.
  absl::Status Reveal();

  // An unrecorded cluster withholds its inputs from the journal until it is cut or revealed, or
  // they grow large. So one that is only asked questions and then pruned costs the journal nothing,
  // and one that is forked or exported has its whole history.
  bool is_recorded() const { return is_recorded_; }
  void set_recorded(bool is_recorded) { is_recorded_ = is_recorded; }
  // If the journal refuses one, the cluster ends.
  void AppendWithheld();

  // What is counted in wall time goes into the journal, so that a move or a recovery goes on from
  // there. The time in which no host had the cluster is not counted.
  struct StreamDeadline {
    uint64_t allowed_us = 0;
    WallClock::time_point at;
  };
  using StreamDeadlines = std::map<std::pair<uint32_t, uint64_t>, StreamDeadline>;
  StreamDeadlines& stream_deadlines() { return stream_deadlines_; }  // By machine and command.
  // Takes in whether its idle limit has stopped its clock, and queues that if it is news.
  absl::Status NoteIdleness(const engine::ClusterStatus& status);
  // Whether that is so at position(), as far as is known.
  bool is_idle() const { return idle_at_ == tree::KeyOf(position_); }
  // An advance begins while the tree, at this revision, has the cluster paused.
  absl::Status NoteAdvanceInPause(const std::string& request_id, int64_t revision);
  // The unfinished advances that a pause ends, if it was recorded at this revision.
  std::vector<std::string> AdvancesBefore(int64_t revision) const;
  absl::Status RecordTimers();
  void RestoreTimers(const tree::Timers& timers);

  // Has the engine charge the cluster for what the daemon holds for it, if that has changed.
  // `acknowledged` is as in engine::Charge.
  void ReportCharge(uint64_t acknowledged = 0);

 private:
  struct Offered {
    std::string request_id;
    Input input;
    std::string blob;
    std::shared_ptr<std::optional<absl::Status>> receipt;
    uint64_t request_digest = 0;
  };

  // Where the last whole window ended. An advance to a later instant is unfinished.
  uint64_t StartOfWindowNs() const;
  void OnEvent(engine::Event& event);
  void NoteDigest(const engine::PagesDigest& digest);
  void CancelUnanswered(const engine::Event& event);
  void NoteStalls(const engine::AgentStalls& stalls);
  const engine::AgentStalls& RememberStalls();  // As those of the present position.
  void Record(Offered& offered);

  const std::shared_ptr<EngineLink> engine_;
  const uint64_t engine_id_;
  tree::InputLog* journal_ = nullptr;
  tree::Life life_;
  bool is_recorded_ = true;
  std::vector<tree::Input> withheld_;
  size_t withheld_bytes_ = 0;

  std::optional<WallClock::time_point> opened_;
  std::optional<WallClock::time_point> recovered_;
  engine::Control::Run last_told_ = engine::Control::PAUSE;
  absl::Status status_;
  tree::Position position_;
  uint64_t window_ns_ = 0;
  std::optional<tree::PositionKey> idle_at_;
  StreamDeadlines stream_deadlines_;
  tree::Timers agent_stalls_;  // Only that part of them.
  std::map<tree::PositionKey, engine::AgentStalls> past_stalls_;
  std::vector<tree::Timers::Advance> advances_in_pause_;
  TaskLog tasks_;
  HeldRequests held_requests_;
  std::string recordings_of_;
  DigestTrail digests_;
  std::shared_ptr<tree::PagesDigest> digest_of_result_;  // Its hashes are empty until they come.
  std::optional<uint64_t> changes_at_fork_;
  uint64_t received_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  bool has_had_command_ = false;
  uint64_t stored_input_bytes_ = 0;
  uint64_t copied_bytes_ = 0;
  std::unordered_map<uint64_t, Offered> offered_;  // By tag.
  uint64_t offered_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  std::shared_ptr<StirList> stir_list_;
  bool has_reported_stir_ = false;
  Condition changed_;
};

using LoadedClusterPtr = std::shared_ptr<LoadedCluster>;

std::vector<LoadedClusterPtr> RecordedAmong(std::span<const LoadedClusterPtr> clusters);

// Pauses or resumes them all, or none. With RUN_UNCHANGED it only brings their positions up to
// date. Only RESERVE may be refused for want of memory.
absl::Status Control(std::span<const LoadedClusterPtr> clusters, engine::Control::Run run);

}  // namespace coppice
