#pragma once

// Carries one cluster to a file, and from a file into a fleet that may be in use.

#include "cli/backup/cluster_file.h"
#include "cli/client.h"

namespace coppice::cli {

// Returns the cluster as it was saved. The file appears only when it is whole and durable.
absl::StatusOr<v1::Cluster> SaveToFile(const Client& client, const v1::Cluster& cluster,
                                       const std::filesystem::path& path);

// The saved labels, less those by which a client finds clusters that it made itself.
google::protobuf::Map<std::string, std::string> LabelsToLoad(const ClusterFile& file);

// Gives a host the pages that it lacks, and calls `create` at that host. It may do so again, if the
// host has lost them meanwhile or has no room.
absl::StatusOr<v1::Cluster> LoadFromFile(
    const Client& client, const ClusterFile& file,
    absl::FunctionRef<absl::StatusOr<v1::Cluster>(const Client&)> create);

}  // namespace coppice::cli
