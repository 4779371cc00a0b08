#include "images/layer_keys.h"

#include <absl/strings/match.h>

#include "base/units.h"
#include "environment/environment.h"
#include "images/instructions.h"
#include "pages/hash.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

constexpr char kKeyLabel[] = "LABEL coppice.inputs=";

bool NeedsKey(const Instruction& instruction) {
  return instruction.keyword == "ARG" || !BindMountsOf(instruction).empty();
}

void Mix(Hash& key, std::string_view field) {
  key = Sha256(AsBytes(ToHex(key) + ToHex(Sha256(AsBytes(field)))));
}

absl::Status MixContent(Hash& key, const fs::path& path) {
  return ReadSource({.source = path}, 1_MiB, [&](uint64_t, std::string_view piece) {
    Mix(key, piece);
    return absl::OkStatus();
  });
}

}  // namespace

std::string KeyLabel(std::string_view inputs) {
  return fmt::format("{}{}\n", kKeyLabel, ToHex(Sha256(AsBytes(inputs))));
}

absl::StatusOr<std::string> KeyOfFolder(const fs::path& top) {
  Hash key = {};
  for (const fs::path& path : std::set<fs::path>(fs::recursive_directory_iterator(top), {})) {
    const fs::file_status status = fs::symlink_status(path);
    Mix(key,
        fmt::format("{} {} {}", static_cast<int>(status.type()),
                    static_cast<int>(status.permissions()), path.lexically_relative(top).string()));
    if (fs::is_symlink(status)) Mix(key, fs::read_symlink(path).string());
    if (fs::is_regular_file(status) && ::access(path.c_str(), R_OK) == 0)
      RETURN_IF_ERROR(MixContent(key, path));
  }
  return ToHex(key);
}

void LayerKeyCheck::Read(const std::string& line) {
  if (state_ == State::kUnkeyed && line.starts_with("--> Using cache"))
    state_ = State::kReusedUnkeyed;
  if (state_ != State::kKeyed && state_ != State::kAfterLabel) return;
  // Such as "[2/2] STEP 3/7: ARG ROLE".
  const size_t colon = line.find(": ", line.find("STEP "));
  if (colon == std::string::npos) return;
  for (const Instruction& step : ParseDockerfile(line.substr(colon + 2)).instructions) {
    if (step.Line().starts_with(kKeyLabel)) {
      state_ = State::kAfterLabel;
    } else {
      state_ = NeedsKey(step) && state_ != State::kAfterLabel ? State::kUnkeyed : State::kKeyed;
    }
  }
}

}  // namespace coppice::images
