#pragma once

#include "images/dockerfile.h"

namespace coppice::images {

struct ImageSettings {
  std::string id;
  std::string user;
  std::string working_folder;
  std::vector<std::string> shell;  // Empty for the default.
  std::vector<std::string> volumes;
  std::map<std::string, std::string> variables;
  std::map<std::string, std::string> labels;
};

// Runs buildah for one build: on its whole Dockerfile, and on other texts, to learn what only
// buildah knows.
class Buildah {
 public:
  // The caller removes `scratch`.
  Buildah(const Build& build, Architecture architecture, std::filesystem::path scratch,
          const Waiter& waiter)
      : build_(build), architecture_(architecture), scratch_(std::move(scratch)), waiter_(waiter) {}

  // Builds a Dockerfile's text, with these further options, and returns the image's id.
  absl::StatusOr<std::string> BuildImage(const std::string& text,
                                         const std::vector<std::string>& options = {});
  // Whether the last build had a step such as an ONBUILD ARG.
  bool has_met_unkeyed_step() const { return has_met_unkeyed_step_; }
  // These are given the beginning of a Dockerfile.
  absl::StatusOr<std::string> IdAfter(const std::string& text);
  absl::StatusOr<ImageSettings> SettingsAfter(const std::string& text);
  // The name of an image that is like this one, but declares no volume.
  absl::StatusOr<std::string> WithoutVolumes(const std::string& id);

  // Makes an empty folder. Returns the name by which later texts can copy from it or mount it, and
  // options can write to it.
  std::string AddFolder();
  // Empty unless AddFolder gave that name.
  std::filesystem::path FolderNamed(const std::string& name) const;

 private:
  absl::StatusOr<std::string> Run(const std::string& text, std::vector<std::string> options,
                                  const Waiter& waiter);

  const Build& build_;
  const Architecture architecture_;
  const std::filesystem::path scratch_;
  const Waiter& waiter_;
  std::set<std::string> folders_;
  bool has_met_unkeyed_step_ = false;
};

}  // namespace coppice::images
