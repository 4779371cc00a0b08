#include "cli/endpoints.h"

#include <absl/strings/str_split.h>

#include "base/file.h"

namespace coppice::cli {
namespace {

namespace fs = std::filesystem;

std::string HeadingOfLearned(const std::set<std::string>& listed) {
  return fmt::format("beside:{}", fmt::join(listed, ","));
}

}  // namespace

bool IsOfAnotherFleet(const fs::path& folder) {
  const auto has = [&](const char* name) {
    std::error_code ignored;
    return fs::exists(folder / name, ignored);
  };
  if (has(kDescription)) return false;
  // A first `up` that was killed may have left credentials and no description.
  return has(kEndpoints) || has(kEtcdEndpoints) || (has("tls") && !has(kLock));
}

std::string HowToStart(const fs::path& folder, std::string_view command) {
  if (!IsOfAnotherFleet(folder)) return "`coppice up` restarts those that have stopped.";
  return fmt::format(
      "Start `coppice {0}` on its machine as before (with systemd, `systemctl start coppice-{0}`).",
      command);
}

std::string HowToFindHosts(const fs::path& folder) {
  if (IsOfAnotherFleet(folder))
    return "Copy the file `endpoints` from the folder that its hosts use.";
  return "Run `coppice up`, or set COPPICE_DIR to a fleet's folder.";
}

absl::Status NoFleetError(const fs::path& folder) {
  return absl::UnavailableError(
      fmt::format("There is no fleet in {}. {}", folder.string(), HowToFindHosts(folder)));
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

std::vector<std::string> ReadLearnedEndpoints(const fs::path& folder,
                                              const std::set<std::string>& listed) {
  const std::vector<std::string> lines = ReadAddresses(folder / kLearnedEndpoints);
  if (lines.empty() || lines[0] != HeadingOfLearned(listed)) return {};
  return {lines.begin() + 1, lines.end()};
}

void LearnEndpoints(const fs::path& folder, const std::set<std::string>& listed,
                    const std::set<std::string>& addresses) {
  constexpr size_t kMostKept = 256;
  std::vector<std::string> known = ReadLearnedEndpoints(folder, listed);
  const size_t count_before = known.size();
  for (const std::string& address : addresses) {
    if (std::ranges::count(known, address) == 0) known.insert(known.begin(), address);
  }
  if (known.size() == count_before) return;
  known.resize(std::min(known.size(), kMostKept));
  known.insert(known.begin(), HeadingOfLearned(listed));
  WriteFileAtomically(folder / kLearnedEndpoints, fmt::format("{}\n", fmt::join(known, "\n")))
      .IgnoreError();
}

}  // namespace coppice::cli
