#pragma once

// What is known of the bugs in etcd's releases. A version is given as etcd prints it, such as
// "3.4.23". The numbers in the comments are those of the issues in etcd's own tracker.

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

inline constexpr char kSoundEtcdVersions[] =
    "Install etcd 3.4.21 or a later 3.4, such as the one in Coppice's package. If etcd's data is "
    "of 3.5, install 3.5.6 or later.";

// Before 3.4.21 and 3.5.5, a lone member confirms a write before it has saved it (14370). From
// 3.5.0 to 3.5.5, a crash can make any member skip or repeat a write (13766, 14685).
bool IsKnownToLoseWrites(std::string_view version);

// Whether a crash can lower the revision during a compaction at the latest revision (17780). That
// was mended in 3.4.32 and 3.5.14. True of a version that cannot be read.
bool MayLoseLatestRevision(std::string_view version);

// FailedPrecondition, with advice, if that version is known to lose writes. `subject` names the
// program or the member.
absl::Status CheckEtcdVersion(std::string_view version, std::string_view subject);

// The same for each member that answers promptly. Unavailable if none answers.
absl::Status CheckVersionsOfMembers(const std::vector<std::string>& addresses,
                                    const Credentials& credentials);

}  // namespace coppice::tree
