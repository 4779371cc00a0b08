#pragma once

#include <filesystem>
#include <string>

// The names of container images, such as "host:5000/team/app:1.2".
namespace coppice {

// Adds ":latest" to a name that has no tag, and drops any "@DIGEST", which is no part of a tag.
std::string TaggedImageName(const std::string& name);

// Whether Docker would take it. It must have a tag.
bool IsValidImageName(const std::string& name);

// Leaves out the registry and the namespace that Docker assumes, so that equal names compare equal.
std::string ShortImageName(std::string name);

// For an image that its archive does not name: the file's name, less endings such as ".oci.tar.gz".
std::string RepositoryOfFile(const std::filesystem::path& archive);
// As containerd spells it.
std::string FullImageName(const std::string& name);

}  // namespace coppice
