#include "host/outside/reach.h"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>

#include "host/outside/fetch.h"

namespace coppice {
namespace {

using boost::asio::ip::tcp;

Reach ReachOf(const std::vector<std::string>& options) { return Reach::Parse(options).value(); }

TEST(Reach, IsNothingUnlessTheOperatorSaysMore) {
  EXPECT_FALSE(ReachOf({}).RouteTo({true, "a.test"}));
  EXPECT_FALSE(ReachOf({"b.test"}).RouteTo({true, "a.test"}));
  EXPECT_FALSE(ReachOf({"public"}).RouteTo({true, "a.test"})->is_named);
  EXPECT_TRUE(ReachOf({"public", "a.test"}).RouteTo({true, "a.test"})->is_named);
}

TEST(Reach, TakesTheClosestPattern) {
  const Reach reach =
      ReachOf({"*.test=http://x:1", "*.a.test=http://x:2/p/", "b.a.test=http://x:3"});
  EXPECT_EQ(reach.RouteTo({true, "a.test"})->server.port, 1);
  EXPECT_EQ(reach.RouteTo({true, "c.a.test"})->path_prefix, "/p");
  EXPECT_EQ(reach.RouteTo({true, "b.a.test"})->server.port, 3);
}

TEST(Reach, RefusesOptionsThatWouldMislead) {
  for (const char* option : {"*", "Public", "a.test=b.test", "a.test=http://u:p@b", "10.0.0.0/8"}) {
    EXPECT_FALSE(Reach::Parse(std::vector<std::string>{option}).ok()) << option;
  }
}

HostList ListOf(const std::vector<std::string>& names) { return {names.begin(), names.end()}; }

TEST(Reach, ASetIsReachedOnlyAtPublicAddressesOrByItsMirror) {
  const Reach reach = ReachOf({"Tools=a.test,*.b.test,more=c.test,d.test=http://x:1,e.test",
                               "more=http://x:2", "tools=f.test"});
  EXPECT_THAT(reach.Expand(ListOf({"tools", "g.test"})).value(),
              testing::ElementsAre("a.test", "*.b.test", "f.test", "g.test"));
  EXPECT_THAT(reach.Expand(ListOf({"more"})).value(), testing::ElementsAre("c.test"));
  EXPECT_FALSE(reach.RouteTo({true, "x.b.test"})->is_named);
  EXPECT_EQ(reach.RouteTo({true, "c.test"})->server.port, 2);
  EXPECT_TRUE(reach.RouteTo({true, "e.test"})->is_named);
  EXPECT_FALSE(reach.RouteTo({true, "g.test"}));
  EXPECT_FALSE(reach.Expand(ListOf({"other"})).ok());
  for (const char* option : {"tools=", "tools=*", "tools=http://x:1", "tools=a.test,word"}) {
    EXPECT_FALSE(Reach::Parse(std::vector<std::string>{option}).ok()) << option;
  }
}

TEST(HttpCall, DialsNoAddressThatItMayNot) {
  boost::asio::io_context loop;
  tcp::acceptor own(loop, {boost::asio::ip::address_v4::loopback(), 0});
  own.non_blocking(true);
  const absl::StatusOr<HttpCall> call =
      HttpCall::Start({.server = {false, "localhost", own.local_endpoint().port()},
                       .path = "/",
                       .may_dial = IsPublicAddress,
                       .longest_silence = std::chrono::milliseconds(100)});
  EXPECT_TRUE(absl::IsPermissionDenied(call.status()));
  boost::system::error_code none_came;
  own.accept(none_came);
  EXPECT_EQ(none_came, boost::asio::error::would_block);
}

// The check refuses every address, so nothing is dialled.
TEST(Fetch, ChecksTheAddressesOfANameThatTheOperatorHasNotNamed) {
  int checks = 0;
  const Fetch fetch{.request = {.method = "GET", .origin = {false, "localhost"}, .path = "/"},
                    .allowed = {"*"},
                    .reach = ReachOf({"public"}),
                    .may_dial = [&](const IpAddress&) { return ++checks < 0; }};
  const absl::StatusOr<tree::RecordedAnswer> answer = fetch.Run();
  ASSERT_TRUE(answer.ok());
  EXPECT_GT(checks, 0);
  EXPECT_EQ(answer->status(), 403);
  EXPECT_EQ(answer->reason(), "localhost is not at a public address");
}

}  // namespace
}  // namespace coppice
