#pragma once

// What a host and a client both read from an environment.toml.

#include <filesystem>
#include <string>

#include "base/architecture.h"
#include "environment/table.h"

namespace coppice {

inline constexpr char kEnvironmentFile[] = "environment.toml";
// The folder in which a client sends what it has built, pulled or packed.
inline constexpr char kBuiltFolder[] = ".built";

absl::StatusOr<toml::table> ParseEnvironmentFile(const std::filesystem::path& folder);

absl::StatusOr<Table> TopTable(const toml::table& document);
absl::StatusOr<Table> FilesEntry(const toml::node& node);
// It has exactly one of `from`, `pull` and `build`.
absl::StatusOr<Table> ImagesEntry(const toml::node& node);

absl::StatusOr<Architecture> ReadArchitecture(const Table& top);
// The folder of the bundled environment that `base` names. Requires that key.
absl::StatusOr<std::filesystem::path> ReadBase(const Table& top);
// A path inside the environment's folder.
absl::StatusOr<std::string> ReadFrom(const Table& entry);

// Where in the folder the archive is, for an entry with `pull`, `build` or `pack`.
std::filesystem::path BuiltPath(const Table& entry);

// As one word of a shell's command.
std::string ShellQuoted(const std::string& word);

}  // namespace coppice
