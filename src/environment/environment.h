#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/architecture.h"
#include "base/status.h"
#include "base/units.h"
#include "cluster/messages.pb.h"
#include "pages/page.h"

namespace coppice {

// How to make a ready cluster, as read from a folder's environment.toml (docs/environments.md).
struct Environment {
  // Something to do on some machines, all at once.
  struct Step {
    struct Range {
      uint64_t begin = 0;
      uint64_t end = 0;
    };
    struct Gateway {
      std::map<std::string, std::string> programs;  // By their names in /run/coppice.
      OutsideRules rules;
    };

    std::string description;  // For progress.
    std::string origin;       // "PATH/environment.toml:LINE", for errors.
    std::vector<int> machines;
    std::string command;  // For `sh -c`.
    GuestDuration timeout;
    bool may_fail = false;  // The set-up goes on however the command ends.
    // If it is not empty, this file is copied to `target` before the command, if there is one.
    std::filesystem::path source;
    std::vector<Range> left_out;  // Bytes of it that are not copied, in order.
    std::string target;
    uint32_t mode = 0;
    // It is added to the cluster after the command. SetUp leaves that to its caller.
    std::optional<Gateway> gateway;
    bool shares_next_key = false;  // It is not worth a cached cut of its own.
    // On the last step of each entry that is worth a cut: a hash like `key`, of the steps so far.
    std::optional<Hash> key;
  };

  std::string name;  // The folder's.
  std::string user;  // Whose it is, with what its set-up downloads. Empty for no user's.
  ClusterConfig config;
  std::vector<std::string> packages;  // Debian's, sorted, beyond those that every image has.
  // In order: the boot, the container images, the files, the set-up commands, the readiness check,
  // and a sync of every disk.
  std::vector<Step> steps;

  // A hash of all the above that can affect the cluster, the files' contents included. A cached cut
  // also depends on the image and on the machine version.
  Hash key = {};
};

// Gives what a step copies in pieces of this size, and then in one shorter piece, which may be
// empty.
absl::Status ReadSource(
    const Environment::Step& step, uint64_t piece_bytes,
    absl::FunctionRef<absl::Status(uint64_t offset, std::string_view piece)> take);

std::vector<std::string> BundledEnvironments();
// A host uses only this, since its own folders are not for clients to name.
absl::StatusOr<std::filesystem::path> FindBundledEnvironment(const std::string& name);
// The folder of a bundled environment, or else the path itself: a folder or its environment.toml.
absl::StatusOr<std::filesystem::path> FindEnvironment(const std::string& name_or_path);

// `architecture` takes the place of the file's own. An error names the line at fault. Hashing its
// files can take long, so it asks now and then whether the result `is_wanted`, and is Cancelled if
// not.
absl::StatusOr<Environment> ReadEnvironment(
    const std::filesystem::path& folder, std::optional<Architecture> architecture = {},
    const std::function<bool()>& is_wanted = [] { return true; });

}  // namespace coppice
