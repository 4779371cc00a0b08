#pragma once

// Where hosts and etcd's members are: the files in a fleet's folder that clients and hosts read.

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace coppice::cli {

inline constexpr char kEndpoints[] = "endpoints";
inline constexpr char kEtcdEndpoints[] = "etcd-endpoints";

absl::Status WriteEndpoints(const std::filesystem::path& folder,
                            const std::vector<std::string>& hosts,
                            const std::vector<std::string>& etcd);
// None, if the file cannot be read.
std::vector<std::string> ReadAddresses(const std::filesystem::path& file);
absl::Status NoFleetError(const std::filesystem::path& folder);

}  // namespace coppice::cli
