#pragma once

// What a host and a client both read from an environment.toml.

#include <filesystem>
#include <string>

#include "base/architecture.h"
#include "environment/table.h"

namespace coppice {

inline constexpr char kEnvironmentFile[] = "environment.toml";
inline constexpr char kLockFile[] = "environment.lock";
// The folder in which a client sends what it has built, pulled or packed.
inline constexpr char kBuiltFolder[] = ".built";
inline constexpr char kBuiltBase[] = ".built/base";

// It refuses a file that would take the parser too long or too deep.
absl::StatusOr<toml::table> ParseBoundedToml(const std::string& path);
absl::StatusOr<toml::table> ParseEnvironmentFile(const std::filesystem::path& folder);

absl::StatusOr<Table> TopTable(const toml::table& document);
absl::StatusOr<Table> FilesEntry(const toml::node& node);
// It has exactly one of `from`, `pull` and `build`.
absl::StatusOr<Table> ImagesEntry(const toml::node& node);

absl::StatusOr<Architecture> ReadArchitecture(const Table& top);
// Whether `base` is the path of a user's environment, and not the name of a bundled one.
bool HasOwnBase(const Table& top);
// The base's folder. A host follows no path, so a user's base is the copy in the built `folder`.
absl::StatusOr<std::filesystem::path> ReadBase(const Table& top,
                                               const std::filesystem::path& folder);
// `depth` is how many environments have led to this one by their `base`.
absl::Status CheckBaseDepth(const Table& top, int depth);
// A path inside the environment's folder.
absl::StatusOr<std::string> ReadFrom(const Table& entry);

// Where in the folder the archive is, for an entry with `pull`, `build` or `pack`.
std::filesystem::path BuiltPath(const Table& entry);

// As one word of a shell's command.
std::string ShellQuoted(const std::string& word);

}  // namespace coppice
