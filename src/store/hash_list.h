#pragma once

// The file of an export by which an import can tell that the others have not changed since. Each
// line has the root of a file's page tree, its size and its name. The last has their digest.

#include <string>
#include <string_view>

#include "pages/blob_store.h"

namespace coppice {

// No machine can have this name, since it has a dot.
inline constexpr char kHashListName[] = "cluster.hashes";

absl::StatusOr<std::string> MakeHashList(BlobStore& store, const Hash& checkpoint);

// INVALID_ARGUMENT unless the list is whole, and the checkpoint has each file in it. It may have
// others too.
absl::Status CheckHashList(BlobStore& store, const Hash& checkpoint, std::string_view list);

}  // namespace coppice
