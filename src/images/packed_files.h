#pragma once

#include <filesystem>
#include <set>

#include "images/tool.h"

namespace coppice::images {

// By their text alone. Both must be absolute, or neither.
bool IsWithin(const std::filesystem::path& path, const std::filesystem::path& top);

// Whose view of a path an archive has. A link that is the path itself is always followed.
enum class PackedAs {
  kFiles,          // Without any .git.
  kMount,          // Docker's: everything, or nothing if the path is absent.
  kChart,          // Helm's: as kFiles, but links are followed.
  kKustomization,  // kubectl's: one file, with the objects that it renders.
};

struct Pack {
  std::filesystem::path source;  // A file or a folder.
  PackedAs view;
  std::filesystem::path target;
  std::string origin;        // For errors.
  std::string machines;      // Its `on`, as text.
  std::filesystem::path to;  // Its place in those.
  // Paths inside `source` that must lead to their files in the machines, wherever links lead here.
  std::set<std::filesystem::path> followed;
};

// Writes a tar archive for each, without the folder `output`. Files' times keep only their order,
// across all of them, which is what `make` compares. So an archive changes only if that or a file
// does. A mount that is really in another becomes a link to its place there, so that they share
// their files. It may throw a filesystem_error.
absl::Status PackFiles(const std::vector<Pack>& packs, const std::filesystem::path& output,
                       const Waiter& waiter);

}  // namespace coppice::images
