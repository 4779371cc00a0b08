#pragma once

// Copies blobs between a backup's store and a host. `roots` are hashes, end to end. As with
// CopyBlobs, ask the destination afterwards which of them are whole.

#include "cli/backup/meter.h"
#include "cli/client.h"
#include "store/store.h"

namespace coppice::cli {

absl::Status Download(const Client& host, const std::string& roots, Store& to, Meter& meter);
// The host checks each blob. With `checked` this does too, so that `from` learns of any damage.
absl::Status Upload(Store& from, const std::string& roots, bool checked, const Client& host,
                    Meter& meter);

}  // namespace coppice::cli
