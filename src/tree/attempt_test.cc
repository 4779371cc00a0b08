// Attempts at a request that arrive at host "a", and are held up while "b" answers others.

#include "tree/attempt.h"

#include <gtest/gtest.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

using namespace std::chrono_literals;

class LateAttempt : public testing::Test, public JournalFixture {
 protected:
  // Each stays as timely as it is made, however slow the machine.
  static Attempt ArriveAt(Journal& host, const std::string& request_id, bool timely = true) {
    Ok(host.CatchUp());
    Attempt attempt = host.NewAttempt();
    attempt.request_id = request_id;
    attempt.timely_until += timely ? 1h : -1h;
    return attempt;
  }
  absl::Status Protect(Journal& host, bool is_protected, const Attempt& attempt = {}) {
    const auto edit = [&](Settings& it) { it.set_is_protected(is_protected); };
    return host.Update({&root, 1}, edit, attempt.request_id, 0, attempt);
  }
  bool IsProtected() {
    Ok(journal->CatchUp());
    return Ok(journal->Get(root)).settings().is_protected();
  }
  JournalOptions LongLived(const std::string& name) const {
    JournalOptions options = Options(name);
    options.lease = 600s;
    options.remember_requests = 1h;
    return options;
  }
  void SetUp() override {
    Reopen(LongLived("a"));
    other = Ok(Journal::Open(LongLived("b")));
  }

  const ClusterId root = Create();
  std::unique_ptr<Journal> other;
};

TEST_F(LateAttempt, IsVoidOnceAnotherIsRefusedButTheRequestMayBeSentAnew) {
  const Attempt first = ArriveAt(*journal, "step");
  Ok(other->RecordRefusal(ArriveAt(*other, "step")));
  Ok(other->Collect());
  EXPECT_TRUE(absl::IsUnavailable(Protect(*journal, true, first)));
  EXPECT_FALSE(IsProtected());

  Ok(Protect(*journal, true, ArriveAt(*journal, "step")));
  EXPECT_TRUE(IsProtected());
}

TEST_F(LateAttempt, IsKnownByItsClientsRevisionIfItArrivesAfterALaterChange) {
  const int64_t sent = ArriveAt(*journal, "").revision;
  Ok(Protect(*other, true));
  Attempt late = ArriveAt(*journal, "random:1", /*timely=*/false);
  late.sent_after_revision = sent;
  EXPECT_TRUE(WasOvertaken(Protect(*journal, false, late)));
  EXPECT_TRUE(IsProtected());

  late.sent_after_revision = late.revision;
  Ok(Protect(*journal, false, late));
}

TEST_F(LateAttempt, IsRefusedForGoodOnceItsRecordHasBeenCollected) {
  Attempt attempt = ArriveAt(*journal, "random:1");
  attempt.first_sent_revision = attempt.revision;
  Ok(Protect(*journal, true, attempt));
  Ok(Protect(*journal, false));
  Ok(Ok(Journal::Open(Options("forgetful")))->Collect());
  Ok(journal->CatchUp());
  EXPECT_TRUE(WasForgotten(Protect(*journal, true, attempt)));
  EXPECT_FALSE(IsProtected());

  Attempt next = ArriveAt(*journal, "random:2");
  next.first_sent_revision = next.revision;
  Ok(Protect(*journal, true, next));
}

TEST_F(LateAttempt, IsKnownByItsNumberIfItArrivesAfterTheRefusal) {
  Attempt second = ArriveAt(*other, "random:1");
  second.number = 1;
  Ok(other->RecordRefusal(second));
  EXPECT_TRUE(absl::IsUnavailable(Protect(*journal, true, ArriveAt(*journal, "random:1"))));
}

TEST_F(LateAttempt, ThatGetsThroughFirstPreventsTheRefusal) {
  const Attempt second = ArriveAt(*other, "step");
  Ok(Protect(*journal, true, ArriveAt(*journal, "step")));
  EXPECT_TRUE(absl::IsUnavailable(other->RecordRefusal(second)));
}

TEST_F(LateAttempt, OverwritesALaterChangeOnlyWhileItIsTimely) {
  const Attempt timely = ArriveAt(*journal, "timely");
  const Attempt late = ArriveAt(*journal, "late", /*timely=*/false);
  Ok(Protect(*other, true));
  EXPECT_TRUE(absl::IsUnavailable(Protect(*journal, false, late)));
  EXPECT_TRUE(IsProtected());
  Ok(Protect(*journal, false, timely));
}

TEST_F(LateAttempt, IsNotDisturbedByAMove) {
  const Attempt late = ArriveAt(*journal, "late", /*timely=*/false);
  Ok(journal->HandOver({&root, 1}, "b"));
  Ok(Protect(*journal, true, late));
}

TEST_F(LateAttempt, DoesNotDrainAHostAgain) {
  const Attempt late = ArriveAt(*journal, "", /*timely=*/false);
  Ok(other->SetDrained("b", true));
  Ok(other->SetDrained("b", false));
  EXPECT_TRUE(absl::IsUnavailable(journal->SetDrained("b", true, late)));
}

TEST_F(LateAttempt, IsVoidOnceItsCallerHasGone) {
  Attempt attempt = ArriveAt(*journal, "step");
  attempt.caller_has_gone = std::make_shared<std::atomic<bool>>(true);
  EXPECT_TRUE(absl::IsUnavailable(Protect(*journal, true, attempt)));
}

TEST_F(LateAttempt, DoesNotOutliveItsHostsLease) {
  const Attempt attempt = ArriveAt(*other, "step");
  Ok(Client().Delete({keys::Of(keys::kAlive, "b")}));
  EXPECT_TRUE(absl::IsUnavailable(Protect(*journal, true, attempt)));
  other = Ok(Journal::Open(LongLived("b")));
  EXPECT_TRUE(absl::IsUnavailable(Protect(*other, true, attempt)));
}

TEST_F(LateAttempt, OutlivesAnAccusationThatItsHostRefutes) {
  const Attempt attempt = ArriveAt(*other, "step");
  ASSERT_TRUE(Ok(journal->Accuse("b")));
  const int64_t accused_at = journal->latest_revision();
  EXPECT_TRUE(Eventually([&] { return CountKeys(keys::kAccused) == 0; }));
  EXPECT_FALSE(Ok(journal->Expel("b", accused_at)));
  EXPECT_EQ(Protect(*other, true, attempt), absl::OkStatus());
}

TEST_F(LateAttempt, ARefusalIsForgottenWhenItIsOld) {
  Reopen(Options("a"));
  Ok(journal->RecordRefusal(ArriveAt(*journal, "step")));
  EXPECT_EQ(CountKeys(keys::kRequests), 1);
  Ok(journal->Collect());
  EXPECT_EQ(CountKeys(keys::kRequests), 0);
}

}  // namespace
}  // namespace coppice::tree
