// Hosts join an etcd that has no id yet.

#include "tree/fleet_id.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "tree/journal_fixture.h"

namespace coppice::tree {
namespace {

TEST(FleetId, AHostThatWasLetInWithoutOneTakesThatWhichAnotherThenDrew) {
  const JournalFixture fleet;
  Etcd etcd = fleet.Client();
  const TemporaryFolder used;
  const TemporaryFolder empty;
  Ok(WriteFile(used.path() / "fleet-random-id", "earlier\nearlier\n"));

  Ok(CheckFleetId(etcd, used.path(), /*is_store_empty=*/false));
  Ok(KeepFleetId(etcd, empty.path()));
  Ok(KeepFleetId(etcd, used.path()));
  EXPECT_EQ(CheckFleetId(etcd, used.path(), /*is_store_empty=*/false), absl::OkStatus());
}

}  // namespace
}  // namespace coppice::tree
