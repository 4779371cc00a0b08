#include "host/clusters/task_log.h"

#include <gtest/gtest.h>

namespace coppice {
namespace {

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
  TaskLogRecord record;
  ASSERT_TRUE(record.ParseFromString(log_.Snap().Serialize([&] {
    End(3);
    Start("later " + std::to_string(++pauses));
  })));
  EXPECT_EQ(pauses, 2);
  EXPECT_EQ(record.tasks_size(), 3);
  EXPECT_EQ(record.requests_size(), 3);
  const TaskLog restored{TaskLog::Snapshot(record)};
  EXPECT_EQ(restored.FindTask(0, 2)->record.output(0).bytes().size(), 4_MiB);
  EXPECT_FALSE(restored.FindTask(0, 3)->record.has_ended());
}

TEST_F(TaskLogTest, ResultsOverTheCapAreKeptWhileAClientFetchesThem) {
  for (const uint64_t command : {1, 2}) {
    Start(std::to_string(command))->promised = command == 1;
    Print(command, 0, std::string(TaskLog::kMaxResultBytes + 1, 'x'));
    End(command);
  }
  SweepFor(TaskLog::kAbandonedAfter);
  EXPECT_NE(log_.FindTask(0, 1), nullptr);
  SweepFor(std::chrono::seconds(2));
  EXPECT_EQ(log_.FindTask(0, 1), nullptr);
  EXPECT_NE(log_.FindTask(0, 2), nullptr);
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
  EXPECT_EQ(SweepFor(TaskLog::kAbandonedAfter * 2), 0);
  task.reset();
  EXPECT_EQ(SweepFor(TaskLog::kAbandonedAfter), 0);
  EXPECT_EQ(SweepFor(std::chrono::seconds(1)), 1);
}

TEST_F(TaskLogTest, ATaskThatNoClientReturnsForAfterARecoveryIsAbandoned) {
  Start("a");
  log_ = TaskLog(log_.Snap());
  EXPECT_EQ(SweepFor(TaskLog::kAbandonedAfter + std::chrono::seconds(1)), 1);
}

TEST_F(TaskLogTest, ALargeResultGoesSoonAfterDeliveryButItsRequestIsRemembered) {
  Start("delivered")->delivered = true;
  Start("undelivered");
  for (const uint64_t command : {1, 2}) {
    Print(command, 0, std::string(TaskLog::kRetainedBytes + 1, 'x'));
    End(command);
  }
  SweepFor(TaskLog::kBriefRetention * 2);
  EXPECT_EQ(log_.FindTask(0, 1), nullptr);
  EXPECT_NE(log_.FindRequest("delivered"), nullptr);
  EXPECT_NE(log_.FindTask(0, 2), nullptr);

  SweepFor(TaskLog::kRetention * 3);
  EXPECT_EQ(log_.Snap().ToRecord().ByteSizeLong(), 0);
}

}  // namespace
}  // namespace coppice
