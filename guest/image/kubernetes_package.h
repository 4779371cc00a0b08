#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "image/image.h"

// Debian ships no Kubernetes servers, so the image builder makes a package of its own, for amd64.
// The recipe is in guest/kubernetes.
namespace coppice::image {

// What an ImageSpec calls it.
inline constexpr char kKubernetesPackage[] = "coppice-kubernetes";

// Changes whenever the recipe does.
std::string KubernetesRecipe();

// Downloads and compiles for some minutes. `scratch` is a new folder, which grows to about 4 GB and
// is the caller's to remove.
absl::Status BuildKubernetesPackage(const std::filesystem::path& deb,
                                    const std::filesystem::path& scratch, const Progress& progress);

}  // namespace coppice::image
