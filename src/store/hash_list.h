#pragma once

// The file of an export by which an import can tell that the others have not changed since. Each
// line has the root of a file's page tree, its size and its name. The last has their digest.
// A file that is no part of the cluster has a line before the rest, with the hash of its bytes.

#include <optional>
#include <string>
#include <string_view>

#include "pages/blob_store.h"

namespace coppice {

// No machine can have this name, since it has a dot.
inline constexpr char kHashListName[] = "cluster.hashes";
inline constexpr char kHowToSkipHashes[] = "import it with --unchecked, or unchecked=True";

absl::StatusOr<std::string> MakeHashList(BlobStore& store, const Hash& checkpoint);

// The line for a file that is no part of the cluster.
std::string HashLineOf(std::string_view name, std::string_view content);

// Returns the list without the line of such a file. INVALID_ARGUMENT if it has that line, and the
// file is missing or differs.
absl::StatusOr<std::string> TakeHashLine(std::string_view list, std::string_view name,
                                         const std::optional<std::string>& content);

// INVALID_ARGUMENT unless the list is whole, and the checkpoint has each file in it. It may have
// others too.
absl::Status CheckHashList(BlobStore& store, const Hash& checkpoint, std::string_view list);

}  // namespace coppice
