#include "images/layer_keys.h"

#include <absl/strings/match.h>
#include <fcntl.h>

#include "base/open_file.h"
#include "base/units.h"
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
  ASSIGN_OR_RETURN(const OpenFile file, OpenFile::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  std::string piece;
  for (uint64_t offset = 0; offset < size; offset += piece.size()) {
    piece.resize(std::min<uint64_t>(size - offset, 1_MiB));
    RETURN_IF_ERROR(file.ReadAt(offset, std::as_writable_bytes(std::span(piece))));
    Mix(key, piece);
  }
  return absl::OkStatus();
}

// What this user cannot read, the build cannot read either.
absl::Status MixTree(Hash& key, const fs::path& top) {
  std::set<fs::path> paths = {top};
  if (fs::is_directory(top)) {
    paths.insert(
        fs::recursive_directory_iterator(top, fs::directory_options::skip_permission_denied), {});
  }
  for (const fs::path& path : paths) {
    const fs::file_status status = fs::symlink_status(path);
    Mix(key,
        fmt::format("{} {} {}", static_cast<int>(status.type()),
                    static_cast<int>(status.permissions()), path.lexically_relative(top).string()));
    if (fs::is_symlink(status)) Mix(key, fs::read_symlink(path).string());
    if (fs::is_regular_file(status) && ::access(path.c_str(), R_OK) == 0)
      RETURN_IF_ERROR(MixContent(key, path));
  }
  return absl::OkStatus();
}

// The first has what precedes the first FROM.
using Stages = std::vector<std::vector<Instruction>>;

// The index of the last stage before `end` that has this name or number, or 0 if there is none.
size_t FindStage(const Stages& stages, size_t end, const std::string& name) {
  while (--end > 0) {
    const std::vector<std::string> words = stages[end][0].Words();
    if (name == std::to_string(end - 1) ||
        (words.size() == 3 && absl::EqualsIgnoreCase(words[2], name)))
      break;
  }
  return end;
}

// The stages that the image is made from.
std::set<size_t> StagesInUse(const Stages& stages, const std::string& target,
                             const std::map<std::string, std::string>& arguments) {
  std::set<size_t> used = {target.empty() ? stages.size() - 1
                                          : FindStage(stages, stages.size(), target)};
  for (size_t stage = stages.size() - 1; stage > 0; --stage) {
    if (!used.contains(stage)) continue;
    for (const Instruction& instruction : stages[stage]) {
      for (const std::string& name : SourcesOf(instruction)) {
        used.insert(FindStage(stages, stage, ExpandVariables(name, arguments)));
      }
    }
  }
  used.erase(0);
  return used;
}

}  // namespace

absl::StatusOr<std::string> WithLayerKeys(
    const Dockerfile& file, const Build& build, Architecture architecture,
    absl::FunctionRef<absl::StatusOr<std::string>(const std::string&)> build_id) {
  Stages stages(1);
  for (const Instruction& instruction : file.instructions) {
    if (instruction.keyword == "FROM") stages.emplace_back();
    stages.back().push_back(instruction);
  }
  const std::map<std::string, std::string> arguments = GlobalArguments(file, build, architecture);
  const std::set<size_t> used = StagesInUse(stages, build.stage, arguments);
  std::string text = file.directives;
  std::vector<size_t> stage_ends;
  for (size_t stage = 0; stage < stages.size(); ++stage) {
    for (const Instruction& instruction : stages[stage]) {
      // A stage's own variables are known only to buildah, so LayerKeyCheck catches such a mount.
      const bool can_key = std::ranges::none_of(
          BindMountsOf(instruction),
          [](const BindMount& mount) { return mount.from.find('$') != std::string::npos; });
      if (used.contains(stage) && NeedsKey(instruction) && can_key) {
        Hash key = {};
        if (instruction.keyword == "ARG") {
          Mix(key, text.substr(0, stage_ends[0]));
          for (const auto& [name, value] : arguments) Mix(key, fmt::format("{}={}", name, value));
        }
        for (const BindMount& mount : BindMountsOf(instruction)) {
          if (mount.from.empty()) {
            const bool is_literal = mount.source.find_first_of("$\\") == std::string::npos;
            const fs::path source = (fs::path("/") / mount.source).lexically_normal();
            RETURN_IF_ERROR(MixTree(
                key,
                fs::weakly_canonical(build.context / (is_literal ? source.relative_path() : ""))));
            continue;
          }
          // The label makes buildah give an id from its cache even to a stage with no steps.
          const size_t other = FindStage(stages, stage, mount.from);
          ASSIGN_OR_RETURN(
              const std::string id,
              build_id(fmt::format("{}{}\n{}mounted\n", text.substr(0, stage_ends[other]),
                                   other == 0 ? "FROM " + mount.from : "", kKeyLabel)));
          Mix(key, id);
        }
        text += fmt::format("{}{}\n", kKeyLabel, ToHex(key));
      }
      text += instruction.Line();
    }
    stage_ends.push_back(text.size());
  }
  return text;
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
