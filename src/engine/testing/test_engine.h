#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/temporary_folder.h"
#include "engine/engine_process.h"
#include "store/store.h"

namespace coppice {

// A real engine process and store, with blocking calls, for tests and benchmarks. A call that
// returns no status stops the program if it fails. Thread-safe.
class TestEngine final : private BlobStore {
 public:
  using Ids = std::vector<uint64_t>;

  struct Options {
    int threads = 4;
    uint64_t budget_bytes = 16_GiB;
    std::filesystem::path store;  // By default, a temporary folder.
  };
  struct Forked {
    Ids siblings;
    engine::CutTaken cut;
  };
  // What a cluster has reported.
  struct History {
    std::vector<Input> inputs;  // With their stamps.
    std::vector<Output> outputs;
    std::map<uint64_t, Output> ends;  // By tag.
    int unanswered = 0;               // Commands that the daemon was asked to cancel.
    std::vector<engine::Position> digested_at;
    std::vector<engine::PagesDigest> digests;
    absl::Status lost;
  };
  // Called before each use of the store. It may take its time, or fail the call.
  using StoreFault = std::function<absl::Status(engine::BlobCall::Kind)>;

  explicit TestEngine(const Options& options);
  ~TestEngine() override;

  // These return a cut.
  uint64_t Boot(const Hash& image, const ClusterConfig& config);
  uint64_t BootBareMetal(std::string_view guest, int members, const std::string& arguments = "",
                         uint64_t memory_bytes = 64_MiB);
  uint64_t TakeCut(uint64_t cluster, engine::Position* position = nullptr);
  uint64_t Load(const std::string& checkpoint, uint64_t input_count = 0);

  // Without a clock, the siblings stay paused.
  Ids Start(uint64_t cut, int count, engine::Clock clock = engine::CLOCK_UNSPECIFIED);
  absl::StatusOr<Forked> Fork(uint64_t parent, int count,
                              engine::Clock clock = engine::CLOCK_UNSPECIFIED);
  absl::StatusOr<engine::Clocks> Control(const Ids& clusters, engine::Control::Run run);
  absl::StatusOr<engine::Position> Advance(uint64_t cluster, GuestDuration since_power_on);
  void Drop(const Ids& clusters, const Ids& cuts = {});

  // Gives each cluster these inputs, at one instant. Returns the tag of each. They wait for up to
  // `longest_wait` for a live cluster to catch up with the wall clock.
  Ids Submit(const Ids& clusters, const std::vector<Input>& inputs,
             std::chrono::nanoseconds longest_wait = {});
  // Starts a command on the first `machines` of each cluster. Returns the tag of each.
  Ids Submit(const Ids& clusters, const std::string& command, int machines = 1);
  // The Ended output, or why there will be none.
  absl::StatusOr<Output> Await(uint64_t tag);
  // Submits and awaits. True if each exits with 0.
  bool Run(const Ids& clusters, const std::string& command, int machines = 1);

  GuestDuration ClockOf(uint64_t cluster);
  std::string DigestOf(uint64_t cluster);
  absl::StatusOr<std::string> Save(uint64_t cut);
  engine::Status status();
  engine::ClusterStatus StatusOf(uint64_t cluster);
  absl::Status Recount();
  History HistoryOf(uint64_t cluster);

  uint64_t NewId() { return ++last_id_; }
  EngineProcess& process() { return *process_; }
  Store& store() { return *store_; }
  void set_store_fault(StoreFault fault);

 private:
  struct Submitted {
    uint64_t cluster;
    Input input;
  };
  struct Record {
    History history;
    std::map<uint64_t, uint64_t> tag_of_sequence;
    std::map<std::pair<uint32_t, uint64_t>, uint64_t> tag_of_command;
  };

  absl::StatusOr<std::vector<std::string>> Get(std::span<const Hash> hashes) override;
  absl::StatusOr<std::vector<bool>> Has(std::span<const Hash> hashes) override;
  absl::Status Put(std::span<const std::string> blobs) override;
  absl::Status Fault(engine::BlobCall::Kind kind);

  engine::Reply Must(engine::Request request);
  void Note(const engine::Event& event);
  Ids NewIds(int count, engine::Clock clock, engine::Start& start);

  TemporaryFolder folder_;
  std::unique_ptr<Store> store_;
  std::atomic<uint64_t> last_id_ = 0;

  Mutex mutex_;
  std::condition_variable changed_;
  std::map<uint64_t, Submitted> submitted_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, Record> records_ ABSL_GUARDED_BY(mutex_);
  StoreFault store_fault_ ABSL_GUARDED_BY(mutex_);

  std::unique_ptr<EngineProcess> process_;
};

template <typename T>
T OrDie(absl::StatusOr<T> result) {
  if (!result.ok()) fmt::print(stderr, "{}\n", result.status().ToString());
  INVARIANT(result.ok());
  return *std::move(result);
}

// Polls for up to a minute.
bool Eventually(const std::function<bool()>& condition);

}  // namespace coppice
