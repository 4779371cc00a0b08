#include "host/cluster/task_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/temporary_folder.h"
#include "base/test_seed.h"
#include "host/rpc/loop.h"
#include "host/rpc/timings.h"

namespace coppice {
namespace {

std::string OutputOf(const TaskLog::Task& task) {
  OutputReader reader;
  const absl::StatusOr<TaskRecord> record = task.Read(reader);
  if (!record.ok()) return record.status().ToString();
  std::string bytes;
  for (const Output::Data& data : record->output()) bytes += data.bytes();
  return bytes;
}

class TaskLogTest : public testing::Test {
 protected:
  std::shared_ptr<TaskLog::Task> Start(const std::string& request_id, bool streaming = false) {
    Input input;
    input.set_sequence(sequence_++);
    input.mutable_start()->set_streaming(streaming);
    log_.Note(request_id, input);
    Output started;
    started.set_command(sequence_);
    started.mutable_started()->set_sequence(input.sequence());
    log_.Note(started);
    return log_.FindTask(0, sequence_);
  }

  void Print(uint64_t command, uint64_t offset, const std::string& bytes, bool is_stderr = false) {
    Output output;
    output.set_command(command);
    output.mutable_data()->set_offset(offset);
    output.mutable_data()->set_bytes(bytes);
    output.mutable_data()->set_is_stderr(is_stderr);
    log_.Note(output);
  }

  void Grant(uint64_t command, uint64_t bytes) {
    Input input;
    input.mutable_grant()->set_command(command);
    input.mutable_grant()->set_bytes(bytes);
    log_.Note("", input);
  }

  void End(uint64_t command) {
    Output output;
    output.set_command(command);
    output.mutable_ended();
    log_.Note(output);
  }

  size_t SweepFor(std::chrono::seconds duration) {
    size_t abandoned = 0;
    for (int64_t i = 0; i < duration.count(); ++i) abandoned = log_.Sweep().size();
    return abandoned;
  }

  TaskLog log_;
  uint64_t sequence_ = 0;
};

TEST_F(TaskLogTest, ACheckpointKeepsRequestsAndResults) {
  Start("a");
  Print(1, 0, "hello");
  End(1);
  const TaskLog restored(log_.Snap());
  ASSERT_NE(restored.FindRequest("a"), nullptr);
  const TaskRecord& task = restored.FindTask(0, restored.FindRequest("a")->command())->record;
  EXPECT_TRUE(task.has_ended());
  EXPECT_EQ(task.output(0).bytes(), "hello");
}

// A replay notes the cancellation that the first run had forgotten before the id was used again.
TEST_F(TaskLogTest, AnAdvanceReplacesAnEarlierCancellationOfItsId) {
  const std::string key = TaskLog::CancellationKey("step");
  Input cancellation;
  cancellation.mutable_mark()->mutable_cancellation();
  Input advance;
  advance.mutable_mark()->set_advance_ns(1);
  log_.Note(key, cancellation);
  log_.Note("step", advance);
  EXPECT_EQ(log_.FindRequest(key), nullptr);
  log_.Note(key, cancellation);
  EXPECT_NE(log_.FindRequest(key), nullptr);
}

TEST_F(TaskLogTest, ASnapshotHasNothingThatCameAfterIt) {
  Start("ended", /*streaming=*/true);
  Print(1, 0, "kept");
  End(1);
  Start("running");
  const TaskLog::Snapshot snapshot = log_.Snap();
  Grant(1, 4);
  Print(2, 0, "later");
  End(2);
  Start("later");
  End(3);

  const TaskLog restored(snapshot);
  EXPECT_EQ(restored.FindTask(0, 1)->record.output_size(), 1);
  EXPECT_EQ(restored.FindTask(0, 2)->record.output_size(), 0);
  EXPECT_FALSE(restored.FindTask(0, 2)->record.has_ended());
  EXPECT_NE(restored.FindRequest("running"), nullptr);
  EXPECT_EQ(restored.FindRequest("later"), nullptr);
  EXPECT_EQ(restored.FindTask(0, 3), nullptr);
}

TEST_F(TaskLogTest, AForkInheritsOnlyRunningStreamsAndNoRequests) {
  Start("exec");
  Start("running", /*streaming=*/true);
  Start("ended", /*streaming=*/true);
  End(3);
  const TaskLog child(log_.Snap().Inherited());
  EXPECT_EQ(child.FindTask(0, 1), nullptr);
  EXPECT_NE(child.FindTask(0, 2), nullptr);
  EXPECT_EQ(child.FindTask(0, 3), nullptr);
  EXPECT_EQ(child.FindRequest("running"), nullptr);
}

// A sibling that an earlier release saved has no sign that such a command was attached.
TEST_F(TaskLogTest, AForkFreesNoCommandThatAnEarlierReleaseStarted) {
  for (const bool is_of_this_release : {false, true}) {
    Input input;
    input.set_sequence(sequence_++);
    Input::Start& start = *input.mutable_start();
    start.mutable_run();
    start.set_streaming(true);
    start.set_attached(true);
    start.set_goes_on_in_forks(is_of_this_release);
    log_.Note("", input);
    Output started;
    started.set_command(sequence_);
    started.mutable_started()->set_sequence(input.sequence());
    log_.Note(started);
  }
  const std::vector<Input> grants = TaskLog(log_.Snap().Inherited()).EndlessGrants();
  ASSERT_EQ(grants.size(), 1);
  EXPECT_EQ(grants[0].grant().command(), 2);
}

// A replay notes a stretch's inputs before any of its outputs.
TEST_F(TaskLogTest, AGrantForgetsTheSameWhetherItIsNotedBeforeOrAfterTheOutput) {
  const auto live = Start("live", /*streaming=*/true);
  const auto replayed = Start("replayed", /*streaming=*/true);
  Grant(2, 6);
  for (const uint64_t command : {1, 2}) {
    Print(command, 0, "abc");
    Print(command, 3, "de", /*is_stderr=*/true);
    Print(command, 5, "fgh");
  }
  Grant(1, 6);
  for (const auto& task : {live, replayed}) {
    EXPECT_EQ(task->record.forgotten_stdout_bytes(), 3);
    EXPECT_EQ(task->record.forgotten_stderr_bytes(), 2);
    ASSERT_EQ(task->record.output_size(), 1);
    EXPECT_EQ(task->record.output(0).bytes(), "fgh");
  }
}

TEST_F(TaskLogTest, OutputInSingleBytesTakesLittleMoreThanItsSize) {
  const auto task = Start("a", /*streaming=*/true);
  constexpr uint64_t kBytes = 400'000;
  for (uint64_t i = 0; i < kBytes; ++i) Print(1, i, i % 2 == 0 ? "o" : "e", i % 2 != 0);
  EXPECT_LT(task->record.SpaceUsedLong(), 2.2 * kBytes);
  EXPECT_NEAR(log_.held_bytes(), 1.05 * kBytes, 0.05 * kBytes);
  EXPECT_EQ(TaskLog(log_.Snap()).held_bytes(), log_.held_bytes());

  // Neither stream loses a byte that lies beyond the grant.
  Grant(1, 100'001);
  EXPECT_NEAR(task->record.forgotten_stdout_bytes(), 48'001, 2000);
  EXPECT_NEAR(task->record.forgotten_stderr_bytes(), 48'000, 2000);
  Grant(1, kBytes - 100'001);
  EXPECT_EQ(task->record.forgotten_stdout_bytes(), kBytes / 2);
  EXPECT_LT(log_.held_bytes(), 1000);
}

TEST_F(TaskLogTest, ALargeLogIsSerializedInPartsWhileItChanges) {
  for (const uint64_t command : {1, 2, 3}) {
    Start(std::to_string(command));
    Print(command, 0, std::string(4_MiB, 'x'));
    if (command < 3) End(command);
  }
  int pauses = 0;
  const auto change = [&] {
    End(3);
    Start("later " + std::to_string(++pauses));
  };
  const std::string bytes = log_.Snap().Serialize(change).ToString().value();
  TaskLogRecord record;
  ASSERT_TRUE(record.ParseFromString(bytes));
  EXPECT_EQ(pauses, 2);
  EXPECT_EQ(record.tasks_size(), 3);
  EXPECT_EQ(record.requests_size(), 3);
  const TaskLog restored{TaskLog::Snapshot::Parse(bytes).value()};
  EXPECT_EQ(OutputOf(*restored.FindTask(0, 2)), std::string(4_MiB, 'x'));
  EXPECT_FALSE(restored.FindTask(0, 3)->record.has_ended());
}

TEST_F(TaskLogTest, ResultsOverTheCapAreKeptWhileAClientFetchesThem) {
  for (const uint64_t command : {1, 2}) {
    Start(std::to_string(command))->promised = command == 1;
    Print(command, 0, std::string(TaskLog::kMaxResultBytes + 1, 'x'));
    End(command);
  }
  SweepFor(timings().retention / 2);
  ASSERT_NE(log_.FindTask(0, 1), nullptr);
  log_.FindTask(0, 1)->NoteDelivered();
  SweepFor(timings().abandoned_after);
  EXPECT_NE(log_.FindTask(0, 1), nullptr);
  SweepFor(std::chrono::seconds(2));
  EXPECT_EQ(log_.FindTask(0, 1), nullptr);
  EXPECT_NE(log_.FindTask(0, 2), nullptr);
}

TEST_F(TaskLogTest, AResultThatItsClientNeverFetchesGoesWhenAnyWould) {
  Start("promised")->promised = true;
  End(1);
  SweepFor(timings().retention);
  EXPECT_NE(log_.FindTask(0, 1), nullptr);
  SweepFor(std::chrono::seconds(1));
  EXPECT_EQ(log_.FindTask(0, 1), nullptr);
}

TEST_F(TaskLogTest, ResultsAreCappedWithoutASweepAndTheDeliveredGoFirst) {
  const auto held = Start("held");
  for (uint64_t command = 1; command <= 19; ++command) {
    if (command > 1) Start(std::to_string(command))->delivered = command == 5;
    Print(command, 0, std::string(TaskLog::kMaxResultBytes / 16, 'x'));
    End(command);
    EXPECT_LE(log_.held_bytes(),
              TaskLog::kMaxResultBytes + 2 * held->held_bytes);  // And the latest.
  }
  for (const uint64_t kept : {1, 4, 6, 19}) EXPECT_NE(log_.FindTask(0, kept), nullptr) << kept;
  for (const uint64_t gone : {2, 3, 5}) EXPECT_EQ(log_.FindTask(0, gone), nullptr) << gone;
  EXPECT_NE(log_.FindRequest("2"), nullptr);
}

TEST_F(TaskLogTest, ATaskIsAbandonedOnlyOnceItsClientHasBeenGoneAWhile) {
  Start("left to itself", /*streaming=*/true);
  auto task = Start("awaited");
  EXPECT_EQ(SweepFor(timings().abandoned_after * 2), 0);
  task.reset();
  EXPECT_EQ(SweepFor(timings().abandoned_after), 0);
  EXPECT_EQ(SweepFor(std::chrono::seconds(1)), 1);
}

TEST_F(TaskLogTest, ATaskThatNoClientReturnsForAfterARecoveryIsAbandoned) {
  Start("a");
  log_ = TaskLog(log_.Snap());
  EXPECT_EQ(SweepFor(timings().abandoned_after + std::chrono::seconds(1)), 1);
}

TEST_F(TaskLogTest, AResultThatWasSentIsKeptAsLongAsAnyAndItsRequestLonger) {
  Start("delivered");
  Start("undelivered");
  for (const uint64_t command : {1, 2}) {
    Print(command, 0, std::string(2_MiB, 'x'));
    End(command);
  }
  log_.FindTask(0, 1)->NoteDelivered();
  SweepFor(timings().retention);
  for (const uint64_t command : {1, 2}) EXPECT_NE(log_.FindTask(0, command), nullptr);
  SweepFor(std::chrono::seconds(1));
  EXPECT_EQ(log_.held_bytes(), 0);
  EXPECT_NE(log_.FindRequest("delivered"), nullptr);

  log_.StampRequestRevisions(log_.changes(), 7);
  EXPECT_FALSE(log_.MayHaveForgotten(1));
  SweepFor(timings().retention);
  const std::string bytes = log_.Snap().Serialize().ToString().value();
  EXPECT_LT(bytes.size(), 10);
  const TaskLog restored(TaskLog::Snapshot::Parse(bytes).value());
  EXPECT_TRUE(restored.MayHaveForgotten(6));
  EXPECT_FALSE(restored.MayHaveForgotten(7));
  const TaskLog gone_back(restored.Snap().AfterEtcdWentBackTo(3));
  EXPECT_TRUE(gone_back.MayHaveForgotten(2));
  EXPECT_FALSE(gone_back.MayHaveForgotten(3));
  EXPECT_EQ(restored.FindRequest("delivered"), nullptr);
  EXPECT_TRUE(restored.HasForgotten(0, 1));
  EXPECT_FALSE(restored.HasForgotten(0, 3));
}

TEST_F(TaskLogTest, AResultOverTheCapIsKeptWhileItsClientMayBeReconnecting) {
  for (const uint64_t command : {1, 2}) {
    const auto task = Start(std::to_string(command));
    Print(command, 0, std::string(command == 1 ? TaskLog::kMaxResultBytes + 1 : 1, 'x'));
    End(command);
    task->NoteDelivered();
  }
  SweepFor(timings().abandoned_after);
  EXPECT_NE(log_.FindTask(0, 1), nullptr);
  SweepFor(std::chrono::seconds(2));
  EXPECT_TRUE(log_.HasForgotten(0, 1));
}

TEST_F(TaskLogTest, ResultsOfAReplayAreOutsideTheCapUntilDeliveredOrForOneRetention) {
  log_.KeepEveryResult();
  for (const uint64_t command : {1, 2, 3, 4}) {
    Start(std::to_string(command));
    Print(command, 0, std::string(command % 2 == 0 ? 1 : TaskLog::kMaxResultBytes + 1, 'x'));
    End(command);
  }
  log_ = TaskLog(log_.Snap());
  SweepFor(timings().retention / 2);
  for (const uint64_t kept : {1, 2, 3}) ASSERT_NE(log_.FindTask(0, kept), nullptr) << kept;

  // A checkpoint has both the deliveries and the time that has passed.
  log_.FindTask(0, 3)->NoteDelivered();
  log_ = TaskLog(TaskLog::Snapshot::Parse(log_.Snap().Serialize().ToString().value()).value());
  SweepFor(timings().retention / 2);
  EXPECT_TRUE(log_.HasForgotten(0, 3));
  for (const uint64_t kept : {1, 2}) EXPECT_NE(log_.FindTask(0, kept), nullptr) << kept;
  SweepFor(std::chrono::seconds(2));
  EXPECT_TRUE(log_.HasForgotten(0, 1));
}

TEST_F(TaskLogTest, BytesThatAreNoLogAreRefused) {
  Start("a");
  Print(1, 0, "hello");
  const std::string bytes = log_.Snap().Serialize().ToString().value();
  for (const std::string& bad : {bytes.substr(0, 9), bytes + "\xff", std::string("\x0f")}) {
    EXPECT_TRUE(absl::IsInvalidArgument(TaskLog::Snapshot::Parse(bad).status()));
  }
}

class HeldOutputTest : public TaskLogTest {
 protected:
  // In pieces of many sizes, on both streams. Returns it all, in order.
  std::string RunTaskThatPrints(uint64_t size_bytes) {
    const uint64_t command = Start(std::to_string(sequence_))->record.command();
    std::string printed;
    while (printed.size() < size_bytes) {
      std::string piece(4_KiB + random_() % 40'000, '\0');
      for (char& byte : piece) byte = static_cast<char>(random_());
      Print(command, printed.size(), piece, /*is_stderr=*/random_() % 4 == 0);
      printed += piece;
    }
    End(command);
    return printed;
  }

  Hash Save(const TaskLog::Snapshot& snapshot) {
    const TaskLog::Serialized serialized = snapshot.Serialize();
    BytesWriter writer(*store_, serialized.size_bytes());
    EXPECT_EQ(serialized.Write([&](std::string_view piece) { return writer.Append(piece); }),
              absl::OkStatus());
    return writer.Finish().value();
  }

  TaskLog Load(const Hash& saved, const HeldOutput::Limits& limits) {
    BytesReader reader(*store_);
    uint64_t offset_bytes = 0;
    const auto next_piece = [&]() -> absl::StatusOr<std::string> {
      RETURN_IF_ERROR(held_.Spill(*store_, limits));
      ASSIGN_OR_RETURN(std::string piece, reader.Read(saved, offset_bytes, 1_MiB));
      offset_bytes += piece.size();
      return piece;
    };
    return TaskLog(TaskLog::Snapshot::Parse(next_piece).value());
  }

  void Collect() {
    std::vector<Hash> roots;
    for (const std::string& root : held_.Roots()) roots.push_back(HashFromBytes(root).value());
    ASSERT_EQ(store_->Collect([&] { return roots; }), absl::OkStatus());
  }

  const TemporaryFolder folder_;
  const std::unique_ptr<Store> store_ = Store::Open(folder_.path()).value();
  HeldOutput& held_ = HeldOutput::OfThisProcess();
  std::mt19937_64 random_{TestSeed()};
};

TEST_F(HeldOutputTest, CopiesOfALogShareOutputWhichGoesToTheStoreAndComesBack) {
  OnLoop([&] {
    std::vector<std::string> printed;
    for (const uint64_t bytes : {20_MiB, 1_KiB, 100_KiB})
      printed.push_back(RunTaskThatPrints(bytes));
    const uint64_t memory_bytes = held_.memory_bytes();
    std::optional<TaskLog> copy(log_.Snap());
    EXPECT_EQ(held_.memory_bytes(), memory_bytes);

    ASSERT_EQ(held_.Spill(*store_, {.memory_bytes = 0}), absl::OkStatus());
    EXPECT_LT(held_.memory_bytes() + log_.memory_bytes(), 4_KiB);
    log_ = {};
    Collect();
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(OutputOf(*copy->FindTask(0, i + 1)) == printed[i]);

    const Hash saved = Save(copy->Snap());
    EXPECT_LT(store_->usage().disk_bytes, 25_MiB) << "the checkpoint shares the output's pages";
    TaskLogRecord as_before;
    ASSERT_TRUE(as_before.ParseFromString(GetBytes(*store_, saved).value()));
    EXPECT_TRUE(OutputOf({.record = as_before.tasks(0)}) == printed[0]);
    copy = Load(saved, {.memory_bytes = 4_MiB});
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(OutputOf(*copy->FindTask(0, i + 1)) == printed[i]);

    copy.reset();
    EXPECT_EQ(held_.stored_bytes(), 0);
    EXPECT_THAT(held_.Roots(), testing::IsEmpty());
  });
}

TEST_F(HeldOutputTest, AReaderGetsEachStreamOnceInPages) {
  RunTaskThatPrints(3_MiB);
  const auto task = log_.FindTask(0, 1);
  OutputReader reader;
  std::array<std::string, 2> whole, paged;
  const TaskRecord all = task->Read(reader).value();
  for (const Output::Data& data : all.output()) whole[data.is_stderr()] += data.bytes();
  for (TaskRecord page; !page.has_ended();) {
    page = task->Read(reader, paged[0].size(), paged[1].size(), 200_KiB).value();
    ASSERT_EQ(page.forgotten_stdout_bytes(), paged[0].size());
    ASSERT_EQ(page.forgotten_stderr_bytes(), paged[1].size());
    ASSERT_LT(page.ByteSizeLong(), 400_KiB);
    for (const Output::Data& data : page.output()) paged[data.is_stderr()] += data.bytes();
  }
  EXPECT_TRUE(paged == whole);
}

TEST_F(HeldOutputTest, WithNoRoomOnTheDiskTheDeliveredGoFirstAndNoneIsGivenInPart) {
  OnLoop([&] {
    std::array<std::string, 3> printed;
    for (std::string& each : printed) each = RunTaskThatPrints(2_MiB);
    log_.FindTask(0, 2)->NoteDelivered();
    HeldOutput::Limits limits = {.memory_bytes = 0, .most_memory_bytes = 5_MiB, .stored_bytes = 0};
    EXPECT_FALSE(held_.Spill(*store_, limits).ok());
    EXPECT_TRUE(OutputOf(*log_.FindTask(0, 1)) == printed[0]);
    EXPECT_THAT(OutputOf(*log_.FindTask(0, 2)), testing::StartsWith("DATA_LOSS"));

    // These are lost after the checkpoint has been laid out.
    const TaskLog::Serialized serialized = log_.Snap().Serialize();
    limits.most_memory_bytes = 3_MiB;
    EXPECT_FALSE(held_.Spill(*store_, limits).ok());
    EXPECT_LE(held_.memory_bytes(), 3_MiB);
    const TaskLog restored(TaskLog::Snapshot::Parse(serialized.ToString().value()).value());
    EXPECT_THAT(OutputOf(*restored.FindTask(0, 1)), testing::StartsWith("DATA_LOSS"));
    EXPECT_TRUE(restored.HasForgotten(0, 2));
    EXPECT_TRUE(OutputOf(*restored.FindTask(0, 3)) == printed[2]);
    log_ = {};
  });
}

TEST_F(HeldOutputTest, ALogWithDamagedOutputIsNotSavedUntilThatIsRecomputedOrGivenUp) {
  const std::string printed(1_MiB, 'x');
  // The first ends, and the second runs on. Blocks end at other offsets with another piece size.
  const auto play = [&](uint64_t piece_bytes) {
    log_ = {};
    sequence_ = 0;
    for (const uint64_t command : {1, 2}) {
      Start(std::to_string(command));
      for (uint64_t offset = 0; offset < printed.size(); offset += piece_bytes) {
        Print(command, offset, printed.substr(offset, piece_bytes));
      }
    }
    End(1);
  };
  const auto save = [&] { return log_.Snap().Serialize().ToString(); };
  const auto damage = [&] {
    ASSERT_EQ(held_.Spill(*store_, {.memory_bytes = 0}), absl::OkStatus());
    ASSERT_EQ(store_->Collect([] { return std::vector<Hash>(); }), absl::OkStatus());
    for (int i = 0; i < 2; ++i) EXPECT_TRUE(absl::IsUnavailable(save().status()));
    EXPECT_TRUE(log_.HasDamagedOutput());
  };
  OnLoop([&] {
    play(50'000);
    damage();
    log_.SealRunning();
    Print(2, printed.size(), printed);
    TaskLog damaged = std::move(log_);
    play(7'000);
    damaged.TakeOutputFrom(log_.Snap());
    log_ = std::move(damaged);
    const TaskLog restored(TaskLog::Snapshot::Parse(save().value()).value());
    EXPECT_TRUE(OutputOf(*restored.FindTask(0, 1)) == printed);
    EXPECT_TRUE(OutputOf(*restored.FindTask(0, 2)) == printed + printed);

    damage();
    for (int i = 0; i < 100 && !save().ok(); ++i) log_.GiveUpDamagedOutput();
    EXPECT_TRUE(TaskLog(TaskLog::Snapshot::Parse(save().value()).value()).HasForgotten(0, 1));
    log_ = {};
  });
}

TEST_F(HeldOutputTest, OnlyStreamsThatRunCountTowardsTheLimitOfALoad) {
  const auto load = [&] {
    std::string bytes = log_.Snap().Serialize().ToString().value();
    const auto next_piece = [&]() -> absl::StatusOr<std::string> {
      return std::exchange(bytes, {});
    };
    return TaskLog::Snapshot::Parse(next_piece, 1_MiB).status();
  };
  constexpr uint64_t kStreams = 20;
  OnLoop([&] {
    for (uint64_t command = 1; command <= kStreams; ++command) {
      Start(std::to_string(command), /*streaming=*/true);
      Print(command, 0, std::string(250'000, 'x'));
    }
    EXPECT_TRUE(absl::IsResourceExhausted(load()));
    for (uint64_t command = 1; command <= kStreams; ++command) End(command);
    EXPECT_EQ(load(), absl::OkStatus());
    log_ = TaskLog();
  });
}

// It is laid out as earlier releases wrote it.
TEST_F(HeldOutputTest, ALogOfOverTwoGibibytesIsLoadedAndSavedInLittleMemory) {
  constexpr int kTasks = 260;
  TaskLogRecord one;
  TaskRecord& task = *one.add_tasks();
  for (int i = 0; i < 32; ++i) task.add_output()->set_bytes(std::string(256_KiB, '\0'));
  OnLoop([&] {
    const HeldOutput::Limits limits = {.memory_bytes = 16_MiB};
    const auto next_piece = [&]() -> absl::StatusOr<std::string> {
      RETURN_IF_ERROR(held_.Spill(*store_, limits));
      task.set_command(task.command() + 1);
      return task.command() <= kTasks ? one.SerializeAsString() : "";
    };
    const TaskLog::Snapshot snapshot = TaskLog::Snapshot::Parse(next_piece).value();
    EXPECT_GT(held_.stored_bytes(), 2_GiB);
    const TaskLog restored = Load(Save(snapshot), limits);
    EXPECT_LT(held_.memory_bytes(), 20_MiB);
    for (int command = 1; command <= kTasks; ++command) {
      ASSERT_EQ(restored.FindTask(0, command)->output_bytes(), 8_MiB);
    }
    EXPECT_TRUE(OutputOf(*restored.FindTask(0, kTasks)) == std::string(8_MiB, '\0'));
  });
}

}  // namespace
}  // namespace coppice
