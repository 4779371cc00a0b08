#include "objects/bucket.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

bool IsS3(std::string_view place) { return place.starts_with("s3://"); }

absl::StatusOr<fs::path> FolderOf(std::string_view place) {
  std::error_code error;
  fs::path folder = fs::absolute(place, error).lexically_normal();
  if (error || place.empty() || place.find("://") != std::string_view::npos) {
    return absl::InvalidArgumentError(
        fmt::format("'{}' is neither s3://BUCKET/PREFIX nor a folder", place));
  }
  return folder.has_filename() ? folder : folder.parent_path();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Bucket>> OpenBucket(std::string_view place) {
  if (IsS3(place)) {
    ASSIGN_OR_RETURN(S3Options options, S3Options::From(place));
    return S3Bucket(std::move(options));
  }
  ASSIGN_OR_RETURN(fs::path folder, FolderOf(place));
  return FolderBucket(std::move(folder));
}

absl::StatusOr<std::string> PrepareBucket(std::string_view place) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Bucket> bucket, OpenBucket(place));
  if (IsS3(place)) {
    const absl::Status listed = bucket->List("mark").status();
    if (listed.ok()) return std::string(place);
    return absl::InvalidArgumentError(
        fmt::format("{} cannot be used: {}", place, std::string(listed.message())));
  }
  ASSIGN_OR_RETURN(const fs::path folder, FolderOf(place));
  std::error_code error;
  fs::create_directory(folder, error);
  if (!error) return folder.string();
  return absl::InvalidArgumentError(
      fmt::format("The folder {} cannot be made: {}", folder.string(), error.message()));
}

}  // namespace coppice
