#include "cli/backup/hand_over.h"

#include "cli/backup/transfer.h"
#include "cli/local_files.h"

namespace coppice::cli {
namespace {

// A copy comes up short if a host is lost meanwhile, or meets damage.
constexpr int kMostCopies = 4;

bool HasReason(const absl::Status& status, v1::Error::Reason reason) {
  return ReasonOf(status) == v1::Error::Reason_Name(reason);
}

// Those with the most room come first.
absl::StatusOr<std::vector<std::string>> AddressesToLoadAt(const Client& client, bool is_amd64) {
  ASSIGN_OR_RETURN(v1::HostsReply reply, client.Call(&Stub::Hosts, {}));
  std::ranges::sort(*reply.mutable_hosts(), std::greater(), [&](const v1::Host& host) {
    const bool can_run = !is_amd64 || !host.amd64_signature().empty();
    return std::tuple(can_run, !host.drained(), !host.ephemeral(), host.disk_free_bytes());
  });
  std::vector<std::string> addresses;
  for (const v1::Host& host : reply.hosts()) {
    if (host.serving()) addresses.push_back(host.address());
  }
  if (addresses.empty()) return absl::UnavailableError("No host of the fleet is serving.");
  return addresses;
}

}  // namespace

absl::StatusOr<v1::Cluster> SaveToFile(const Client& client, const v1::Cluster& cluster,
                                       const std::filesystem::path& path) {
  if (std::error_code absent; IsStream(path) || std::filesystem::is_directory(path, absent)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not a plain file. Name one, such as winner.coppice.", path.string()));
  }
  v1::SaveRequest request;
  request.set_cluster(cluster.id());
  const Client owner = client.At(cluster.host_address());
  Meter meter;
  for (int copies = 0; copies < kMostCopies; ++copies) {
    OutputFile output(path);
    RETURN_IF_ERROR(output.Begin(0600));  // It has the guests' secrets.
    ASSIGN_OR_RETURN(const v1::SavedCluster saved, owner.Call(&Stub::Save, request));
    ClusterFileWriter writer(output.fd(), saved);
    RETURN_IF_ERROR(writer.Begin());
    RETURN_IF_ERROR(Download(owner, saved.roots(), writer.Sink(), meter));
    if (!writer.IsWhole()) continue;
    RETURN_IF_ERROR(output.Finish());
    return saved.cluster();
  }
  return absl::UnavailableError(fmt::format(
      "No host sent some of the pages of cluster {}. Run `coppice doctor`.", cluster.id()));
}

google::protobuf::Map<std::string, std::string> LabelsToLoad(const ClusterFile& file) {
  google::protobuf::Map<std::string, std::string> labels = file.saved().cluster().labels();
  for (const char* name : {"lease", "lease-call", "episode", "start", "cached-start"}) {
    labels.erase(name);
  }
  return labels;
}

absl::StatusOr<v1::Cluster> LoadFromFile(
    const Client& client, const ClusterFile& file,
    absl::FunctionRef<absl::StatusOr<v1::Cluster>(const Client&)> create) {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses,
                   AddressesToLoadAt(client, file.saved().cluster().arch() == "amd64"));
  Meter meter;
  for (size_t tries = 1;; ++tries) {
    const Client host = client.At(addresses[(tries - 1) % addresses.size()]);
    const absl::Status sent =
        Upload(std::bind_front(&ClusterFile::Read, &file), file.saved().roots(), host, meter);
    absl::StatusOr<v1::Cluster> made = sent.ok() ? create(host) : sent;
    const bool may_help =
        HasReason(made.status(), v1::Error::DISK_FULL)
            ? tries < addresses.size()
            : HasReason(made.status(), v1::Error::NOT_FOUND) && tries < kMostCopies;
    if (!may_help) return made;
  }
}

}  // namespace coppice::cli
