// What an engine can do once a guest has taken it over.

#include "engine/engine_process.h"

#include <gmock/gmock.h>

#include <future>

#include "base/fault_point.h"
#include "engine/testing/test_engine.h"

namespace coppice {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::SizeIs;
using ::testing::StartsWith;

class Rogue {
 public:
  Rogue()
      : process_(OrDie(EngineProcess::Spawn({
            .program = COPPICE_ROGUE_ENGINE,
            .store = store_.get(),
            .on_exit = [this](absl::Status why, uint64_t) { ended_.set_value(std::move(why)); },
            .on_complaint = [this](std::string_view line) { complaints_.emplace_back(line); },
        }))) {}

  absl::StatusOr<engine::Reply> Ask(const engine::Request& request) {
    return process_->Call(request);
  }
  absl::StatusOr<engine::Reply> Order(const std::string& order) {
    engine::Request request;
    request.mutable_peek()->set_hashes(order);
    return Ask(request);
  }
  std::string AwaitEnd() { return std::string(ended_.get_future().get().message()); }
  const std::vector<std::string>& complaints() const { return complaints_; }

 private:
  const TemporaryFolder folder_;
  const std::unique_ptr<Store> store_ = OrDie(Store::Open(folder_.path()));
  std::promise<absl::Status> ended_;
  std::vector<std::string> complaints_;
  std::unique_ptr<EngineProcess> process_;
};

TEST(RogueEngine, EverySystemCallThatItDoesNotNeedIsRefused) {
  EXPECT_EQ(OrDie(Rogue().Order("escape")).machines(0), "");
}

TEST(RogueEngine, ItIsKilledForAReplyThatDoesNotFit) {
  std::vector<engine::Request> requests(6);
  requests[0].mutable_control()->add_clusters(1);
  requests[1].mutable_save();
  requests[2].mutable_share();
  requests[3].mutable_digest_cut();
  requests[5].mutable_digest_disk();
  requests[4].mutable_peek()->set_hashes(std::string(sizeof(Hash), 'h'));
  for (const engine::Request& request : requests) {
    Rogue rogue;
    ASSERT_TRUE(absl::IsUnavailable(rogue.Ask(request).status())) << request.kind_case();
    EXPECT_THAT(rogue.AwaitEnd(), HasSubstr("did not fit"));
  }
  const PlantedBug bug("host.trust_the_engine");
  EXPECT_TRUE(Rogue().Ask(requests[0]).ok());
}

TEST(RogueEngine, ItIsKilledForWhatIsNoMessage) {
  using namespace std::string_literals;
  for (const auto& [bytes, why] : {std::pair{"\xff\xff\xff\xff"s, "claims to be"},
                                   std::pair{"\x01\0\0\0\xff"s, "could not be parsed"}}) {
    Rogue rogue;
    EXPECT_TRUE(absl::IsUnavailable(rogue.Order("say " + bytes).status()));
    EXPECT_THAT(rogue.AwaitEnd(), HasSubstr(why));
  }
}

TEST(RogueEngine, ItIsKilledForADigestThatIsNoHash) {
  engine::Report report;
  report.mutable_event()->mutable_digest()->set_memory("short");
  const std::string length = {static_cast<char>(report.ByteSizeLong()), 0, 0, 0};
  Rogue rogue;
  EXPECT_TRUE(
      absl::IsUnavailable(rogue.Order("say " + length + report.SerializeAsString()).status()));
  EXPECT_THAT(rogue.AwaitEnd(), HasSubstr("malformed digest"));
}

TEST(RogueEngine, ItCanNeitherFloodTheLogNorDriveATerminal) {
  Rogue rogue;
  EXPECT_FALSE(rogue.Order("shout").ok());
  EXPECT_THAT(rogue.AwaitEnd(), HasSubstr("status 1"));
  EXPECT_THAT(rogue.complaints(),
              AllOf(SizeIs(1000), Each(AllOf(StartsWith("?[2Jxxx"), SizeIs(1024)))));
}

}  // namespace
}  // namespace coppice
