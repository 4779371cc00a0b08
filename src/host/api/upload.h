#pragma once

#include <filesystem>

#include "host/rpc/rpc_server.h"

namespace coppice {

// A folder that a client has sent, on this host's disk for as long as this exists.
class Upload {
 public:
  // Only names a new folder below `parent`.
  explicit Upload(const std::filesystem::path& parent);
  Upload(const Upload&) = delete;
  Upload& operator=(const Upload&) = delete;
  ~Upload();

  // Writes the chunks of every message until the stream ends. Nothing lands outside the folder.
  absl::Status Receive(const Reader<v1::CreateRequest>& read);

  const std::filesystem::path& folder() const { return folder_; }

 private:
  absl::Status Write(const v1::FileChunk& chunk) const;

  std::filesystem::path folder_;
};

}  // namespace coppice
