#pragma once

// Where hosts and etcd's members are: the files in a fleet's folder that clients and hosts read.

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::cli {

inline constexpr char kEndpoints[] = "endpoints";
inline constexpr char kEtcdEndpoints[] = "etcd-endpoints";
// Hosts that the fleet has named to a client, and that kEndpoints lacks. The latest come first.
// A first line names the listed hosts. The file is void for any others, which may be another
// fleet's.
inline constexpr char kLearnedEndpoints[] = "learned-endpoints";
// Only `coppice up` makes these two, and the lock first.
inline constexpr char kDescription[] = "fleet.json";
inline constexpr char kLock[] = "lock";

// Whether the folder is for a fleet that `coppice up` does not run from it: one that `init-fleet`
// made, or a client's copy of some of a folder's files.
bool IsOfAnotherFleet(const std::filesystem::path& folder);
// A sentence that says how to start this fleet's `coppice host` or `coppice etcd`.
std::string HowToStart(const std::filesystem::path& folder, std::string_view command);
// A sentence that says what to do about a folder that names no host.
std::string HowToFindHosts(const std::filesystem::path& folder);

absl::Status WriteEndpoints(const std::filesystem::path& folder,
                            const std::vector<std::string>& hosts,
                            const std::vector<std::string>& etcd);
// None, if the file cannot be read.
std::vector<std::string> ReadAddresses(const std::filesystem::path& file);
std::vector<std::string> ReadLearnedEndpoints(const std::filesystem::path& folder,
                                              const std::set<std::string>& listed);
// Adds to kLearnedEndpoints, if the folder can be written.
void LearnEndpoints(const std::filesystem::path& folder, const std::set<std::string>& listed,
                    const std::set<std::string>& addresses);
absl::Status NoFleetError(const std::filesystem::path& folder);

}  // namespace coppice::cli
