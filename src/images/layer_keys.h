#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "images/instructions.h"

// buildah finds a cached layer by its instruction's text and by the layers below it. That leaves
// out the values of arguments, and what a RUN mounts. So each ARG and each such RUN is preceded by
// a LABEL with a hash of those inputs (journal/keys-of-layers.md).
namespace coppice::images {

// That line of a Dockerfile.
std::string KeyLabel(std::string_view inputs);
// A hash of the names, modes, links and content below `top`.
absl::StatusOr<std::string> KeyOfFolder(const std::filesystem::path& top);

// Reads buildah's output for steps that lack their LABEL, as a base image's ONBUILD steps do.
class LayerKeyCheck {
 public:
  void Read(const std::string& line);
  bool MetUnkeyedStep() const { return state_ >= State::kUnkeyed; }
  bool ReusedUnkeyedLayer() const { return state_ == State::kReusedUnkeyed; }

 private:
  enum class State { kKeyed, kAfterLabel, kUnkeyed, kReusedUnkeyed };
  State state_ = State::kKeyed;
};

}  // namespace coppice::images
