#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "tls/credentials.h"
#include "tree/etcd.h"

namespace coppice::tree {

// What is wrong with one member's database.
struct Damage {
  enum class Kind {
    kNone,
    kWrongChecksum,  // A record fails its checksum, or the log's, and another member has it whole.
    kOutvoted,       // Its records differ from those that two others, of two origins, agree on.
    kDisputed,       // They differ from the others', and nothing shows whose are right.
    kDisputedCopy,   // Likewise, but its database is only a copy of another member's.
    kEverywhere,     // A record is wrong on every member that answers.
  };
  // Whether this member is shown to be the one at fault.
  bool is_proved() const { return kind == Kind::kWrongChecksum || kind == Kind::kOutvoted; }

  Kind kind = Kind::kNone;
  std::string key;  // Of the first record that is in doubt.
  // The others have a quorum without it, and their leader, which it would copy, has those records.
  bool can_rejoin = false;
};

// Every key but the ballast, which is large, and which nothing reads.
std::vector<KeyRange> ListAuditedRanges();

// Reads all of a running member's records, checks their checksums, and compares them with another
// member's. That finds what checksums cannot: damage to a key or a revision, or to a record of an
// earlier build. The log in its `data` folder, if that is given, is consulted about a lone member's
// records, and about those on which two members differ.
// An error if it could not finish, or `stop` said so.
absl::StatusOr<Damage> AuditMember(const std::string& address, std::span<const std::string> others,
                                   const std::filesystem::path& data, const Credentials& tls,
                                   const std::function<bool()>& stop);

// Those of the members that answer whose latest writes differ from the others', as they do once a
// damaged database has judged a transaction otherwise. It reads only a record for each host.
std::vector<std::string> ListDivergedMembers(std::vector<std::string> members,
                                             const Credentials& tls);

}  // namespace coppice::tree
