#include "host/cluster/loaded_cluster.h"

#include <spdlog/spdlog.h>

#include "base/cause.h"
#include "base/fault_point.h"
#include "cluster/shape.h"
#include "host/cluster/input_record.h"

namespace coppice {
namespace {

// A smaller change in what the daemon holds for a cluster is not worth a message to the engine.
constexpr uint64_t kChargeStepBytes = 64_KiB;
// Enough for all of a judge's commands.
constexpr size_t kMaxWithheldBytes = 256_KiB;
constexpr std::chrono::seconds kWarmsUpWithin{3};

// Between the engine's form and the journal's.
void CopyStall(const auto& from, auto& to) {
  to.set_machine(from.machine());
  to.set_place(from.place());
  to.set_since_ns(from.since_ns());
  to.set_in_doubt(from.in_doubt());
}

}  // namespace

LoadedCluster::LoadedCluster(std::shared_ptr<EngineLink> engine, tree::InputLog& journal,
                             tree::Life life)
    : LoadedCluster(std::move(engine), life.id) {
  journal_ = &journal;
  life_ = std::move(life);
}

LoadedCluster::LoadedCluster(std::shared_ptr<EngineLink> engine,
                             const tree::ClusterId& on_behalf_of)
    : engine_(std::move(engine)), engine_id_(engine_->NewId()) {
  engine_->Listen(
      engine_id_, on_behalf_of, [this](engine::Event& event) { OnEvent(event); },
      [this](const absl::Status& why) { End(why); });
}

LoadedCluster::~LoadedCluster() { engine_->DropCluster(engine_id_); }

void LoadedCluster::Open() {
  opened_ = WallClock::now();
  Stir();
  changed_.Notify();
}

void LoadedCluster::End(absl::Status why) {
  if (!status_.ok()) return;
  status_ = std::move(why);
  Stir();
  engine_->DropCluster(engine_id_);
  for (auto& [tag, offered] : offered_) *offered.receipt = status_;
  offered_.clear();
  changed_.Notify();
}

std::shared_ptr<const void> LoadedCluster::EndButKeepPages(absl::Status why) {
  engine::Request pause;
  Tell(engine::Control::PAUSE, *pause.mutable_control());
  engine_->Tell(std::move(pause));
  std::shared_ptr<const void> pages = engine_->DropClusterLater(engine_id_);
  End(std::move(why));
  return pages;
}

bool LoadedCluster::WasJustRecovered() const {
  return recovered_ && WallClock::now() < *recovered_ + kWarmsUpWithin;
}

absl::Status LoadedCluster::LosePage(absl::string_view why) {
  spdlog::warn("cluster {} lost a page, and will be recomputed from its journal: {}", id(),
               std::string(why));
  const std::string advice =
      fmt::format("cluster {} lost a page, and is being recovered. Send the request again", id());
  End(WithCause(absl::UnavailableError(advice), Cause::kPageLost));
  return status_;
}

void LoadedCluster::WatchListeners() {
  for (const TaskRecord* task : tasks().Listeners()) LendTime(*task, {});
}

void LoadedCluster::LendTime(const TaskRecord& listener, std::chrono::nanoseconds lease) {
  engine::Request request;
  engine::WatchListener& watch = *request.mutable_watch_listener();
  watch.set_cluster(engine_id_);
  watch.set_machine(listener.machine());
  watch.set_command(listener.command());
  watch.set_lease_ns(lease.count());
  engine_->Tell(std::move(request));
}

void LoadedCluster::Tell(engine::Control::Run run, engine::Control& request) {
  Stir();
  request.set_run(run);
  request.set_admitted(run == engine::Control::RESUME);
  request.add_clusters(engine_id_);
  if (run != engine::Control::RUN_UNCHANGED) last_told_ = run;
}

absl::StatusOr<engine::Reply> LoadedCluster::Call(
    engine::Request request, const std::function<void(const engine::Reply&)>& on_reply) {
  RETURN_IF_ERROR(status_);
  Stir();
  absl::StatusOr<engine::Reply> reply = engine_->Call(std::move(request), on_reply);
  RETURN_IF_ERROR(status_);
  return reply;
}

LoadedCluster::Receipt LoadedCluster::Offer(std::string request_id, Input input, std::string blob,
                                            engine::Submit& submit, uint64_t request_digest) {
  Stir();
  auto receipt = std::make_shared<std::optional<absl::Status>>();
  if (!status_.ok()) {
    *receipt = status_;
    return receipt;
  }
  if (submit.batches().empty() || submit.batches().rbegin()->cluster() != engine_id_) {
    submit.add_batches()->set_cluster(engine_id_);
  }
  engine::Submit::Batch& batch = *submit.mutable_batches()->rbegin();
  if (journal_ != nullptr && is_recorded_ && StartsAwaitedCommand(input)) {
    batch.set_digest_result(true);
  }
  has_had_command_ |= StartsAwaitedCommand(input);
  engine::Submit::Tagged& tagged = *batch.add_inputs();
  tagged.set_tag(engine_->NewId());
  *tagged.mutable_input() = WithoutHostFields(input);
  const uint64_t bytes = input.ByteSizeLong();
  offered_bytes_ += bytes;
  received_bytes_ += bytes;
  ReportCharge();
  offered_[tagged.tag()] = {std::move(request_id), std::move(input), std::move(blob), receipt,
                            request_digest};
  return receipt;
}

void LoadedCluster::OnEvent(engine::Event& event) {
  Stir();
  if (event.has_lost()) return LosePage(event.lost().message()).IgnoreError();
  if (event.has_digest()) return NoteDigest(event.digest());
  for (const engine::Event::Stamped& stamped : event.stamped()) {
    auto offered = offered_.extract(stamped.tag());
    if (offered.empty()) return;  // It has just ended.
    offered_bytes_ -= offered.mapped().input.ByteSizeLong();
    offered.mapped().input.set_sequence(stamped.sequence());
    offered.mapped().input.set_instant_ns(event.position().instant_ns());
    Record(offered.mapped());
  }
  for (const engine::Event::Refused& refused : event.refused()) {
    const auto offered = offered_.extract(refused.tag());
    if (offered.empty()) return;
    offered_bytes_ -= offered.mapped().input.ByteSizeLong();
    *offered.mapped().receipt = absl::Status(static_cast<absl::StatusCode>(refused.error().code()),
                                             refused.error().message());
  }
  for (Output& output : *event.mutable_outputs()) {
    sent_bytes_ += output.data().bytes().size();
    tasks_.Note(output);
  }
  Reached(ToRecord(event.position()));
  if (event.digest_follows()) {
    digest_of_result_ = std::make_shared<tree::PagesDigest>();
    digest_of_result_->set_instant_ns(event.position().instant_ns());
    digest_of_result_->set_inputs(event.position().input_count());
  }
  if (event.has_agent_stalls()) NoteStalls(event.agent_stalls());
  if (!event.unanswered().empty()) CancelUnanswered(event);
  if (event.has_held()) held_requests_ = ParseHeld(event.held(), event.position().instant_ns());
  if (!held_requests_.empty()) engine_->on_held_requests(*this);
  changed_.Notify();
  ReportCharge(event.acknowledge());
}

const std::string* LoadedCluster::ServerOf(const HeldRequest& request) const {
  return request.http.ok() ? tasks_.outside().ServerOf(request.http->origin.ToString()) : nullptr;
}

void LoadedCluster::NoteDigest(const engine::PagesDigest& digest) {
  if (digest_of_result_ == nullptr) return;
  digest_of_result_->set_memory(digest.memory());
  digest_of_result_->set_disks(digest.disks());
  changed_.Notify();
}

bool LoadedCluster::HasDigestOfResult() const {
  return digest_of_result_ && tree::KeyOfDigest(*digest_of_result_) == tree::KeyOf(position_);
}

absl::StatusOr<tree::PagesDigest> LoadedCluster::AwaitDigestOfResult() {
  const std::shared_ptr<const tree::PagesDigest> digest = digest_of_result_;
  changed_.Await([&] { return !digest->memory().empty() || !status_.ok(); });
  RETURN_IF_ERROR(status_);
  return *digest;
}

// Whoever is told that such a command has ended confirms the input first, as for any result.
void LoadedCluster::CancelUnanswered(const engine::Event& event) {
  engine::Request request;
  for (const engine::Event::Unanswered& unanswered : event.unanswered()) {
    Input input;
    input.set_machine(unanswered.machine());
    input.mutable_cancel()->set_command(unanswered.command());
    input.mutable_cancel()->mutable_cancellation()->set_agent_down(true);
    Offer("", std::move(input), "", *request.mutable_submit());
  }
  engine_->Tell(std::move(request));
}

const engine::AgentStalls& LoadedCluster::RememberStalls() {
  constexpr size_t kMaxPastStalls = 1024;
  if (past_stalls_.size() == kMaxPastStalls) past_stalls_.erase(past_stalls_.begin());
  engine::AgentStalls& stalls = past_stalls_[tree::KeyOf(position_)] = {};
  for (const auto& stall : agent_stalls_.agent_stalls()) CopyStall(stall, *stalls.add_stalls());
  stalls.set_look_is_unfinished(agent_stalls_.look_is_unfinished());
  return stalls;
}

engine::AgentStalls LoadedCluster::StallsAt(const tree::Position& moment) const {
  const auto later = past_stalls_.upper_bound(tree::KeyOf(moment));
  return later == past_stalls_.begin() ? engine::AgentStalls() : std::prev(later)->second;
}

// The horizon moves with them, so that they are always those of the point where it comes back.
void LoadedCluster::NoteStalls(const engine::AgentStalls& stalls) {
  agent_stalls_.Clear();
  for (const engine::AgentStalls::Stall& stall : stalls.stalls()) {
    if (agent_stalls_.agent_stalls_size() == kMaxMembers) break;
    CopyStall(stall, *agent_stalls_.add_agent_stalls());
  }
  agent_stalls_.set_look_is_unfinished(stalls.look_is_unfinished());
  RememberStalls();
  if (Reveal().ok()) RecordTimers().IgnoreError();
}

absl::Status LoadedCluster::NoteIdleness(const engine::ClusterStatus& status) {
  if (status.paused()) return absl::OkStatus();  // As it is while it is being launched.
  std::optional<tree::PositionKey> idle_at;
  if (status.idle()) {
    Reached(ToRecord(status.position()));
    idle_at = tree::KeyOf(ToRecord(status.position()));
  }
  if (std::exchange(idle_at_, idle_at) == idle_at) return absl::OkStatus();
  RETURN_IF_ERROR(Reveal());
  return RecordTimers();
}

uint64_t LoadedCluster::StartOfWindowNs() const {
  return position_.instant_ns() - position_.instant_ns() % std::max<uint64_t>(window_ns_, 1);
}

absl::Status LoadedCluster::NoteAdvanceInPause(const std::string& request_id, int64_t revision) {
  constexpr size_t kMostNoted = 32;
  std::erase_if(advances_in_pause_, [&](const tree::Timers::Advance& advance) {
    const RequestRecord* mark = tasks_.FindRequest(advance.request_id());
    return mark != nullptr && mark->advance_until_ns() <= StartOfWindowNs();
  });
  if (advances_in_pause_.size() == kMostNoted) advances_in_pause_.erase(advances_in_pause_.begin());
  tree::Timers::Advance& advance = advances_in_pause_.emplace_back();
  advance.set_request_id(request_id);
  advance.set_revision(revision);
  return RecordTimers();
}

std::vector<std::string> LoadedCluster::AdvancesBefore(int64_t revision) const {
  std::vector<std::string> ids = tasks_.AdvancesBeyond(StartOfWindowNs());
  for (const tree::Timers::Advance& advance : advances_in_pause_) {
    if (advance.revision() >= revision) std::erase(ids, advance.request_id());
  }
  return ids;
}

absl::Status LoadedCluster::RecordTimers() {
  RETURN_IF_ERROR(status_);
  tree::Timers timers = agent_stalls_;
  for (const auto& advance : advances_in_pause_) *timers.add_advances_in_pause() = advance;
  if (idle_at_) {
    timers.mutable_idle_at()->set_instant_ns(idle_at_->first);
    timers.mutable_idle_at()->set_inputs(idle_at_->second);
  }
  const WallClock::time_point now = WallClock::now();
  for (const auto& [task, deadline] : stream_deadlines_) {
    tree::Timers::Deadlines& lists = *timers.mutable_deadlines();
    lists.add_machines(task.first);
    lists.add_commands(task.second);
    lists.add_allowed_us(deadline.allowed_us);
    lists.add_left_ms(
        std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline.at, now) - now).count());
  }
  return journal_ == nullptr ? absl::OkStatus() : journal_->RecordTimers(life_, timers);
}

void LoadedCluster::RestoreTimers(const tree::Timers& timers) {
  if (timers.has_idle_at()) idle_at_ = {timers.idle_at().instant_ns(), timers.idle_at().inputs()};
  advances_in_pause_.assign(timers.advances_in_pause().begin(), timers.advances_in_pause().end());
  const tree::Timers::Deadlines& lists = timers.deadlines();
  const int count = std::min({lists.machines_size(), lists.commands_size(), lists.allowed_us_size(),
                              lists.left_ms_size()});
  for (int i = 0; i < count; ++i) {
    stream_deadlines_[{lists.machines(i), lists.commands(i)}] = {
        lists.allowed_us(i), WallClock::now() + std::chrono::milliseconds(lists.left_ms(i))};
  }
  if (timers.agent_stalls().empty()) return;
  *agent_stalls_.mutable_agent_stalls() = timers.agent_stalls();
  agent_stalls_.set_look_is_unfinished(timers.look_is_unfinished());
  engine::Request request;
  request.mutable_restore_stalls()->set_cluster(engine_id_);
  *request.mutable_restore_stalls()->mutable_stalls() = RememberStalls();
  engine_->Tell(std::move(request));
}

void LoadedCluster::ReportCharge(uint64_t acknowledged) {
  const uint64_t bytes = tasks_.memory_bytes() + offered_bytes_;
  const uint64_t change = std::max(bytes, charged_bytes_) - std::min(bytes, charged_bytes_);
  if (acknowledged == 0 && change < kChargeStepBytes) return;
  charged_bytes_ = bytes;
  engine::Request request;
  request.mutable_charge()->set_cluster(engine_id_);
  request.mutable_charge()->set_daemon_bytes(bytes);
  request.mutable_charge()->set_acknowledged(acknowledged);
  engine_->Tell(std::move(request));
}

void LoadedCluster::Record(Offered& offered) {
  tasks_.set_life(life_);
  tasks_.Note(offered.request_id, offered.input, offered.request_digest);
  if (offered.input.outside().has_answer()) {
    held_requests_.erase(offered.input.outside().answer().number());
  }
  if (journal_ != nullptr) {
    FaultPoint("command.stamped");
    if (BugPlanted("host.forget_request_id")) offered.request_id.clear();
    tree::Input record = ToRecord(offered.request_id, offered.input, offered.blob);
    record.set_request_digest(offered.request_digest);
    withheld_bytes_ += sizeof record + record.ByteSizeLong();
    withheld_.push_back(std::move(record));
    // The store keeps a large input only if the journal names it.
    if (is_recorded_ || !offered.blob.empty() || withheld_bytes_ > kMaxWithheldBytes) {
      AppendWithheld();
    }
  }
  *offered.receipt = status_;
}

void LoadedCluster::AppendWithheld() {
  withheld_bytes_ = 0;
  for (tree::Input& record : std::exchange(withheld_, {})) {
    const absl::Status appended = journal_->Append(life_, std::move(record));
    // The cluster has had an input that its history lacks, so nothing more may come of it.
    if (!appended.ok()) return End(appended);
  }
}

void LoadedCluster::Reached(const tree::Position& position) {
  if (tree::KeyOf(position) >= tree::KeyOf(position_)) position_ = position;
}

absl::Status LoadedCluster::Reveal() {
  if (status_.ok()) AppendWithheld();
  RETURN_IF_ERROR(status_);
  return journal_ == nullptr ? absl::OkStatus() : journal_->Reveal(life_, position_);
}

std::vector<LoadedClusterPtr> RecordedAmong(std::span<const LoadedClusterPtr> clusters) {
  std::vector<LoadedClusterPtr> recorded;
  std::ranges::copy_if(clusters, std::back_inserter(recorded), &LoadedCluster::is_recorded);
  return recorded;
}

absl::Status Control(std::span<const LoadedClusterPtr> clusters, engine::Control::Run run) {
  if (clusters.empty()) return absl::OkStatus();
  engine::Request request;
  for (const LoadedClusterPtr& cluster : clusters) RETURN_IF_ERROR(cluster->status());
  for (const LoadedClusterPtr& cluster : clusters) cluster->Tell(run, *request.mutable_control());
  const absl::StatusOr<engine::Reply> reply = clusters[0]->Call(std::move(request));
  for (const LoadedClusterPtr& cluster : clusters) RETURN_IF_ERROR(cluster->status());
  RETURN_IF_ERROR(reply.status());
  for (int i = 0; const engine::Position& position : reply->clocks().positions()) {
    clusters[i]->NoteWindow(position.window_ns());
    clusters[i++]->Reached(ToRecord(position));
  }
  return absl::OkStatus();
}

}  // namespace coppice
