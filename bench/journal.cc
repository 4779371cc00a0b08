// What the tree journal costs on a local etcd, beside the layouts that it could have had.
// journal/tree-journal-layout.md and journal/group-commit.md discuss the figures.

#include <algorithm>

#include "base/size.h"
#include "samples.h"
#include "stopwatch.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

constexpr size_t kGroup = 48;
const std::string kCommand(100, 'x');

// Takes turns, so that noise falls on all of them alike.
void Compare(int rounds, const std::vector<std::pair<std::string, std::function<void()>>>& ways) {
  std::vector<Samples> timings(ways.size());
  for (int round = 0; round < rounds; ++round) {
    for (size_t i = 0; i < ways.size(); ++i) timings[i].Add(SecondsOf(ways[i].second));
  }
  for (size_t i = 0; i < ways.size(); ++i) timings[i].Print(ways[i].first);
  fmt::print("\n");
}

void Command(const JournalFixture& on, std::span<const ClusterId> ids) {
  for (const ClusterId& id : ids) on.Give(id, kCommand);
  Ok(on.journal->Sync());
}

// Bare transactions, in the shapes that a group's record could have.
void Layouts() {
  const JournalFixture fixture;
  Etcd etcd = fixture.Client();
  Writes owners;
  for (size_t i = 0; i < kGroup; ++i) owners.puts[fmt::format("owner/{}", i)] = "epoch";
  const int64_t revision = Ok(etcd.Transact(owners.ToRequest())).header().revision();
  const auto write = [&](size_t keys, size_t bytes, size_t fences) {
    return [=, &etcd] {
      Writes writes;
      for (size_t i = 0; i < keys; ++i) writes.puts[NewClusterId()] = std::string(bytes, 'x');
      for (size_t i = 0; i < fences; ++i) writes.expected[fmt::format("owner/{}", i)] = revision;
      INVARIANT(Ok(etcd.Transact(writes.ToRequest())).succeeded());
    };
  };
  Compare(300, {{"etcd: one small key", write(1, 150, 1)},
                {"etcd: 48 records in one key", write(1, 150 * kGroup, 1)},
                {"etcd: 48 keys, one fence", write(kGroup, 150, 1)},
                {"etcd: 48 keys, a fence for each", write(kGroup, 150, kGroup)}});
}

void ForksAndCommands() {
  const JournalFixture on;
  const ClusterId young = on.Create();
  ClusterId old = young;
  for (int i = 0; i < 500; ++i) old = on.Fork(old)[0];
  Compare(200, {{"fork 1", [&] { on.Fork(young); }},
                {"fork 48, at generation 1", [&] { on.Fork(young, kGroup); }},
                {"fork 48, at generation 500", [&] { on.Fork(old, kGroup); }},
                {"a command, at generation 1",
                 [&] {
                   Command(on, {&young, 1});
                 }},
                {"a command, at generation 500", [&] {
                   Command(on, {&old, 1});
                 }}});
  Compare(20, {{"fork 512", [&] { on.Fork(young, kMaxGroupSize); }}});

  const std::vector<ClusterId> group = on.Fork(young, kGroup);
  const auto in_turn = [&] {
    for (const ClusterId& id : group) Command(on, {&id, 1});
  };
  const auto at_once = [&] {
    std::vector<std::jthread> callers;
    callers.reserve(group.size());
    for (const ClusterId& id : group) callers.emplace_back([&] { Command(on, {&id, 1}); });
  };
  Compare(100, {{"48 commands, a write each", in_turn},
                {"48 commands, from 48 callers at once", at_once},
                {"48 commands, from one caller", [&] { Command(on, group); }}});
}

// Forks while 32 callers each do one kind of chore, again and again.
void BehindChores() {
  const JournalFixture on;
  const ClusterId root = on.Create();
  const std::vector<ClusterId> busy = on.Fork(root, 32);
  const std::map<std::string, std::function<void(const ClusterId&)>> chores = {
      {"nothing", [](const ClusterId&) { std::this_thread::sleep_for(10ms); }},
      {"renewals",
       [&](const ClusterId& id) {
         Ok(on.journal->Update({&id, 1}, [](Settings& it) { it.set_ttl_ms(600'000); }));
       }},
      {"checkpoints", [&](const ClusterId& id) { on.Save(id, "manifest"); }},
      {"recursive prunes", [&](const ClusterId&) {
         const ClusterId gone = NewClusterId();
         Ok(on.journal->Prune({&gone, 1}, {.recursive = true, .request_id = gone}));
       }}};
  for (const auto& [name, chore] : chores) {
    std::atomic<int> done = 0;
    std::vector<std::jthread> callers;
    callers.reserve(busy.size());
    for (const ClusterId& id : busy) {
      callers.emplace_back([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); ++done) chore(id);
      });
    }
    Samples forks;
    const Stopwatch stopwatch;
    for (int i = 0; i < 100; ++i, std::this_thread::sleep_for(10ms)) {
      forks.Add(SecondsOf([&] { on.Fork(root, kGroup); }));
    }
    forks.Print(fmt::format("fork 48 behind {}, {:.0f}/s", name, done / stopwatch.Seconds()));
  }
  fmt::print("\n");
}

void Restarts() {
  JournalFixture on;
  const ClusterId root = on.Create();
  size_t clusters = 1;
  for (const size_t size : {300, 2000, 20'000}) {
    for (; clusters < size; clusters += kGroup) Command(on, on.Fork(root, kGroup));
    Compare(
        5, {{fmt::format("reopen with {} clusters", clusters), [&] { on.Reopen(on.Options("a")); }},
            {"look for garbage among them", [&] { Ok(on.journal->Collect()); }}});
  }
}

// Training steps as fast as the journal takes them, with the usual upkeep in the background.
void Size() {
  JournalFixture on;
  JournalOptions options = on.Options("a");
  options.collect_every = JournalOptions().collect_every;
  on.Reopen(options);
  Etcd etcd = on.Client();
  ClusterId parent = on.Create();
  size_t rollouts = 0;
  for (int period = 0; period < 8; ++period) {
    for (const Stopwatch stopwatch; stopwatch.Seconds() * 1s < options.compact_every;) {
      std::vector<ClusterId> group = on.Fork(parent, kGroup);
      for (int i = 0; i < 30; ++i) Command(on, group);
      on.Save(group[0], "winner");
      std::swap(parent, group[0]);
      Ok(on.journal->Prune(group, {}));
      rollouts += kGroup;
    }
    const auto status = Ok(etcd.Status());
    fmt::print("after {:6} rollouts of 30 commands, etcd's file is {}, with {} in use\n", rollouts,
               FormatSize(status.file_bytes()), FormatSize(status.used_bytes()));
  }
}

}  // namespace
}  // namespace coppice::tree

int main() {
  coppice::tree::Layouts();
  coppice::tree::ForksAndCommands();
  coppice::tree::BehindChores();
  coppice::tree::Restarts();
  coppice::tree::Size();
}
