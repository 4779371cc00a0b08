#pragma once

#include <optional>

#include "base/status.h"
#include "cluster/messages.pb.h"
#include "coppice/v1/coppice.pb.h"

// What a guest is to run for those of the API's tasks that are processes there.
namespace coppice::api {

// Refuses a command that Linux could not be given as it is.
absl::StatusOr<Input::Start::Run> RunOf(const v1::Task::Command& command);

// RunOf wraps a command that has a user in a script. This undoes that, for a history to show.
struct UserRun {
  std::string user;
  Input::Start::Run run;
};
std::optional<UserRun> UnwrapUser(const Input::Start::Run& run);

Input::Start::Run DescribePath(const std::string& path);
Input::Start::Run PackFolder(const std::string& path);
Input::Start::Run UnpackFolder(const std::string& path, uint32_t mode);

}  // namespace coppice::api
