#pragma once

#include <filesystem>
#include <string>
#include <vector>

// Reads /proc and its like, where anything may vanish meanwhile. What has gone reads as empty.
namespace coppice::agent {

// `folder` is as for openat.
std::string ReadKernelFile(int folder, const std::string& path);

// The names in a folder that are numbers.
std::vector<int> NumberedEntries(const std::filesystem::path& folder);

// Of numbers with white space between them.
std::vector<int> ParseNumbers(const std::string& text);

}  // namespace coppice::agent
