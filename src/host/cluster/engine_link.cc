#include "host/cluster/engine_link.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/fault_point.h"
#include "base/watchdog.h"
#include "engine/wire.h"
#include "host/rpc/errors.h"
#include "host/rpc/restart.h"

namespace coppice {
namespace {

absl::Status CrashedTheEngine(const absl::Status& why) {
  return Refuse(v1::Error::MACHINE_DOWN,
                "its machines crashed the host's engine, which is a bug in Coppice: {}",
                std::string(why.message()));
}

// Zero if the process has gone.
std::chrono::nanoseconds CpuTimeOfProcess(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &used) != 0) return {};
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

absl::StatusOr<std::shared_ptr<EngineLink>> EngineLink::Start(EngineProcess::Options options,
                                                              OnEnd on_exit) {
  auto link = std::make_shared<EngineLink>();
  const std::weak_ptr weak = link;
  options.on_event = [weak](engine::Event event) {
    Post([weak, event = std::move(event)]() mutable {
      if (const auto self = weak.lock()) self->OnEvent(event);
    });
  };
  options.on_exit = [weak, on_exit = std::move(on_exit)](const absl::Status& why,
                                                         uint64_t culprit) {
    Post([weak, on_exit, why, culprit] {
      const auto self = weak.lock();
      on_exit(why, self != nullptr ? self->OnExit(why, culprit) : "");
    });
  };
  options.on_complaint = [](std::string_view line) { spdlog::error("the engine says: {}", line); };
  ASSIGN_OR_RETURN(link->process_, EngineProcess::Spawn(std::move(options)));
  return link;
}

absl::StatusOr<engine::Reply> EngineLink::Call(
    engine::Request request, const std::function<void(const engine::Reply&)>& on_reply) {
  const std::shared_ptr<EngineLink> self = shared_from_this();
  std::optional<absl::StatusOr<engine::Reply>> result;
  Condition replied;
  const int recounts = request.has_recount() ? 1 : 0;
  if (recounts > 0) {  // It must not excuse a reader of requests that has hung already.
    engine::Request question;
    question.mutable_read_status();
    RETURN_IF_ERROR(Call(std::move(question)).status());
  }
  const uint64_t subject = SubjectOf(request);
  open_recounts_ += recounts;
  SendDrops();
  process_->Call(std::move(request), [&](absl::StatusOr<engine::Reply> reply) {
    Post([&, reply = std::move(reply)]() mutable {
      if (reply.ok() && on_reply) on_reply(*reply);
      result = std::move(reply);
      replied.Notify();
    });
  });
  replied.Await([&] { return result.has_value(); });
  open_recounts_ -= recounts;
  if (!result->ok() && subject != 0 && subject == culprit_without_node_) {
    return CrashedTheEngine(result->status());
  }
  return *std::move(result);
}

void EngineLink::Tell(engine::Request request) {
  SendDrops();
  process_->Call(std::move(request), nullptr);
}

void EngineLink::KillIfHung() {
  if (BugPlanted("host.wait_for_a_hung_engine")) return;
  // The engine reads no request during a recount. Its own watchdog sees to that, if it runs at all.
  if (open_recounts_ > 0) {
    const std::chrono::nanoseconds cpu = CpuTimeOfProcess(pid());
    if (std::exchange(cpu_at_last_look_, cpu) != cpu && looks_unanswered_) looks_unanswered_ = 0;
  }
  if (!looks_unanswered_) {
    looks_unanswered_ = 0;
    Spawn([self = shared_from_this()] {
      engine::Request question;
      question.mutable_read_status();
      self->Call(std::move(question)).IgnoreError();
      self->looks_unanswered_.reset();
    });
  } else if (++*looks_unanswered_ == kLooksUntilHung) {
    process_->Kill(fmt::format("it had not answered for {} s", kHungAfter.count()));
  } else if (*looks_unanswered_ == 2 * kLooksUntilHung) {
    spdlog::critical("the thread that listens to the engine has missed its end. Restarting");
    Restart(pid());
  }
}

void EngineLink::Listen(uint64_t cluster, std::string node,
                        std::function<void(engine::Event&)> on_event,
                        std::function<void(const absl::Status&)> on_lost) {
  listeners_[cluster] = {std::move(node), std::move(on_event), std::move(on_lost)};
}

std::string EngineLink::NodeOf(uint64_t cluster) const {
  const auto listener = listeners_.find(cluster);
  return listener != listeners_.end() ? listener->second.node : "";
}

void EngineLink::OnEvent(engine::Event& event) {
  const auto listener = listeners_.find(event.cluster());
  // A copy, because the listener may drop its cluster.
  if (listener != listeners_.end()) std::function(listener->second.on_event)(event);
}

// Returns the culprit's node. One that has none, such as an environment's first boot, would be run
// again only by its client's retry, so it gets an error that is not retried.
std::string EngineLink::OnExit(const absl::Status& why, uint64_t culprit) {
  std::string node;
  if (const auto cut = nodes_of_cuts_.find(culprit); cut != nodes_of_cuts_.end()) {
    node = cut->second;
    if (node.empty()) culprit_without_node_ = culprit;
  }
  for (const auto& [cluster, listener] : std::exchange(listeners_, {})) {
    if (cluster == culprit) node = listener.node;
    listener.on_lost(cluster != culprit || !node.empty() ? Lost() : CrashedTheEngine(why));
  }
  return node;
}

absl::Status EngineLink::Lost() {
  return absl::UnavailableError(
      "the host's engine stopped, and its clusters are being recovered. Send the request again");
}

void EngineLink::DropCluster(uint64_t cluster) {
  if (listeners_.erase(cluster) != 0) PendingDrop().add_clusters(cluster);
}

std::shared_ptr<const void> EngineLink::DropClusterLater(uint64_t cluster) {
  if (listeners_.erase(cluster) == 0) return nullptr;
  return {nullptr, [self = shared_from_this(), cluster](const void*) {
            self->PendingDrop().add_clusters(cluster);
          }};
}

void EngineLink::DropRoom(uint64_t room) { PendingDrop().add_clusters(room); }

void EngineLink::DropCut(uint64_t cut) {
  nodes_of_cuts_.erase(cut);
  PendingDrop().add_cuts(cut);
}

engine::Drop& EngineLink::PendingDrop() {
  if (!drops_.has_drop()) Post([self = shared_from_this()] { self->SendDrops(); });
  return *drops_.mutable_drop();
}

void EngineLink::SendDrops() {
  if (drops_.has_drop()) process_->Call(std::exchange(drops_, {}), nullptr);
}

CutHandle& CutHandle::operator=(CutHandle&& other) noexcept {
  std::swap(engine_, other.engine_);
  std::swap(id_, other.id_);
  return *this;
}

CutHandle::~CutHandle() {
  if (engine_ != nullptr) engine_->DropCut(id_);
}

tree::Position ToRecord(const engine::Position& position) {
  tree::Position record;
  record.set_instant_ns(position.instant_ns());
  record.set_inputs(position.input_count());
  if (position.fingerprint() != 0)
    record.set_fingerprint(fmt::format("{:x}", position.fingerprint()));
  return record;
}

engine::Position FromRecord(const tree::Position& position) {
  engine::Position result;
  result.set_instant_ns(position.instant_ns());
  result.set_input_count(position.inputs());
  uint64_t fingerprint = 0;
  if (absl::SimpleHexAtoi(position.fingerprint(), &fingerprint))
    result.set_fingerprint(fingerprint);
  return result;
}

}  // namespace coppice
