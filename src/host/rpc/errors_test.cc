#include "host/rpc/errors.h"

#include <gtest/gtest.h>

#include "base/cause.h"

namespace coppice {
namespace {

TEST(Errors, AnotherHostLearnsThatABlobIsUnheld) {
  const absl::Status unheld = WithCause(absl::DataLossError("gone"), Cause::kBlobUnheld);
  for (const absl::Status& sent :
       {unheld, AsUnavailable(unheld), AsInterruption(AsUnavailable(unheld))}) {
    const absl::Status heard = FromError(ToError(sent));
    EXPECT_EQ(heard.code(), sent.code());
    EXPECT_EQ(CauseOf(heard), Cause::kBlobUnheld);
  }
}

TEST(Errors, WordsInAMessageGiveItNoCause) {
  const absl::Status quoted = absl::UnavailableError("no host that answers has blob 00");
  EXPECT_EQ(CauseOf(FromError(ToError(quoted))), Cause::kNone);
}

}  // namespace
}  // namespace coppice
