#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"
#include "image/image.h"

// Debian 13 ships no Kubernetes servers, so the image builder makes a package of its own from
// Debian 12's source, which is the last to have them. The recipe is in guest/kubernetes.
namespace coppice::image {

// What an ImageSpec calls it.
inline constexpr char kKubernetesPackage[] = "coppice-kubernetes";

// Changes whenever the recipe does.
std::string KubernetesRecipe(Architecture architecture);

// Downloads the source and a Go compiler, and compiles for some minutes. `scratch` is a new folder,
// which grows to about 2.5 GB and is the caller's to remove.
absl::Status BuildKubernetesPackage(Architecture architecture, const std::filesystem::path& deb,
                                    const std::filesystem::path& scratch, const Progress& progress);

}  // namespace coppice::image
