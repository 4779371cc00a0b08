#include "tree/checksum.h"

#include <gtest/gtest.h>

#include "tree/journal_fixture.h"
#include "tree/keys.h"

namespace coppice::tree {
namespace {

TEST(Checksum, EveryFlippedBitOfAKeyOrAValueIsFound) {
  const std::pair<std::string, std::string> records[] = {
      {keys::Of(keys::kHorizons, "a"), At(7, 1).SerializeAsString()}, {keys::kClock, "1234"}};
  for (const auto& [key, value] : records) {
    std::string stored = WithChecksum(key, value);
    for (size_t bit = 0; bit < 8 * stored.size(); ++bit) {
      std::string damaged = stored;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      EXPECT_FALSE(RemoveChecksum(key, damaged)) << key << ", bit " << bit;
    }
    EXPECT_TRUE(RemoveChecksum(key, stored));
    EXPECT_EQ(stored, value);
  }
  std::string stored = WithChecksum(records[0].first, records[0].second);
  EXPECT_FALSE(RemoveChecksum(keys::Of(keys::kHorizons, "c"), stored));
}

TEST(Checksum, AnEarlierBuildCanReadARecordAndChangeIt) {
  const std::string key = keys::Of(keys::kHorizons, "a");
  for (const uint64_t instant_ns : {0, 8}) {
    Position position;
    ASSERT_TRUE(position.ParseFromString(WithChecksum(key, At(7, 0).SerializeAsString())));
    EXPECT_EQ(position.instant_ns(), 7);
    position.set_instant_ns(instant_ns);
    std::string stored = position.SerializeAsString();
    EXPECT_TRUE(RemoveChecksum(key, stored));
    EXPECT_EQ(stored, position.SerializeAsString());
  }
  EXPECT_EQ(std::atoll(WithChecksum(keys::kClock, "1234").c_str()), 1234);
}

class RealChecksum : public testing::Test, public JournalFixture {};

TEST_F(RealChecksum, ADamagedRecordIsReadFromAnotherMemberOrNotAtAll) {
  journal.reset();
  const std::string key = keys::Of(keys::kHorizons, "a");
  Writes writes;
  writes.Put(key, At(7, 1));
  etcdserverpb::TxnRequest request = writes.ToRequest();
  Ok(Client().Transact(request));

  // A second etcd stands for a member of the first, since a client cannot tell.
  const std::string address = Ok(FreeLoopbackAddress());
  LocalEtcd other({.name = "other",
                   .address = address,
                   .listen = address,
                   .members = {address},
                   .dir = folder.path() / "other",
                   .tls_dir = folder.path() / "tls",
                   .pid_file = folder.path() / "other.pid",
                   .log_file = folder.path() / "other.log"});
  Ok(other.Found());
  Ok(other.Start(Daemon::Lifetime::kDiesWithThisThread));
  const Credentials tls = Ok(etcd.credentials());
  request.mutable_success(0)->mutable_put()->mutable_value()->back() ^= 2;
  Ok(Etcd({other.address()}, tls).Transact(request));

  EXPECT_TRUE(absl::IsDataLoss(Etcd({other.address()}, tls).Read(KeyRange{key}).status()));
  for (int client = 0; client < 16; ++client) {  // Each begins with a member of its own choosing.
    Etcd both({other.address(), etcd.address()}, tls);
    EXPECT_EQ(Ok(both.Read(KeyRange{key})).records.at(0).value(), At(7, 1).SerializeAsString());
  }
  other.daemon().Kill();
}

}  // namespace
}  // namespace coppice::tree
