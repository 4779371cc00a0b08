#pragma once

// Which releases of etcd can hold the journal. A version is given as etcd prints it: "3.7.5".

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "tls/credentials.h"

namespace coppice::tree {

inline constexpr char kHowToUpgradeEtcd[] =
    "Restart every member of etcd with this release of Coppice, which upgrades their folders.";

// Whether it is before 3.7. Some of those lose a confirmed write in a crash, or a watch's deletions
// in a compaction, and 3.4 ends at an entry that 3.7 writes. False of one that cannot be read.
bool IsEarlierEtcd(std::string_view version);

// FailedPrecondition, with advice, for such a version. `subject` names the member.
absl::Status CheckEtcdVersion(std::string_view version, std::string_view subject);

// The same for each member that answers promptly. Unavailable if none answers.
absl::Status CheckVersionsOfMembers(const std::vector<std::string>& addresses,
                                    const Credentials& credentials);

}  // namespace coppice::tree
