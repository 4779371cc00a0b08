#pragma once

#include <filesystem>

#include "images/tool.h"

namespace coppice::images {

// Whose view of a path an archive has. A link that is the path itself is always followed.
enum class PackedAs {
  kFiles,  // Without any .git.
  kMount,  // Docker's: everything, or nothing if the path is absent.
  kChart,  // Helm's: as kFiles, but links are followed.
};

// Writes a tar archive of the file or folder, without the folder `output`. Files' times keep only
// their order, which is what `make` compares, so the archive changes only if that or a file does.
// It may throw a filesystem_error.
absl::Status PackFiles(const std::filesystem::path& source, PackedAs view,
                       const std::filesystem::path& output, const std::filesystem::path& target,
                       const Waiter& waiter);

}  // namespace coppice::images
