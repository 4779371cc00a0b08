#include "images/built_folder.h"

#include <set>
#include <sstream>

#include "environment/date.h"
#include "environment/environment_file.h"
#include "environment/image_name.h"
#include "images/dockerfile.h"
#include "images/packed_files.h"
#include "images/registry.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

// `built` has this environment's base already, if that is a user's.
absl::StatusOr<Architecture> StatedArchitecture(const Table& top, const fs::path& built) {
  if (top.Find("base") == nullptr) return ReadArchitecture(top);
  ASSIGN_OR_RETURN(const fs::path folder, ReadBase(top, built));
  ASSIGN_OR_RETURN(const toml::table document, ParseEnvironmentFile(folder));
  ASSIGN_OR_RETURN(const Table base, TopTable(document));
  return StatedArchitecture(base, folder);
}

absl::StatusOr<Build> ReadBuild(const Table& entry, const fs::path& folder) {
  Build build;
  ASSIGN_OR_RETURN(const std::string context, entry.String("build"));
  if (!fs::is_directory(folder / context)) {
    return entry.ErrorIn(
        "build", fmt::format("there is no folder {}. Name the folder that has the Dockerfile",
                             (folder / context).string()));
  }
  build.context = fs::canonical(folder / context);
  std::string usual = "Dockerfile";
  for (const char* better : {"Containerfile", "dockerfile", "Dockerfile"}) {
    if (fs::exists(build.context / better)) usual = better;
  }
  ASSIGN_OR_RETURN(const std::string dockerfile, entry.String("dockerfile", usual));
  build.dockerfile = build.context / dockerfile;
  ASSIGN_OR_RETURN(build.stage, entry.String("target", ""));
  const toml::node* arguments = entry.Find("args");
  if (arguments == nullptr) return build;
  absl::Status malformed =
      entry.ErrorIn("args", R"(expected strings by name, such as {VERSION = "3"})");
  if (!arguments->is_table()) return malformed;
  for (const auto& [name, value] : *arguments->as_table()) {
    if (!value.is_string()) return malformed;
    build.arguments.emplace(name.str(), value.as_string()->get());
  }
  return build;
}

absl::StatusOr<std::string> ReadName(const Table& entry, const std::string& usual) {
  ASSIGN_OR_RETURN(const std::string name, entry.String("name", usual));
  if (std::string tagged = TaggedImageName(name); IsValidImageName(tagged)) return tagged;
  return entry.ErrorIn(
      "name",
      fmt::format(R"("{}" cannot be the name of an image. Give one such as "app:1.2")", name));
}

absl::Status Pull(const toml::node& node, const Table& entry, Architecture architecture,
                  const fs::path& target, Pins& pins, const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string image, entry.String("pull"));
  if (!IsValidImageName(TaggedImageName(image))) {
    return entry.ErrorIn("pull", R"(expected the name of an image, such as "postgres:17")");
  }
  ASSIGN_OR_RETURN(const std::string name, ReadName(entry, image));
  return WithContext(PullImage(image, name, architecture, target, pins, waiter), OriginOf(node));
}

absl::StatusOr<BuildEntry> ReadBuildEntry(const toml::node& node, const Table& entry,
                                          const fs::path& folder, const fs::path& target) {
  BuildEntry read{.origin = OriginOf(node), .target = target};
  ASSIGN_OR_RETURN(read.build, ReadBuild(entry, folder));
  ASSIGN_OR_RETURN(read.name, ReadName(entry, RepositoryOfFile(read.build.context)));
  return read;
}

// Links stay links, and what is missing stays missing, so the host says of them what it would of
// the folder itself. `output` may be inside what is copied.
absl::Status CopyNamed(const Table& entry, const fs::path& folder, const fs::path& output) {
  ASSIGN_OR_RETURN(const fs::path from, ReadFrom(entry));
  fs::path top = folder;
  for (const fs::path& part : from) {
    top /= part;
    if (fs::is_symlink(top)) break;
  }
  if (!fs::exists(fs::symlink_status(top))) return absl::OkStatus();
  std::vector<fs::path> sources = {top};
  if (fs::is_directory(fs::symlink_status(top))) {
    for (fs::recursive_directory_iterator next(top), end; next != end; ++next) {
      if (next->is_directory() && fs::equivalent(*next, output)) {
        next.disable_recursion_pending();
      } else {
        sources.push_back(*next);
      }
    }
  }
  for (const fs::path& source : sources) {
    const fs::path copy = output / source.lexically_relative(folder);
    const fs::file_status kind = fs::symlink_status(source);
    fs::create_directories(fs::is_directory(kind) ? copy : copy.parent_path());
    if (fs::exists(fs::symlink_status(copy))) continue;
    if (fs::is_regular_file(kind) || fs::is_symlink(kind))
      fs::copy(source, copy, fs::copy_options::copy_symlinks);
  }
  return absl::OkStatus();
}

absl::StatusOr<Pack> ReadPack(const toml::node& node, const Table& entry, const fs::path& folder,
                              const fs::path& output) {
  ASSIGN_OR_RETURN(const std::string pack, entry.String("pack"));
  ASSIGN_OR_RETURN(const std::string as, entry.String("as", ""));
  const std::map<std::string, PackedAs> views = {{"", PackedAs::kFiles},
                                                 {"mount", PackedAs::kMount},
                                                 {"chart", PackedAs::kChart},
                                                 {"kustomization", PackedAs::kKustomization}};
  if (!views.contains(as))
    return entry.ErrorIn("as", R"(expected "mount", "chart" or "kustomization")");
  if (views.at(as) != PackedAs::kMount && !fs::exists(folder / pack)) {
    return entry.ErrorIn("pack", "there is no file or folder " + (folder / pack).string());
  }
  ASSIGN_OR_RETURN(const std::string to, entry.String("to"));
  ASSIGN_OR_RETURN(const std::vector<std::string> follow, entry.Strings("follow"));
  std::set<fs::path> followed;
  for (const fs::path path : follow) {
    if (path.empty() || path.is_absolute() || !path.has_filename() ||
        std::ranges::count(path, "..") + std::ranges::count(path, ".") != 0) {
      return entry.ErrorIn("follow", R"(expected paths inside `pack`, such as "data/db")");
    }
    followed.insert(path);
  }
  std::ostringstream machines;
  machines << toml::node_view<const toml::node>(entry.Find("on"));
  return Pack{folder / pack,  views.at(as),   output / BuiltPath(entry),
              OriginOf(node), machines.str(), to,
              followed};
}

absl::Status Write(const fs::path& folder, std::optional<Architecture> architecture,
                   const fs::path& output, const Waiter& waiter, int depth);

absl::Status WriteOwnBase(const Table& top, const fs::path& folder,
                          std::optional<Architecture> architecture, const fs::path& output,
                          const Waiter& waiter, int depth) {
  RETURN_IF_ERROR(CheckBaseDepth(top, depth));
  ASSIGN_OR_RETURN(const std::string name, top.String("base"));
  const fs::path base = folder / name;
  if (!fs::is_regular_file(base / kEnvironmentFile)) {
    return top.ErrorIn(
        "base",
        fmt::format("there is no folder {} with an {}. The path begins at this file's folder",
                    base.string(), kEnvironmentFile));
  }
  if (fs::exists(base / kBuiltFolder)) {
    fs::copy(base, output / kBuiltBase,
             fs::copy_options::recursive | fs::copy_options::copy_symlinks);
    return absl::OkStatus();
  }
  fs::create_directory(output / kBuiltBase);
  return Write(base, architecture, output / kBuiltBase, waiter, depth + 1);
}

absl::Status Write(const fs::path& folder, std::optional<Architecture> architecture,
                   const fs::path& output, const Waiter& waiter, int depth) {
  ASSIGN_OR_RETURN(const toml::table document, ParseEnvironmentFile(folder));
  ASSIGN_OR_RETURN(const Table top, TopTable(document));
  fs::copy_file(folder / kEnvironmentFile, output / kEnvironmentFile);
  fs::create_directory(output / kBuiltFolder);
  if (HasOwnBase(top))
    RETURN_IF_ERROR(WriteOwnBase(top, folder, architecture, output, waiter, depth));
  ASSIGN_OR_RETURN(const Architecture stated, StatedArchitecture(top, output));
  ASSIGN_OR_RETURN(Pins pins, Pins::Read(folder));
  std::vector<BuildEntry> builds;
  for (const toml::node* node : top.List("images")) {
    ASSIGN_OR_RETURN(const Table entry, ImagesEntry(*node));
    const fs::path target = output / BuiltPath(entry);
    if (entry.Find("from")) {
      RETURN_IF_ERROR(CopyNamed(entry, folder, output));
    } else if (entry.Find("pull")) {
      RETURN_IF_ERROR(Pull(*node, entry, architecture.value_or(stated), target, pins, waiter));
    } else {
      ASSIGN_OR_RETURN(builds.emplace_back(), ReadBuildEntry(*node, entry, folder, target));
    }
  }
  RETURN_IF_ERROR(BuildAll(builds, architecture.value_or(stated), output, waiter));
  RETURN_IF_ERROR(pins.Save());
  std::vector<Pack> packs;
  for (const toml::node* node : top.List("files")) {
    ASSIGN_OR_RETURN(const Table entry, FilesEntry(*node));
    if (entry.Find("pack")) {
      ASSIGN_OR_RETURN(packs.emplace_back(), ReadPack(*node, entry, folder, output));
    } else {
      RETURN_IF_ERROR(CopyNamed(entry, folder, output));
    }
  }
  // Before the packing, so that a pack of this folder is the same at the next build.
  PinDate(folder, waiter);
  if (fs::exists(folder / kLockFile)) {
    fs::copy_file(folder / kLockFile, output / kLockFile, fs::copy_options::overwrite_existing);
  }
  return PackFiles(packs, output, waiter);
}

}  // namespace

void PinDate(const fs::path& environment_folder, const Waiter& waiter) {
  const absl::StatusOr<toml::table> document = ParseEnvironmentFile(environment_folder);
  if (!document.ok() || document->contains(kDateKey) || document->contains("base")) return;
  for (const char* name : {kLockFile, kBuiltFolder}) {
    if (std::error_code absent; fs::exists(environment_folder / name, absent)) return;
  }
  const absl::StatusOr<Pins> pins = Pins::Read(environment_folder);
  if (const absl::Status status = pins.ok() ? pins->WriteTo(environment_folder) : pins.status();
      !status.ok()) {
    waiter.progress(fmt::format(
        "today's date cannot be pinned, so the guests' is 2030-01-01. Put a `date` in {}: {}",
        kEnvironmentFile, std::string(status.message())));
  }
}

bool NeedsBuilding(const fs::path& environment_folder) {
  if (std::error_code absent; fs::exists(environment_folder / kBuiltFolder, absent)) return false;
  const absl::StatusOr<toml::table> document = ParseEnvironmentFile(environment_folder);
  const absl::StatusOr<Table> top = document.ok() ? TopTable(*document) : document.status();
  const auto is_for_client = [](const toml::node* node) {
    const toml::table* entry = node->as_table();
    return entry != nullptr &&
           (entry->contains("build") || entry->contains("pull") || entry->contains("pack"));
  };
  return top.ok() && (HasOwnBase(*top) || std::ranges::any_of(top->List("images"), is_for_client) ||
                      std::ranges::any_of(top->List("files"), is_for_client));
}

absl::Status WriteBuiltFolder(const fs::path& environment_folder,
                              std::optional<Architecture> architecture, const fs::path& output,
                              const Waiter& waiter) {
  try {
    return Write(environment_folder, architecture, output, waiter, /*depth=*/0);
  } catch (const fs::filesystem_error& error) {
    return absl::FailedPreconditionError(error.what());
  }
}

}  // namespace coppice::images
