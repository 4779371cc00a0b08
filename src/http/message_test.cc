#include "http/message.h"

#include <gmock/gmock.h>

#include "http/address_check.h"
#include "http/host_patterns.h"
#include "http/links.h"

namespace coppice {
namespace {

using testing::ElementsAre;

TEST(HttpRequest, LeavesOutWhatIsAboutItsConnection) {
  const absl::StatusOr<HttpRequest> request = HttpRequest::Parse(
      "POST HTTPS://Model.Test.:443/a?b=\xc3\xa9#c HTTP/1.1\r\nHost:x\r\nUpgrade:h2c\r\n"
      "X-Key:1\r\nContent-Length:2\r\n\r\nhi");
  ASSERT_TRUE(request.ok());
  EXPECT_EQ(request->url(), "https://model.test/a?b=%C3%A9%23c");
  EXPECT_THAT(request->headers, ElementsAre(HttpHeader{"x-key", "1"}));
  EXPECT_EQ(request->body, "hi");
}

TEST(HttpRequest, HasNoHostThatAnotherReaderWouldTakeDifferently) {
  for (const char* host : {"a.test@b.test", "a.test:80", "a.test\\.b.test", "a.test?.b.test",
                           "a.test#.b.test", "a..test", "[::1]", "a%2etest", ""}) {
    EXPECT_FALSE(HttpRequest::Parse(fmt::format("GET https://{}/ HTTP/1.1\r\n\r\n", host)).ok())
        << host;
  }
}

TEST(AnswerHead, FramesTheBodyItselfAndTakesNoSecondAnswer) {
  EXPECT_EQ(AnswerHead(200, {{"Transfer-Encoding", "chunked"}, {"Content-Length", "1"}}, 5).value(),
            "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n");
  EXPECT_FALSE(AnswerHead(200, {{"a", "b\r\n\r\nHTTP/1.1 200 OK"}}, 0).ok());
  EXPECT_FALSE(AnswerHead(101, {}, 0).ok());
}

// Nothing here is dialled.
TEST(IsPublicAddress, RefusesWhatIsSetAsideInEachOfItsForms) {
  for (const char* text : {"0.0.0.0",      "10.255.255.255",
                           "100.64.0.0",   "100.127.255.255",
                           "127.0.0.2",    "169.254.0.1",
                           "172.16.0.0",   "172.31.255.255",
                           "192.168.0.1",  "198.19.0.1",
                           "224.0.0.1",    "255.255.255.255",
                           "::",           "::1",
                           "fe80::1",      "fd00::1",
                           "ff02::1",      "::ffff:10.0.0.1",
                           "::10.0.0.1",   "64:ff9b::10.0.0.1",
                           "64:ff9b:1::1", "2002:a00:1::",
                           "2001::1",      "2001:db8::1"}) {
    EXPECT_FALSE(IsPublicAddress(boost::asio::ip::make_address(text))) << text;
  }
  for (const char* text :
       {"9.255.255.255", "11.0.0.0", "100.63.255.255", "100.128.0.0", "172.15.255.255",
        "172.32.0.0", "223.255.255.255", "2600::1", "64:ff9b::11.0.0.0"}) {
    EXPECT_TRUE(IsPublicAddress(boost::asio::ip::make_address(text))) << text;
  }
}

TEST(HostPatterns, MatchWholeLabels) {
  EXPECT_TRUE(Matches("*.a.test", "b.c.a.test"));
  EXPECT_FALSE(Matches("*.a.test", "a.test"));
  EXPECT_FALSE(Matches("*.a.test", "ba.test"));
  EXPECT_FALSE(Matches("a.test", "b.a.test"));
  EXPECT_EQ(ParseHostPattern(" HTTPS://A.test/").value(), "a.test");
  for (const char* text : {"", "*a.test", "a.*.test", "a.test:8", "a.test/b", "10.0.0.1", "a"}) {
    EXPECT_FALSE(ParseHostPattern(text).ok()) << text;
  }
}

TEST(ResolveLink, GivesAMirrorsLinksInTheGuestsTerms) {
  const HttpRequest base{.origin = {true, "a.test"}, .path = "/b/c?d"};
  const auto resolve = [&](const char* link) {
    const auto next = ResolveLink(base, link, {false, "127.0.0.1", 8000}, "/mirror");
    return next.ok() ? next->url() : "refused";
  };
  EXPECT_EQ(resolve("e?f=../g"), "https://a.test/b/e?f=../g");
  EXPECT_EQ(resolve("../e/#f"), "https://a.test/e/");
  EXPECT_EQ(resolve("?e"), "https://a.test/b/c?e");
  EXPECT_EQ(resolve("/mirror/e"), "https://a.test/e");
  EXPECT_EQ(resolve("http://127.0.0.1:8000/mirror/e"), "https://a.test/e");
  EXPECT_EQ(resolve("https://B.test?e"), "https://b.test/?e");
  for (const char* link : {"http://127.0.0.1:8001/", "file:///etc", "https://a.test@b.test/"}) {
    EXPECT_EQ(resolve(link), "refused") << link;
  }
}

TEST(TokenLink, AsksForTheScopeThatTheRegistryNames) {
  EXPECT_EQ(TokenLink(R"(Bearer realm="https://a.test/t",service="s",scope="r:b/c:pull,push")"),
            "https://a.test/t?service=s&scope=r%3Ab%2Fc%3Apull%2Cpush");
  EXPECT_EQ(TokenLink(R"(Basic realm="https://a.test/t")"), "");
}

}  // namespace
}  // namespace coppice
