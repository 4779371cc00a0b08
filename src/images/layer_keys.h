#pragma once

#include <absl/functional/function_ref.h>

#include "images/dockerfile.h"
#include "images/instructions.h"

// buildah finds a cached layer by its instruction's text and by the layers below it. That leaves
// out the values of arguments, and what a RUN mounts. So each ARG and each such RUN is preceded by
// a LABEL with a hash of those inputs (journal/keys-of-layers.md).
namespace coppice::images {

// Returns the text for buildah. `build_id` builds a Dockerfile's text, and returns the image's id.
absl::StatusOr<std::string> WithLayerKeys(
    const Dockerfile& file, const Build& build, Architecture architecture,
    absl::FunctionRef<absl::StatusOr<std::string>(const std::string&)> build_id);

// Reads buildah's output for steps that lack their LABEL, as a base image's ONBUILD steps do.
class LayerKeyCheck {
 public:
  void Read(const std::string& line);
  bool ReusedUnkeyedLayer() const { return state_ == State::kReusedUnkeyed; }

 private:
  enum class State { kKeyed, kAfterLabel, kUnkeyed, kReusedUnkeyed };
  State state_ = State::kKeyed;
};

}  // namespace coppice::images
