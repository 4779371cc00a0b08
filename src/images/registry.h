#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/architecture.h"
#include "images/tool.h"

// Images by name. skopeo asks the registries, with the credentials that `docker login` saved.
namespace coppice::images {

// An environment's environment.lock, which has the digest that each name had when first pulled, and
// the day on which the file was made.
class Pins {
 public:
  static absl::StatusOr<Pins> Read(const std::filesystem::path& environment_folder);

  // Asks the registry unless the name has a digest, or is pinned.
  absl::StatusOr<std::string> DigestOf(const std::string& image, const Waiter& waiter);

  // Adds the new pins, if there are any. It drops none, since an entry may be commented out.
  absl::Status Save() const;
  // Writes them all, as the environment.lock of `folder`.
  absl::Status WriteTo(const std::filesystem::path& folder) const;

 private:
  std::filesystem::path folder_;
  std::optional<std::string> date_;  // A file of an earlier release has none.
  std::map<std::string, std::string> saved_;
  std::map<std::string, std::string> digests_;
};

// Puts an archive at `target`, in which the image is called `name`.
absl::Status PullImage(const std::string& image, const std::string& name, Architecture architecture,
                       const std::filesystem::path& target, Pins& pins, const Waiter& waiter);

// Makes `target` a folder, as for skopeo's `dir:`, with an image that a Dockerfile names.
// `platform` is like linux/arm/v7. If the registry fails, a name means what it did last.
absl::Status PullBase(const std::string& image, const std::string& platform,
                      const std::filesystem::path& target, const Waiter& waiter);

}  // namespace coppice::images
