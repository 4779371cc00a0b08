#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <string>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

// What is wrong with one member's database.
struct Damage {
  enum class Kind {
    kNone,
    kWrongChecksum,  // A record fails its checksum, and another member has it whole.
    kOutvoted,       // Its records differ from those that two others agree on.
    kDisputed,       // They differ from the others', and nothing shows whose are right.
    kEverywhere,     // A record is wrong on every member that answers.
  };
  Kind kind = Kind::kNone;
  std::string key;  // Of the first record that is in doubt.
  // The others have a quorum without it, and their leader, which it would copy, has those records.
  bool can_rejoin = false;
};

// Reads all of a running member's records, checks their checksums, and compares them with another
// member's. That finds what checksums cannot: damage to a key or a revision, or to a record of an
// earlier build. A lone member's are compared with the log in its `data` folder, if that is given.
// An error if it could not finish, or `stop` said so.
absl::StatusOr<Damage> AuditMember(const std::string& address, std::span<const std::string> others,
                                   const std::filesystem::path& data, const Credentials& tls,
                                   const std::function<bool()>& stop);

}  // namespace coppice::tree
