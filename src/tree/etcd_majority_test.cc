// Reads of three members, beside writes that make them answer at different revisions.

#include <gtest/gtest.h>

#include <thread>

#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

constexpr char kBusyKey[] = "coppice/busy";

TEST(EtcdMajority, ASnapshotHasEveryChangeUpToItsRevision) {
  const TemporaryFolder folder;
  Ok(Credentials::Issue(folder.path() / "tls"));
  const std::vector addresses = {Ok(FreeLoopbackAddress()), Ok(FreeLoopbackAddress()),
                                 Ok(FreeLoopbackAddress())};
  std::vector<LocalEtcd> members;
  members.reserve(addresses.size());
  for (size_t i = 0; i < addresses.size(); ++i) {
    Ok(members.emplace_back(LocalEtcd::InFolder(folder.path(), addresses, i)).Found());
  }
  Ok(LocalEtcd::StartAll(members, Daemon::Lifetime::kDiesWithThisThread, {}));
  Etcd etcd(addresses, Ok(members[0].credentials()));
  const Writes change{.puts = {{kBusyKey, "again"}}};
  Ok(etcd.Transact(change.ToRequest()));
  {
    const auto keep_writing = [&](const std::stop_token& stop) {
      while (!stop.stop_requested()) etcd.Transact(change.ToRequest()).IgnoreError();
    };
    std::vector<std::jthread> writers(8);
    for (std::jthread& writer : writers) writer = std::jthread(keep_writing);
    for (int reads = 0; reads < 1000 && !HasFailure();) {
      const absl::StatusOr<Etcd::Snapshot> snapshot = etcd.Read(KeyRange{kBusyKey});
      if (absl::IsUnavailable(snapshot.status())) continue;  // As during an election.
      EXPECT_EQ(snapshot.value().revision, snapshot.value().records.at(0).mod_revision());
      ++reads;
    }
  }
  for (LocalEtcd& member : members) member.daemon().Kill();
}

}  // namespace
}  // namespace coppice::tree
