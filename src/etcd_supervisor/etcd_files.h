#pragma once

#include <filesystem>

#include "tree/daemon.h"

namespace coppice::tree {

// Whether a running etcd is shown to write to a log that is not the one in `data`, its own folder,
// since that was deleted or replaced. No later start would find what it confirms.
bool HasLostItsFolder(const Daemon& etcd, const std::filesystem::path& data);

}  // namespace coppice::tree
