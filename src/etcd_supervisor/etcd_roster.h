#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "etcd/etcd.pb.h"

namespace coppice::tree {

// The members of etcd that vote: the peer URL of each, by its id.
using Voters = std::map<uint64_t, std::string>;

// Who etcd's members are at one point in its log.
class EtcdRoster {
 public:
  EtcdRoster() = default;  // Before the first entry.
  static EtcdRoster InSnapshot(std::string_view json);

  // As etcd does, it ignores a change that no longer makes sense when its turn comes.
  void Apply(const etcdserverpb::MemberChange& change);

  const Voters& voters() const { return voters_; }

 private:
  Voters voters_;
  std::map<uint64_t, std::string> learners_;
  // etcd makes an id of a URL and the time in seconds, so a quick retry may ask for one of these.
  std::set<uint64_t> removed_;
};

}  // namespace coppice::tree
