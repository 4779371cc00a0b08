#pragma once

#include <filesystem>
#include <map>

#include "images/tool.h"

namespace coppice::images {

// Writes into `folder` the archive of the image that skopeo knows as `dir:source`, for
// PlaceArchive. It rewrites the source's manifest.
absl::Status WriteArchive(const std::filesystem::path& source, const std::string& name,
                          const std::filesystem::path& folder, const Waiter& waiter);

// A folder with images in OCI's layout, through which skopeo and BuildKit hand them to each other.
// An image is known by the digest of its manifest.
class Layout {
 public:
  struct Image {
    std::string id;  // The digest of its settings, which name its layers.
    std::string architecture;
    std::vector<std::string> layers;  // From the bottom up.
  };

  // The folder is made, and removed again with all that it holds.
  explicit Layout(std::filesystem::path folder);
  ~Layout();
  Layout(const Layout&) = delete;
  Layout& operator=(const Layout&) = delete;

  const std::filesystem::path& folder() const { return folder_; }

  // Moves in the image that skopeo wrote to `dir:source`.
  absl::StatusOr<std::string> MoveIn(const std::filesystem::path& source);
  // Adds an index of images by their platforms, such as linux/amd64, and returns its digest.
  absl::StatusOr<std::string> AddIndex(const std::map<std::string, std::string>& images);
  absl::StatusOr<std::string> FirstInIndex(const std::string& digest) const;

  absl::StatusOr<Image> Read(const std::string& digest) const;
  // Puts an archive at `target`, in which the image is called `name`.
  absl::Status Archive(const std::string& digest, const std::string& name,
                       const std::filesystem::path& target, const Waiter& waiter) const;

 private:
  std::filesystem::path PathOf(const std::string& digest) const;
  absl::StatusOr<std::string> Add(const std::string& content);

  const std::filesystem::path folder_;
  const std::filesystem::path blobs_;
};

}  // namespace coppice::images
