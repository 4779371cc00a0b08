#include "cli/endpoints.h"

#include <absl/strings/str_split.h>

#include "base/file.h"

namespace coppice::cli {

namespace fs = std::filesystem;

absl::Status NoFleetError(const fs::path& folder) {
  return absl::UnavailableError(fmt::format(
      "There is no fleet in {}. Run `coppice up`, or set COPPICE_DIR to a fleet's folder.",
      folder.string()));
}

absl::Status WriteEndpoints(const fs::path& folder, const std::vector<std::string>& hosts,
                            const std::vector<std::string>& etcd) {
  const auto lines = [](const auto& list) { return fmt::format("{}\n", fmt::join(list, "\n")); };
  RETURN_IF_ERROR(WriteFileAtomically(folder / kEtcdEndpoints, lines(etcd)));
  return WriteFileAtomically(folder / kEndpoints, lines(hosts));
}

std::vector<std::string> ReadAddresses(const fs::path& file) {
  return absl::StrSplit(ReadFile(file).value_or(""), absl::ByAnyChar(" \r\n"), absl::SkipEmpty());
}

}  // namespace coppice::cli
