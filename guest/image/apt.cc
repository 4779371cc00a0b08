#include "image/apt.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <cstdlib>
#include <optional>
#include <regex>

#include "base/file.h"
#include "base/open_file.h"
#include "base/run_program.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

constexpr char kKeyring[] = "/usr/share/keyrings/debian-archive-keyring.gpg";

absl::StatusOr<std::string> FindMirror() {
  if (const char* mirror = std::getenv("COPPICE_MIRROR")) return mirror;
  // The first knows a Debian mirror for sure, but only once the host has fetched its lists.
  for (const auto& filter : {std::pair{"--release-info", "Label: Debian"},
                             {"--no-release-info", "Release: bookworm"},
                             {"--no-release-info", "Release: trixie"}}) {
    ASSIGN_OR_RETURN(const std::string mirrors,
                     RunProgram({"apt-get", "indextargets", "--format", "$(REPO_URI)", filter.first,
                                 filter.second, "Component: main"}));
    if (!mirrors.empty()) return mirrors.substr(0, mirrors.find('\n'));
  }
  return absl::FailedPreconditionError(
      "apt's configuration names no Debian mirror; set COPPICE_MIRROR to the address of one");
}

// apt syncs nothing, and trusts whatever it finds. So each run of it lies between the making and
// the removal of this durable mark, and what was written after a mark that is found is discarded.
constexpr char kUnsyncedMark[] = "unsynced";

absl::Status SyncAndUnmark(const fs::path& folder) {
  RETURN_IF_ERROR(RunProgram({"sync", "--file-system", folder}).status());
  std::error_code harmless;
  fs::remove(folder / kUnsyncedMark, harmless);
  return absl::OkStatus();
}

std::optional<time_t> ChangeTime(const fs::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return status.st_ctime;
}

absl::Status DiscardUnsynced(const fs::path& folder) {
  const std::optional<time_t> marked = ChangeTime(folder / kUnsyncedMark);
  if (!marked) return absl::OkStatus();
  std::error_code error;
  std::vector<fs::path> doubtful = {folder / "var", folder / "debs/partial"};
  for (const fs::path& file : fs::directory_iterator(folder / "debs", error)) {
    if (ChangeTime(file) >= marked) doubtful.push_back(file);
  }
  for (const fs::path& path : doubtful) {
    if (fs::remove_all(path, error); error) return FileError(error.value(), "remove", path);
  }
  return SyncAndUnmark(folder);
}

}  // namespace

absl::StatusOr<Apt> Apt::Open(const fs::path& folder, const std::string& architecture) {
  ASSIGN_OR_RETURN(FileDescriptor lock, LockFile(folder / "lock"));
  RETURN_IF_ERROR(DiscardUnsynced(folder));
  ASSIGN_OR_RETURN(const std::string mirror, FindMirror());
  ASSIGN_OR_RETURN(const std::string proxies, RunProgram({"apt-config", "dump", "--no-empty",
                                                          "Acquire::http", "Acquire::https"}));
  for (const char* below : {"etc/apt/apt.conf.d", "etc/apt/preferences.d", "debs/partial",
                            "nothing/partial", "var/cache/apt", "var/lib/apt/lists/partial"}) {
    std::error_code reported_by_apt;
    fs::create_directories(folder / below, reported_by_apt);
  }
  RETURN_IF_ERROR(WriteFile(folder / "var/lib/dpkg/status", ""));
  RETURN_IF_ERROR(
      WriteFile(folder / "etc/apt/sources.list",
                fmt::format("deb [signed-by={}] {} {} main\n", kKeyring, mirror, kSuite)));
  RETURN_IF_ERROR(WriteFile(folder / "apt.conf",
                            fmt::format(R"(
Dir "{0}";
Dir::Cache::Archives "{0}/debs";
APT::Architecture "{2}";
APT::Architectures "{2}";
APT::Install-Recommends "false";
APT::Cmd::Pattern-Only "true";
APT::Get::Assume-Yes "true";
APT::Sandbox::User "root";
APT::Update::Error-Mode "any";
Acquire::Languages "none";
Acquire::Retries "3";
{1})",
                                        folder.string(), proxies, architecture),
                            0600));

  Apt apt(folder, std::move(lock), architecture);
  RETURN_IF_ERROR(apt.RunDurably({"apt-get", "update"}));
  return apt;
}

absl::StatusOr<std::string> Apt::Run(const std::vector<std::string>& arguments,
                                     std::string_view downloads) const {
  return RunProgram(arguments,
                    {.environment = {"LC_ALL=C", "APT_CONFIG=" + (folder_ / "apt.conf").string()},
                     .directory = folder_ / downloads});
}

absl::Status Apt::RunDurably(const std::vector<std::string>& arguments) const {
  RETURN_IF_ERROR(WriteFileAtomically(folder_ / kUnsyncedMark, ""));
  absl::Status status = Run(arguments).status();
  status.Update(SyncAndUnmark(folder_));
  return status;
}

absl::StatusOr<std::vector<fs::path>> Apt::Fetch(std::vector<std::string> request) const {
  RETURN_IF_ERROR(RunDurably(request));

  // apt names a file only if it would have to fetch it, so ask again as if we had none.
  const std::string nothing = folder_ / "nothing";
  request.insert(request.end(), {"-qq", "--print-uris", "-oDir::Cache::Archives=" + nothing});
  ASSIGN_OR_RETURN(const std::string listing, Run(request, "nothing"));
  std::vector<fs::path> files;
  for (const auto line : absl::StrSplit(listing, '\n')) {
    const std::vector<std::string> address_and_name = absl::StrSplit(line, ' ');
    if (address_and_name.size() > 2) files.push_back(folder_ / "debs" / address_and_name[1]);
  }
  return files;
}

absl::StatusOr<std::vector<fs::path>> Apt::Download(
    const std::vector<std::string>& packages) const {
  std::vector<std::string> request = {"apt-get", "install", "--download-only", "?essential"};
  request.insert(request.end(), packages.begin(), packages.end());
  absl::StatusOr<std::vector<fs::path>> files = Fetch(std::move(request));
  const std::string complaint(files.status().message());
  const std::regex unknown(R"(Unable to locate package (\S+)|Package '(\S+)' has no installation)");
  std::smatch name;
  if (!std::regex_search(complaint, name, unknown)) return files;
  return absl::NotFoundError(
      fmt::format("Debian {} has no package \"{}\" for {}. Correct the name, or leave it out "
                  "of `packages`",
                  kSuite, name.str(1) + name.str(2), architecture_));
}

absl::StatusOr<fs::path> Apt::DownloadAlone(const std::string& package) const {
  ASSIGN_OR_RETURN(const std::vector<fs::path> files, Fetch({"apt-get", "download", package}));
  if (files.empty()) return absl::NotFoundError(fmt::format("apt has no file for {}", package));
  return files[0];
}

absl::StatusOr<fs::path> Apt::DownloadKernel() const {
  const std::string package = "linux-image-" + architecture_;
  ASSIGN_OR_RETURN(const std::string depends, Run({"apt-cache", "depends", package}));
  if (std::smatch name; std::regex_search(depends, name, std::regex("Depends: (linux-\\S+)"))) {
    return DownloadAlone(name[1]);
  }
  return absl::NotFoundError(fmt::format("{} names no kernel", package));
}

}  // namespace coppice::image
