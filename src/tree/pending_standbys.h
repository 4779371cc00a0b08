#pragma once

// Every transaction that changes the tree wakes every host, and most of them record a standby. So
// in a large fleet an owner puts that record under a key that nobody watches, and one host moves
// all such records into the tree together, a few times a second.

#include "tree/etcd.h"

namespace coppice::tree {

// Any host may call it, at any time: a record is moved only if it is still the one that was read.
// Whatever replaces a cluster's standby, or removes the cluster, must delete its pending record.
absl::Status PublishPendingStandbys(Etcd& etcd);

}  // namespace coppice::tree
