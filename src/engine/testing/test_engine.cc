#include "engine/testing/test_engine.h"

#include <thread>

#include "base/invariant.h"
#include "cluster/testing/clusters.h"
#include "engine/wire.h"
#include "machine/testing/bare_metal.h"
#include "store/checkpoints.h"

namespace coppice {

TestEngine::TestEngine(const Options& options) {
  store_ = OrDie(Store::Open(options.store.empty() ? folder_.path() : options.store));
  process_ = OrDie(EngineProcess::Spawn({
      .program = COPPICE_ENGINE_PROGRAM,
      .budget_bytes = options.budget_bytes,
      .threads = options.threads,
      .store = this,
      .on_event = [this](const engine::Event& event) { Note(event); },
      .on_exit = [](const absl::Status& why, uint64_t /*culprit*/) { OrDie<int>(why); },
  }));
}

TestEngine::~TestEngine() { process_.reset(); }

engine::Reply TestEngine::Must(engine::Request request) {
  return OrDie(process_->Call(std::move(request)));
}

uint64_t TestEngine::Boot(const Hash& image, const ClusterConfig& config) {
  engine::Request request;
  request.mutable_boot()->set_cut(NewId());
  request.mutable_boot()->set_image(std::string(HashBytes(image)));
  *request.mutable_boot()->mutable_config() = config;
  Must(request);
  return request.boot().cut();
}

uint64_t TestEngine::BootBareMetal(std::string_view guest, int members,
                                   const std::string& arguments, uint64_t memory_bytes) {
  ClusterConfig config = BareClusterConfig(members, NewId(), arguments);
  for (auto& member : *config.mutable_members()) member.set_memory_bytes(memory_bytes);
  return Boot(
      OrDie(ImportFiles(*store_, {{"kernel", BareMetalPath(fmt::format("{}.bin", guest))}})),
      config);
}

uint64_t TestEngine::TakeCut(uint64_t cluster, engine::Position* position) {
  engine::Request request;
  request.mutable_take_cut()->set_cluster(cluster);
  request.mutable_take_cut()->set_cut(NewId());
  const engine::Reply reply = Must(request);
  if (position != nullptr) *position = reply.cut_taken().position();
  return request.take_cut().cut();
}

uint64_t TestEngine::Load(const std::string& checkpoint, uint64_t input_count) {
  engine::Request request;
  request.mutable_load()->set_cut(NewId());
  request.mutable_load()->set_checkpoint(checkpoint);
  request.mutable_load()->set_input_count(input_count);
  Must(request);
  return request.load().cut();
}

TestEngine::Ids TestEngine::NewIds(int count, engine::Clock clock, engine::Start& start) {
  for (int i = 0; i < count; ++i) start.add_clusters(NewId());
  start.set_clock(clock);
  start.set_stay_paused(clock == engine::CLOCK_UNSPECIFIED);
  return {start.clusters().begin(), start.clusters().end()};
}

TestEngine::Ids TestEngine::Start(uint64_t cut, int count, engine::Clock clock) {
  engine::Request request;
  request.mutable_start()->set_cut(cut);
  Ids siblings = NewIds(count, clock, *request.mutable_start());
  Must(request);
  if (clock != engine::CLOCK_UNSPECIFIED) OrDie(Control(siblings, engine::Control::RESUME));
  return siblings;
}

absl::StatusOr<TestEngine::Forked> TestEngine::Fork(uint64_t parent, int count,
                                                    engine::Clock clock) {
  engine::Request request;
  request.mutable_take_cut()->set_cluster(parent);
  Forked forked{.siblings = NewIds(count, clock, *request.mutable_take_cut()->mutable_start())};
  ASSIGN_OR_RETURN(const engine::Reply reply, process_->Call(request));
  forked.cut = reply.cut_taken();
  if (clock != engine::CLOCK_UNSPECIFIED) {
    RETURN_IF_ERROR(Control(forked.siblings, engine::Control::RESUME).status());
  }
  return forked;
}

absl::StatusOr<engine::Clocks> TestEngine::Control(const Ids& clusters, engine::Control::Run run) {
  engine::Request request;
  request.mutable_control()->mutable_clusters()->Add(clusters.begin(), clusters.end());
  request.mutable_control()->set_run(run);
  ASSIGN_OR_RETURN(const engine::Reply reply, process_->Call(request));
  return reply.clocks();
}

absl::StatusOr<engine::Position> TestEngine::Advance(uint64_t cluster,
                                                     GuestDuration since_power_on) {
  engine::Request request;
  request.mutable_advance()->set_cluster(cluster);
  request.mutable_advance()->set_until_ns(since_power_on.count());
  ASSIGN_OR_RETURN(const engine::Reply reply, process_->Call(request));
  return reply.position();
}

void TestEngine::Drop(const Ids& clusters, const Ids& cuts) {
  engine::Request request;
  request.mutable_drop()->mutable_clusters()->Add(clusters.begin(), clusters.end());
  request.mutable_drop()->mutable_cuts()->Add(cuts.begin(), cuts.end());
  Must(request);
  Lock lock(mutex_);
  for (const uint64_t cluster : clusters)
    records_[cluster] = {{.lost = absl::AbortedError("dropped")}};
  changed_.notify_all();
}

TestEngine::Ids TestEngine::Submit(const Ids& clusters, const std::string& command, int machines) {
  std::vector<Input> inputs;
  inputs.reserve(machines);
  for (int machine = 0; machine < machines; ++machine)
    inputs.push_back(ShellInput(machine, command));
  return Submit(clusters, inputs);
}

TestEngine::Ids TestEngine::Submit(const Ids& clusters, const std::vector<Input>& inputs,
                                   std::chrono::nanoseconds longest_wait) {
  engine::Request request;
  Ids tags;
  {
    Lock lock(mutex_);
    for (const uint64_t cluster : clusters) {
      engine::Submit::Batch& batch = *request.mutable_submit()->add_batches();
      batch.set_cluster(cluster);
      batch.set_longest_wait_ns(longest_wait.count());
      batch.set_digest_result(std::ranges::any_of(inputs, &Input::has_start));
      for (const Input& input : inputs) {
        engine::Submit::Tagged& tagged = *batch.add_inputs();
        tagged.set_tag(tags.emplace_back(NewId()));
        *tagged.mutable_input() = input;
        submitted_[tagged.tag()] = {cluster, tagged.input()};
      }
    }
  }
  process_->Call(std::move(request), nullptr);
  return tags;
}

void TestEngine::Note(const engine::Event& event) {
  if (event.acknowledge() != 0) {
    engine::Request request;
    request.mutable_charge()->set_cluster(event.cluster());
    request.mutable_charge()->set_acknowledged(event.acknowledge());
    process_->Call(std::move(request), nullptr);
  }
  Lock lock(mutex_);
  Record& record = records_[event.cluster()];
  History& history = record.history;
  history.unanswered += event.unanswered_size();
  history.lost.Update(ToStatus(event.lost()));
  if (event.digest_follows()) history.digested_at.push_back(event.position());
  if (event.has_digest()) history.digests.push_back(event.digest());
  for (const engine::Event::Refused& refused : event.refused()) {
    history.lost.Update(ToStatus(refused.error()));
  }
  for (const engine::Event::Stamped& stamped : event.stamped()) {
    Input& input = history.inputs.emplace_back(submitted_[stamped.tag()].input);
    input.set_sequence(stamped.sequence());
    input.set_instant_ns(event.position().instant_ns());
    record.tag_of_sequence[stamped.sequence()] = stamped.tag();
  }
  bool ended = !history.lost.ok();
  for (const Output& output : event.outputs()) {
    history.outputs.push_back(output);
    uint64_t& tag = record.tag_of_command[{output.machine(), output.command()}];
    if (output.has_started()) tag = record.tag_of_sequence[output.started().sequence()];
    if (output.has_ended()) history.ends[tag] = output;
    ended |= output.has_ended();
  }
  if (ended) changed_.notify_all();
}

absl::StatusOr<Output> TestEngine::Await(uint64_t tag) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(5);
  Lock lock(mutex_);
  const History& history = records_[submitted_.at(tag).cluster].history;
  while (!history.ends.contains(tag)) {
    RETURN_IF_ERROR(history.lost);
    if (!lock.WaitUntil(changed_, deadline)) return absl::DeadlineExceededError("it never ended");
  }
  submitted_.erase(tag);
  return history.ends.at(tag);
}

bool TestEngine::Run(const Ids& clusters, const std::string& command, int machines) {
  return std::ranges::all_of(Submit(clusters, command, machines), [&](uint64_t tag) {
    const absl::StatusOr<Output> end = Await(tag);
    return end.ok() && end->ended().reason() == Output::Ended::EXITED &&
           end->ended().exit_code() == 0;
  });
}

GuestDuration TestEngine::ClockOf(uint64_t cluster) {
  return GuestDuration(
      OrDie(Control({cluster}, engine::Control::RUN_UNCHANGED)).positions(0).instant_ns());
}

std::string TestEngine::DigestOf(uint64_t cluster) {
  engine::Request request;
  request.mutable_digest_cut()->set_cut(TakeCut(cluster));
  const engine::Reply reply = Must(request);
  Drop({}, {request.digest_cut().cut()});
  return ToHex(*HashFromBytes(reply.digest().sha256()));
}

absl::StatusOr<std::string> TestEngine::Save(uint64_t cut) {
  engine::Request request;
  request.mutable_save()->set_cut(cut);
  request.mutable_save()->set_background(true);
  ASSIGN_OR_RETURN(const engine::Reply reply, process_->Call(request));
  return reply.saved().checkpoint();
}

engine::Status TestEngine::status() {
  engine::Request request;
  request.mutable_read_status()->set_all_clusters(true);
  return Must(request).status();
}

engine::ClusterStatus TestEngine::StatusOf(uint64_t cluster) {
  engine::Request request;
  request.mutable_read_status()->add_clusters(cluster);
  return Must(request).status().clusters().at(0);
}

absl::Status TestEngine::Recount() {
  engine::Request request;
  request.mutable_recount();
  return process_->Call(request).status();
}

TestEngine::History TestEngine::HistoryOf(uint64_t cluster) {
  Lock lock(mutex_);
  return records_[cluster].history;
}

void TestEngine::set_store_fault(StoreFault fault) {
  Lock lock(mutex_);
  store_fault_ = std::move(fault);
}

absl::Status TestEngine::Fault(engine::BlobCall::Kind kind) {
  StoreFault fault;
  {
    Lock lock(mutex_);
    fault = store_fault_;
  }
  return fault ? fault(kind) : absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> TestEngine::Get(std::span<const Hash> hashes) {
  RETURN_IF_ERROR(Fault(engine::BlobCall::GET));
  return store_->Get(hashes);
}

absl::StatusOr<std::vector<bool>> TestEngine::Has(std::span<const Hash> hashes) {
  RETURN_IF_ERROR(Fault(engine::BlobCall::HAS));
  return store_->Has(hashes);
}

absl::Status TestEngine::Put(std::span<const std::string> blobs) {
  RETURN_IF_ERROR(Fault(engine::BlobCall::PUT));
  return store_->Put(blobs);
}

bool Eventually(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace coppice
