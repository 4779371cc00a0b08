#include "image/packages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/run_program.h"

namespace coppice::image {
namespace {

const std::string kDatabase = "/var/lib/dpkg/";
constexpr std::string_view kLeftOut[] = {"/usr/share/doc/", "/usr/share/info/",
                                         "/usr/share/lintian/", "/usr/share/locale/",
                                         "/usr/share/man/"};
constexpr int kReaderThreads = 8;

absl::StatusOr<Files> ReadPart(const std::filesystem::path& deb, const char* part) {
  ASSIGN_OR_RETURN(const std::string tar, RunProgram({"dpkg-deb", part, deb}));
  return ReadTar(tar);
}

// The words of each line of a control file. None if there is no such file.
std::vector<std::vector<std::string>> Lines(const Package& package, const std::string& name) {
  std::vector<std::vector<std::string>> lines;
  if (const auto file = package.control.find(name); file != package.control.end()) {
    for (const auto line : absl::StrSplit(file->second.content, '\n')) {
      lines.push_back(absl::StrSplit(line, absl::ByAnyChar(" \t"), absl::SkipEmpty()));
    }
  }
  return lines;
}

// As dpkg writes it: with the architecture, if several may be installed at once.
std::string NameOf(const Package& package) {
  std::map<std::string, std::string> fields;
  for (const auto& words : Lines(package, "/control")) {
    if (words.size() == 2) fields.emplace(words[0], words[1]);
  }
  const bool qualified = fields["Multi-Arch:"] == "same";
  return fields["Package:"] + (qualified ? ":" + fields["Architecture:"] : "");
}

// dpkg expects each configuration file to wait under another name until its package is configured.
// It gets its own name too, because other packages' scripts may need it before then.
void RecordStatus(const Package& package, Files& root) {
  std::string conffiles;
  for (const auto& words : Lines(package, "/conffiles")) {
    if (words.size() != 1 || !package.data.contains(words[0])) continue;
    conffiles += fmt::format(" {} newconffile\n", words[0]);
    root[words[0] + ".dpkg-new"] = package.data.at(words[0]);
  }
  std::string& status = root[kDatabase + "status"].content;
  status += std::string(absl::StripAsciiWhitespace(package.control.at("/control").content));
  status += "\nStatus: install ok unpacked\n";
  status += conffiles.empty() ? "\n" : "Conffiles:\n" + conffiles + "\n";
}

void RecordTriggers(const Package& package, const std::string& name, Files& root) {
  for (const auto& words : Lines(package, "/triggers")) {
    if (words.size() < 2 || !words[0].starts_with("interest")) continue;
    const std::string listener = name + (words[0].ends_with("-noawait") ? "/noawait\n" : "\n");
    if (words[1].starts_with('/')) {
      root[kDatabase + "triggers/File"].content += words[1] + ' ' + listener;
    } else {
      root[kDatabase + "triggers/" + words[1]].content += listener;
    }
  }
}

void RecordInfo(const Package& package, const std::string& name, Files& root) {
  const std::string prefix = kDatabase + "info/" + name + '.';
  for (const auto& [path, file] : package.control) {
    if (path != "/control") root[prefix + path.substr(1)] = file;
  }
  std::string& list = root[prefix + "list"].content = "/.\n";
  for (const auto& [path, file] : package.data) list += path + '\n';
}

absl::Status MoveData(Package& package, const std::string& name, Files& root) {
  for (auto& [path, file] : package.data) {
    const auto covers = [name = &path](std::string_view top) { return name->starts_with(top); };
    const bool folder = S_ISDIR(file.mode);
    if (!folder && std::ranges::any_of(kLeftOut, covers)) continue;
    const auto other = root.find(path);
    if (other == root.end() || (!folder && S_ISDIR(other->second.mode))) {
      root[path] = std::move(file);
    } else if (!folder) {
      return absl::FailedPreconditionError(
          fmt::format("{} and another package both provide {}; leave one of them out", name, path));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Package> ReadPackage(const std::filesystem::path& deb) {
  Package package;
  ASSIGN_OR_RETURN(package.control, ReadPart(deb, "--ctrl-tarfile"));
  ASSIGN_OR_RETURN(package.data, ReadPart(deb, "--fsys-tarfile"));
  if (!package.control.contains("/control")) {
    return absl::DataLossError(deb.string() + " has no control file");
  }
  return package;
}

absl::StatusOr<std::vector<Package>> ReadPackages(const std::vector<std::filesystem::path>& debs) {
  std::vector<absl::StatusOr<Package>> results(debs.size());
  {
    std::atomic<size_t> next = 0;
    std::vector<std::jthread> threads(kReaderThreads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t i; (i = next++) < debs.size();) results[i] = ReadPackage(debs[i]);
      });
    }
  }
  std::vector<Package> packages;
  for (absl::StatusOr<Package>& result : results) {
    RETURN_IF_ERROR(result.status());
    packages.push_back(*std::move(result));
  }
  return packages;
}

absl::StatusOr<Files> Unpack(std::vector<Package> packages) {
  Files root = {{kDatabase + "info/format", {"1\n"}},
                {kDatabase + "triggers/Unincorp", {}},
                {kDatabase + "updates", {.mode = S_IFDIR | 0755}}};
  for (Package& package : packages) {
    const std::string name = NameOf(package);
    RecordStatus(package, root);
    RecordTriggers(package, name, root);
    RecordInfo(package, name, root);
    RETURN_IF_ERROR(MoveData(package, name, root));
  }
  return root;
}

}  // namespace coppice::image
