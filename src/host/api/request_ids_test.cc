#include "host/api/request_ids.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace coppice::api {
namespace {

template <typename Message>
Message Parse(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// If these changed, an upgrade would refuse the retries of requests from before it.
TEST(RequestDigest, NeverChanges) {
  EXPECT_EQ(DigestOf(Parse<v1::ExecRequest>(R"(
      task { command { argv: "env" env { key: "B" value: "2" } env { key: "A" value: "1" } } }
      stdin: "text" max_output_bytes: 100)")),
            16554797371765458169U);
  EXPECT_EQ(DigestOf(Parse<v1::UpdateRequest>("clusters: ['b', 'a'] paused: false")),
            9969509723279439836U);
}

TEST(RequestDigest, TellsClustersApartOnlyWhereARequestCannotBeSplit) {
  const auto prune = [](const char* text) { return DigestOf(Parse<v1::PruneRequest>(text)); };
  EXPECT_EQ(prune("clusters: ['a', 'b']"), prune("clusters: ['b', 'a']"));
  EXPECT_NE(prune("clusters: ['a', 'b']"), prune("clusters: 'a'"));
  EXPECT_EQ(DigestOf(Parse<v1::AdvanceRequest>("clusters: ['a', 'b']")),
            DigestOf(Parse<v1::AdvanceRequest>("clusters: 'a'")));
  EXPECT_NE(DigestOf(v1::AdvanceRequest()), DigestOf(v1::InjectRequest()));
}

TEST(RequestDigests, CoverOnlyAClustersOwnTask) {
  const auto digest = [](const std::string& a, const std::string& b) {
    const auto request =
        Parse<v1::ExecRequest>("cluster_tasks { key: 'a' value { read_file: '" + a +
                               "' } }"
                               "cluster_tasks { key: 'b' value { read_file: '" +
                               b + "' } }");
    return RequestDigests(request).In("a");
  };
  EXPECT_EQ(digest("x", "y"), digest("x", "z"));
  EXPECT_NE(digest("x", "y"), digest("z", "y"));
}

TEST(RequestDigests, IncludeThoseThatEarlierReleasesStored) {
  const auto each = Parse<v1::ExecRequest>("cluster_tasks { key: 'a' value { read_file: 'x' } }");
  EXPECT_TRUE(RequestDigests(each).IsEarlier(3285890153748587635U));

  const auto write = Parse<v1::StartRequest>("task { write_file { path: 'x' keep_mode: true } }");
  const auto unaware = [](const std::string& path) {
    return DigestOf(Parse<v1::StartRequest>("task { write_file { path: '" + path + "' } }"));
  };
  EXPECT_TRUE(RequestDigests(write).IsEarlier(unaware("x")));
  EXPECT_FALSE(RequestDigests(write).IsEarlier(unaware("y")));
}

TEST(FolderDigest, DependsOnContentsAndNotOnChunks) {
  const auto digest = [](std::initializer_list<const char*> chunks) {
    FolderDigest folder;
    for (const char* chunk : chunks) folder.Add(Parse<v1::FileChunk>(chunk));
    return folder.Finish();
  };
  const uint64_t whole = digest({"path: 'a' file_bytes: 3 data: 'x\\0z'", "path: 'b'"});
  EXPECT_EQ(whole, digest({"path: 'b'", "path: 'a' file_bytes: 3 data: 'x'",
                           "path: 'a' file_bytes: 3 offset: 2 data: 'z'"}));
  EXPECT_NE(whole, digest({"path: 'a' file_bytes: 3 data: 'xyz'", "path: 'b'"}));
}

TEST(ContentsDigest, DependsOnEveryByteOfALargeFileAndNotOnChunksOrHoles) {
  const auto digest = [](std::initializer_list<const char*> chunks) {
    ContentsDigest contents;
    for (const char* text : chunks) {
      auto chunk = Parse<v1::FileChunk>(text);
      chunk.set_file_bytes(1_GiB);
      contents.Add(chunk);
    }
    return contents.Finish();
  };
  const uint64_t whole = digest({"path: 'a' offset: 8190 data: 'wx\\0z'", "path: 'b' data: 'y'"});
  EXPECT_EQ(whole, digest({"path: 'b' data: 'y'", "path: 'a' data: '\\0\\0'",
                           "path: 'a' offset: 8190 data: 'w'", "path: 'a' offset: 8191 data: 'x'",
                           "path: 'a' offset: 8193 data: 'z'"}));
  for (const char* other :
       {"path: 'a' offset: 8190 data: 'wxyz'", "path: 'a' offset: 4094 data: 'wx\\0z'",
        "path: 'c' offset: 8190 data: 'wx\\0z'",
        "path: 'a' offset: 8190 data: 'wx\\0z' mode: 0700"}) {
    EXPECT_NE(whole, digest({other, "path: 'b' data: 'y'"})) << other;
  }
  EXPECT_NE(digest({"path: 'empty' mode: 0644"}), digest({"path: 'empty' mode: 040755"}));
}

}  // namespace
}  // namespace coppice::api
