#pragma once

// Copies blobs between this machine and a host. `roots` are hashes, end to end. As with CopyBlobs,
// ask the destination afterwards which of them are whole.

#include "cli/backup/meter.h"
#include "cli/client.h"
#include "store/copier.h"

namespace coppice::cli {

absl::Status Download(const Client& host, const std::string& roots, const BlobSink& to,
                      Meter& meter);
// The host checks each blob.
absl::Status Upload(const BlobSource& from, const std::string& roots, const Client& host,
                    Meter& meter);

// Gives the failures of this machine's files the reasons that the API has for them.
absl::Status WithApiReason(const absl::Status& status);

}  // namespace coppice::cli
