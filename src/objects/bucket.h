#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace coppice {

// An object store, as far as Coppice uses one. Keys are paths of letters, digits and hyphens.
//
// NOT_FOUND is proof that the store answered and has no such object. RESOURCE_EXHAUSTED is a full
// store, PERMISSION_DENIED a refusal, and any other failure is UNAVAILABLE. The bytes that it gives
// may be wrong, so callers check them. Thread-safe, and every call blocks.
class Bucket {
 public:
  struct Extent {
    uint64_t offset_bytes = 0;
    uint64_t size_bytes = 0;  // Not zero.
  };

  virtual ~Bucket() = default;

  // The object is durable and whole on success, and a reader never sees a part of it. Only its own
  // folder need not exist, so nothing is written to the bare mount point of a disk that has gone.
  virtual absl::Status Put(const std::string& key, std::string_view bytes) = 0;
  // Makes one for other folders to lie in, if this kind of store has real folders.
  virtual absl::Status MakeTopFolder(const std::string& /*name*/) { return absl::OkStatus(); }
  // It gives fewer bytes than the extent has if the object ends before that.
  virtual absl::StatusOr<std::string> Get(const std::string& key, std::optional<Extent> extent) = 0;
  // The keys in a folder, which has no folder below it.
  virtual absl::StatusOr<std::vector<std::string>> List(const std::string& folder) = 0;
  // It succeeds if there is no such object.
  virtual absl::Status Delete(const std::string& key) = 0;
};

// The folder must exist, so that a disk which is not mounted is not taken for an empty store.
std::unique_ptr<Bucket> FolderBucket(std::filesystem::path folder);

struct S3Options {
  // Reads s3://BUCKET/PREFIX, and the AWS_* variables that S3's own tools do. It asks no server.
  static absl::StatusOr<S3Options> From(std::string_view url);

  std::string bucket_url;  // With no slash at its end.
  std::string prefix;      // Empty, or with a slash at its end.
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string session_token;
};
// FAILED_PRECONDITION if this machine has no libcurl that can sign requests.
absl::StatusOr<std::unique_ptr<Bucket>> S3Bucket(S3Options options);

// s3://BUCKET/PREFIX, or a folder. It asks the store nothing, so a host can start while that is
// down.
absl::StatusOr<std::unique_ptr<Bucket>> OpenBucket(std::string_view place);

// For a place that a person has just typed. It makes the folder if its parent exists, and lists the
// store to see that it answers. Returns the place as hosts are to be given it.
absl::StatusOr<std::string> PrepareBucket(std::string_view place);

}  // namespace coppice
