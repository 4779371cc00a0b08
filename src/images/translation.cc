#include "images/translation.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "images/layer_keys.h"
#include "images/prepared_inputs.h"

namespace coppice::images {
namespace {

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

std::string NameIn(const std::string& assignment) {
  return assignment.substr(0, assignment.find('='));
}

std::string Quoted(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\"'\"'"}}) + "'";
}

// Turns "90-92/udp" into three words.
std::string WithoutPortRanges(const Instruction& expose) {
  std::string line = "EXPOSE";
  for (const std::string& word : expose.Spellings()) {
    const std::string ports = word.substr(0, word.find('/'));
    const std::pair<std::string, std::string> ends = absl::StrSplit(ports, '-');
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(ends.first, &first) || !absl::SimpleAtoi(ends.second, &last) ||
        last > UINT16_MAX) {
      line += " " + word;
      continue;
    }
    for (; first <= last; ++first) line += fmt::format(" {}{}", first, word.substr(ports.size()));
  }
  return line + "\n";
}

class Translation {
 public:
  Translation(const Dockerfile& file, const Build& build, Architecture architecture,
              Buildah& buildah)
      : build_(build),
        globals_(GlobalArguments(file, build, architecture)),
        buildah_(buildah),
        text_(file.directives) {
    for (const Instruction& instruction : file.instructions) {
      if (instruction.keyword == "FROM") stages_.emplace_back();
      stages_.back().push_back(instruction);
    }
  }

  absl::StatusOr<std::string> Finish() {
    const std::set<size_t> used = StagesInUse(stages_, build_.stage, globals_);
    for (size_t stage = 0; stage < stages_.size(); ++stage) {
      for (const Instruction& instruction : stages_[stage]) {
        if (used.contains(stage)) {
          RETURN_IF_ERROR(Add(instruction));
        } else {
          text_ += instruction.Line();
        }
      }
      for (const auto& [name, value] : stage_.hidden_variables) {
        text_ += fmt::format("ENV {}={}\n", name, Quoted(value));
      }
      if (!used.empty() && stage == *used.rbegin()) text_ += stage_.legacy.volumes;
      ended_.push_back({text_.size(), std::exchange(stage_, {}).legacy});
    }
    return text_;
  }

 private:
  // What Docker hands on to a stage that is FROM this one, and buildah does not.
  struct Legacy {
    std::vector<std::string> arguments;  // As they were declared.
    // These come last of all, since buildah undoes what a RUN writes below a VOLUME.
    std::string volumes;
  };
  struct Stage {
    Legacy legacy;
    size_t base_end = 0;  // In the text.
    std::optional<ImageSettings> base;
    bool sets_shell = false;
    bool sets_user = false;
    std::set<std::string> variables;                      // Those that its ENVs have set.
    std::map<std::string, std::string> hidden_variables;  // By an ARG, until the stage ends.
  };
  struct EndedStage {
    size_t end = 0;  // In the text.
    Legacy legacy;
  };

  absl::Status Add(Instruction instruction) {
    const std::string& keyword = instruction.keyword;
    RespellStage(instruction);
    if (keyword == "FROM") return BeginStage(instruction);
    if (keyword == "ARG") return AddArguments(instruction.Spellings());
    if (keyword == "VOLUME") {
      ASSIGN_OR_RETURN(const std::string line, ExpandInStage(instruction.Line(), text_, buildah_));
      stage_.legacy.volumes += line;
      return absl::OkStatus();
    }
    if (keyword == "ENV") NoteVariables(instruction);
    if (keyword == "SHELL") stage_.sets_shell = true;
    if (keyword == "CMD" || keyword == "ENTRYPOINT") RETURN_IF_ERROR(NameShell(instruction));
    if (keyword == "USER") stage_.sets_user = true;
    RETURN_IF_ERROR(PrepareDocuments(instruction, text_, buildah_));
    RETURN_IF_ERROR(AnchorMountTargets(instruction));
    RETURN_IF_ERROR(PrepareMounts(instruction));
    RETURN_IF_ERROR(TakeNetworkFlag(instruction));
    text_ += keyword == "EXPOSE" ? WithoutPortRanges(instruction) : instruction.Line();
    return keyword == "WORKDIR" ? MakeWorkingFolder() : absl::OkStatus();
  }

  // Docker finds a stage by its name in any case.
  void RespellStage(Instruction& instruction) const {
    const auto declared = [&](const std::string& word) {
      const size_t stage = FindStage(stages_, ended_.size(), ExpandVariables(word, globals_));
      return stage != 0 && stages_[stage][0].Words().size() == 3 ? stages_[stage][0].Words()[2]
                                                                 : word;
    };
    constexpr std::string_view kFrom = "--from=";
    for (std::string& flag : instruction.flags) {
      if (flag.starts_with(kFrom)) flag = std::string(kFrom) + declared(flag.substr(kFrom.size()));
    }
    if (instruction.keyword != "FROM" || instruction.rest.empty()) return;
    const std::string base = instruction.Spellings()[0];
    instruction.rest.replace(0, base.size(), declared(base));
  }

  absl::Status BeginStage(const Instruction& from) {
    text_ += from.Line();
    stage_.base_end = text_.size();
    if (from.rest.empty()) return absl::OkStatus();
    const EndedStage& parent = EndedStageNamed(ExpandVariables(from.Words()[0], globals_));
    if (&parent == ended_.data()) return PostponeVolumesOfBase(from);
    stage_.legacy = parent.legacy;
    return AddArguments(std::exchange(stage_.legacy.arguments, {}));
  }

  absl::Status PostponeVolumesOfBase(Instruction from) {
    ASSIGN_OR_RETURN(const ImageSettings base, Base());
    // The copy would lack the arguments that the base declares by ONBUILD.
    if (base.volumes.empty() || buildah_.has_met_unkeyed_step()) return absl::OkStatus();
    stage_.legacy.volumes = fmt::format("VOLUME {}\n", nlohmann::json(base.volumes).dump());
    ASSIGN_OR_RETURN(const std::string name, buildah_.WithoutVolumes(base.id));
    from.rest.replace(0, from.Spellings()[0].size(), name);
    text_ = text_.substr(0, ended_.back().end) + from.Line();
    return absl::OkStatus();
  }

  // What precedes the first FROM, if no stage has the name.
  const EndedStage& EndedStageNamed(const std::string& name) const {
    return ended_[FindStage(stages_, ended_.size(), name)];
  }

  absl::StatusOr<ImageSettings> Base() {
    if (!stage_.base) {
      ASSIGN_OR_RETURN(stage_.base, buildah_.SettingsAfter(text_.substr(0, stage_.base_end)));
    }
    return *stage_.base;
  }

  std::string Declaring(const std::string& declaration) const {
    std::string inputs = text_.substr(0, ended_[0].end) + declaration;
    for (const auto& [name, value] : globals_) inputs += fmt::format("{}{}={}", '\0', name, value);
    return fmt::format("{}ARG {}\n", KeyLabel(inputs), declaration);
  }

  // NAME='VALUE', with the value that it has after the text.
  absl::StatusOr<std::string> AssignmentAfter(const std::string& text, const std::string& name) {
    ASSIGN_OR_RETURN(const std::string value, ExpandInStage("${" + name + "}", text, buildah_));
    return name + "=" + Quoted(value);
  }

  absl::Status AddArguments(const std::vector<std::string>& declarations) {
    for (std::string declaration : declarations) {
      RETURN_IF_ERROR(HideVariable(declaration));
      text_ += Declaring(declaration);
      if (declaration.find('$') != std::string::npos) {
        ASSIGN_OR_RETURN(declaration, AssignmentAfter(text_, NameIn(declaration)));
      }
      stage_.legacy.arguments.push_back(declaration);
    }
    return absl::OkStatus();
  }

  // In Docker, an ARG that has a value hides an earlier ENV, though the image keeps that.
  absl::Status HideVariable(const std::string& declaration) {
    const std::string name = NameIn(declaration);
    const bool uses_default = name != declaration && !build_.arguments.contains(name);
    if (!uses_default && !globals_.contains(name)) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ImageSettings base, Base());
    if (!base.variables.contains(name) && !stage_.variables.contains(name)) return absl::OkStatus();
    ASSIGN_OR_RETURN(ImageSettings now, buildah_.SettingsAfter(text_));
    stage_.hidden_variables.emplace(name, now.variables[name]);
    std::string assignment = declaration;
    if (!uses_default) {
      const std::string alone = text_.substr(0, ended_[0].end) + "FROM scratch\n" + Declaring(name);
      ASSIGN_OR_RETURN(assignment, AssignmentAfter(alone, name));
    }
    text_ += fmt::format("ENV {}\n", assignment);
    return absl::OkStatus();
  }

  void NoteVariables(const Instruction& env) {
    for (const std::string& word : env.Spellings()) {
      const std::string name = NameIn(word);
      stage_.variables.insert(name);
      stage_.hidden_variables.erase(name);
      std::erase_if(stage_.legacy.arguments, [&](auto& each) { return NameIn(each) == name; });
      if (name == word) return;  // The rest of the line is its value.
    }
  }

  // buildah would give a command that is no list to /bin/sh, whatever the SHELL.
  absl::Status NameShell(Instruction& command) {
    const auto list = nlohmann::json::parse(command.rest, nullptr, /*allow_exceptions=*/false);
    if (list.is_array()) return absl::OkStatus();
    ASSIGN_OR_RETURN(ImageSettings now, stage_.sets_shell ? buildah_.SettingsAfter(text_) : Base());
    if (now.shell.empty()) return absl::OkStatus();
    now.shell.push_back(command.rest);
    command.rest =
        nlohmann::json(now.shell).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    return absl::OkStatus();
  }

  // Docker makes it at once, for the current user. So does a COPY of an empty folder, unless the
  // image does not know that user yet.
  absl::Status MakeWorkingFolder() {
    ASSIGN_OR_RETURN(const ImageSettings base, Base());
    if (base.user.empty() && !stage_.sets_user) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ImageSettings now, buildah_.SettingsAfter(text_));
    const std::string copy =
        fmt::format("COPY --from={} --chown={} / ./\n", buildah_.AddFolder(), now.user);
    if (buildah_.IdAfter(text_ + copy).ok()) text_ += copy;
    return absl::OkStatus();
  }

  // In Docker, a relative target is below the working folder.
  absl::Status AnchorMountTargets(Instruction& run) {
    for (std::string& flag : run.flags) {
      const std::optional<size_t> target = FindMountTarget(flag);
      if (!target || flag[*target] == '/') continue;
      ASSIGN_OR_RETURN(const std::string rest,
                       ExpandInStage(flag.substr(*target), text_, buildah_));
      if (rest.starts_with('/')) continue;
      ASSIGN_OR_RETURN(const ImageSettings now, buildah_.SettingsAfter(text_));
      flag.insert(*target, now.working_folder + "/");
    }
    return absl::OkStatus();
  }

  // buildah has one network for a whole build. So a step that must have none is built by itself,
  // and the whole finds it cached.
  absl::Status TakeNetworkFlag(Instruction& run) {
    const bool is_offline = std::ranges::count(run.Flag("--network"), "none") > 0;
    std::erase_if(run.flags, [](const auto& flag) { return flag.starts_with("--network="); });
    if (!is_offline) return absl::OkStatus();
    RETURN_IF_ERROR(buildah_.IdAfter(text_).status());
    return buildah_.BuildImage(text_ + run.Line(), {"--network=none"}).status();
  }

  // buildah would mount the context's own folder, a cached stage as it was before its steps, and
  // any of them for writing. So each mount is given an image's id, or a copy in a new folder.
  absl::Status PrepareMounts(Instruction& run) {
    std::string inputs;
    for (std::string& flag : run.flags) {
      std::optional<BindMount> mount = BindMountOf(flag);
      if (!mount) continue;
      ASSIGN_OR_RETURN(mount->from, ExpandInStage(mount->from, text_, buildah_));
      ASSIGN_OR_RETURN(mount->source, ExpandInStage(mount->source, text_, buildah_));
      if (!mount->from.empty()) {
        const EndedStage& other = EndedStageNamed(mount->from);
        const std::string from = &other == ended_.data() ? "FROM " + mount->from + "\n" : "";
        ASSIGN_OR_RETURN(mount->from, buildah_.IdAfter(text_.substr(0, other.end) + from));
      }
      if (mount->from.empty() || mount->is_writable) {
        ASSIGN_OR_RETURN(mount->from, CopyForMount(*mount, build_.context, buildah_));
        ASSIGN_OR_RETURN(const std::string key, KeyOfFolder(buildah_.FolderNamed(mount->from)));
        inputs += key;
      }
      inputs += mount->from;
      flag = mount->Flag();
    }
    if (!inputs.empty()) text_ += KeyLabel(inputs);
    return absl::OkStatus();
  }

  const Build& build_;
  const std::map<std::string, std::string> globals_;
  Buildah& buildah_;
  Stages stages_{1};
  std::string text_;
  std::vector<EndedStage> ended_;
  Stage stage_;
};

}  // namespace

absl::StatusOr<std::string> TranslateForBuildah(const Dockerfile& file, const Build& build,
                                                Architecture architecture, Buildah& buildah) {
  return Translation(file, build, architecture, buildah).Finish();
}

}  // namespace coppice::images
