#pragma once

#include <sys/types.h>

#include <filesystem>

namespace coppice::tree {

// The etcd that was built with this program (server/). A testing build takes $COPPICE_ETCD instead.
std::filesystem::path EtcdProgram();

// Whether that process is an etcd that an earlier release started, beside which ours cannot serve.
bool RunsEarlierEtcd(pid_t process);

}  // namespace coppice::tree
