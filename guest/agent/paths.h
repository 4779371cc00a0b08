#pragma once

#include <filesystem>

namespace coppice::agent {

// Where commands start, and relative paths lead from: root's home, or else the root.
const char* Home();

// The path with no link left in it but those of /proc, whose text need not name the file that they
// lead to. Its end need not exist. Below /proc/PID/root or cwd, an absolute link and ".." stay
// within that process's root, as they do for the process. Empty, with errno, if the links never
// end.
std::filesystem::path Resolve(const std::filesystem::path& path);

}  // namespace coppice::agent
