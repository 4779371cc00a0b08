#include "environment/environment_file.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "environment/environment.h"
#include "pages/hash.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMaxFileBytes = 4_MiB;
// The parser goes one call deeper for each dot in a key, and sets no limit of its own.
constexpr int kMaxDots = 8192;

}  // namespace

absl::StatusOr<toml::table> ParseEnvironmentFile(const fs::path& folder) {
  return ParseBoundedToml(folder / kEnvironmentFile);
}

absl::StatusOr<toml::table> ParseBoundedToml(const std::string& path) {
  std::error_code reported_below;
  if (const uint64_t size = fs::file_size(path, reported_below);
      !reported_below && size > kMaxFileBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has more than {} bytes. Put long scripts in files of their own", path, kMaxFileBytes));
  }
  ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  if (std::ranges::count(text, '.') > kMaxDots) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has more than {} dots. Put long scripts in files of their own", path, kMaxDots));
  }
  return ParseToml(text, path);
}

absl::StatusOr<Table> TopTable(const toml::table& document) {
  ASSIGN_OR_RETURN(const Table top, Table::Of(document, {"arch",
                                                         "base",
                                                         "date",
                                                         "machines",
                                                         "machine",
                                                         "memory",
                                                         "disk",
                                                         "disks",
                                                         "cpus",
                                                         "cpu_speed",
                                                         "cpu_slice_us",
                                                         "link_latency_us",
                                                         "zone_latency_us",
                                                         "seed",
                                                         "kernel_arguments",
                                                         "packages",
                                                         "files",
                                                         "images",
                                                         "setup",
                                                         "ready",
                                                         "outside"}));
  if (top.Find("base") == nullptr) return top;
  for (const auto& [key, value] : document) {
    constexpr std::string_view kAdditions[] = {"base",  "date",  "files",   "images",
                                               "setup", "ready", "outside", "packages"};
    if (std::ranges::count(kAdditions, key.str()) != 0) continue;
    return top.ErrorIn(key.str(),
                       "`base` decides this. To change it, start from a copy of the base: `coppice "
                       "init FOLDER --from BASE`");
  }
  return top;
}

absl::StatusOr<Table> FilesEntry(const toml::node& node) {
  ASSIGN_OR_RETURN(const Table entry, Table::Of(node, {"from", "pack", "as", "follow", "to", "mode",
                                                       "on", "timeout"}));
  for (const char* key : {"from", "mode"}) {
    if (entry.Find(key) && entry.Find("pack"))
      return entry.ErrorIn(key, "this does not go with `pack`");
  }
  for (const char* key : {"as", "follow"}) {
    if (entry.Find(key) && !entry.Find("pack"))
      return entry.ErrorIn(key, "this goes only with `pack`");
  }
  return entry;
}

absl::StatusOr<Table> ImagesEntry(const toml::node& node) {
  ASSIGN_OR_RETURN(const Table entry, Table::Of(node,
                                                {"from", "pull", "build", "dockerfile", "target",
                                                 "args", "name", "on", "timeout"},
                                                "from"));
  const auto has = [&](const char* key) { return entry.Find(key) != nullptr; };
  if (std::ranges::count_if(std::array{"from", "pull", "build"}, has) != 1) {
    return ErrorAt(node,
                   "an image needs exactly one of `pull` (its name), `build` (a folder with a "
                   "Dockerfile) and `from` (an archive)");
  }
  for (const char* key : {"dockerfile", "target", "args"}) {
    if (has(key) && !has("build")) return entry.ErrorIn(key, "this goes only with `build`");
  }
  return entry;
}

absl::StatusOr<Architecture> ReadArchitecture(const Table& top) {
  ASSIGN_OR_RETURN(const std::string name, top.String("arch", "riscv64"));
  absl::StatusOr<Architecture> architecture = ParseArchitecture(name);
  if (architecture.ok()) return architecture;
  return top.ErrorIn("arch", std::string(architecture.status().message()));
}

bool HasOwnBase(const Table& top) {
  const std::string name = top.String("base", "").value_or("");
  return name.find('/') != std::string::npos || name == "." || name == "..";
}

absl::StatusOr<fs::path> ReadBase(const Table& top, const fs::path& folder) {
  ASSIGN_OR_RETURN(const std::string name, top.String("base"));
  if (HasOwnBase(top)) {
    if (fs::path built = folder / kBuiltBase; fs::is_directory(fs::symlink_status(built))) {
      return built;
    }
    return top.ErrorIn("base",
                       "this has not been built. Run `coppice build FOLDER OUTPUT` on the original "
                       "folder, and create from OUTPUT");
  }
  absl::StatusOr<fs::path> bundled = FindBundledEnvironment(name);
  if (bundled.ok()) return bundled;
  return top.ErrorIn("base", fmt::format(R"(expected a path with a slash, such as "../{}", or a )"
                                         "bundled environment: {}",
                                         name, fmt::join(BundledEnvironments(), ", ")));
}

absl::Status CheckBaseDepth(const Table& top, int depth) {
  constexpr int kMaxDepth = 8;
  if (depth < kMaxDepth) return absl::OkStatus();
  return top.ErrorIn(
      "base", fmt::format("the bases lead round in a circle, or are over {} deep", kMaxDepth));
}

// A host reads what clients send, and its own files, such as its keys, are not for them to name.
absl::StatusOr<std::string> ReadFrom(const Table& table) {
  ASSIGN_OR_RETURN(std::string from, table.String("from"));
  const fs::path path = from;
  if (path.is_absolute() || std::ranges::count(path, "..") != 0 ||
      from.find('\0') != std::string::npos) {
    return table.ErrorIn("from",
                         "expected a path inside the environment's folder, with no \"..\". Copy "
                         "the file there");
  }
  return from;
}

// An entry that is edited after the build finds no archive, and so never a stale one.
fs::path BuiltPath(const Table& entry) {
  std::ostringstream recipe;
  for (const char* key : {"pull", "build", "dockerfile", "target", "args", "name", "pack"}) {
    recipe << toml::node_view<const toml::node>(entry.Find(key)) << '\n';
  }
  recipe << toml::node_view<const toml::node>(entry.Find("as"))
         << toml::node_view<const toml::node>(entry.Find("follow"));
  return fs::path(kBuiltFolder) / (ToHex(Sha256(AsBytes(recipe.view()))).substr(0, 16) + ".tar");
}

std::string ShellQuoted(const std::string& word) {
  return "'" + absl::StrReplaceAll(word, {{"'", R"('\'')"}}) + "'";
}

}  // namespace coppice
