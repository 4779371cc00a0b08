#include "images/prepared_inputs.h"

#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "base/file.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

// Characters that would mean something in a LABEL, and what stands for each there: one of Unicode's
// noncharacters.
const std::map<std::string, std::string> kStandIns = {
    {"\n", "\uFDD0"}, {"\"", "\uFDD1"}, {"\\", "\uFDD2"}, {"$", "\uFDD3"}, {"`", "\uFDD4"}};

}  // namespace

// Only buildah knows a stage's variables, since some are its base's. It expands them in a LABEL.
absl::StatusOr<std::string> ExpandInStage(const std::string& text, const std::string& preceding,
                                          Buildah& buildah) {
  std::string value;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool is_escaped = text[at] == '\\';
    const std::string character = text.substr(is_escaped ? ++at : at, 1);
    const bool stays = !kStandIns.contains(character) || (character == "$" && !is_escaped);
    value += stays ? character : kStandIns.at(character);
  }
  if (value.find('$') != std::string::npos) {
    const std::string label = fmt::format("LABEL coppice.text=\"{}\"\n", value);
    ASSIGN_OR_RETURN(ImageSettings settings, buildah.SettingsAfter(preceding + label));
    value = settings.labels["coppice.text"];
  }
  for (const auto& [character, stand_in] : kStandIns) {
    absl::StrReplaceAll({{stand_in, character}}, &value);
  }
  return value;
}

absl::Status PrepareDocuments(Instruction& copy, const std::string& preceding, Buildah& buildah) {
  if (copy.documents.empty()) return absl::OkStatus();
  const std::string folder = buildah.AddFolder();
  for (const HereDocument& document : copy.documents) {
    ASSIGN_OR_RETURN(const std::string content,
                     document.expands_variables
                         ? ExpandInStage(document.content, preceding, buildah)
                         : document.content);
    const fs::path path = buildah.FolderNamed(folder) / document.file_name;
    RETURN_IF_ERROR(WriteFile(path, content));
    fs::permissions(path, fs::perms{0644});
  }
  copy.flags.push_back("--from=" + folder);
  return absl::OkStatus();
}

absl::StatusOr<std::string> CopyForMount(const BindMount& mount, const fs::path& context,
                                         Buildah& buildah) {
  const bool is_literal = mount.source.find_first_of("$\\*?[") == std::string::npos;
  const std::string path = (fs::path("/") / (is_literal ? mount.source : "")).lexically_normal();
  const std::string text =
      fmt::format("FROM scratch\nCOPY {} {}\n", mount.from.empty() ? "" : "--from=" + mount.from,
                  nlohmann::json::array({path, path}).dump());
  const std::string name = buildah.AddFolder();
  RETURN_IF_ERROR(buildah.BuildImage(text, {"--output=" + name}).status());
  // A COPY loses the mode and owner of its top folder, and the set-id bits of the context's files.
  const fs::path folder = buildah.FolderNamed(name);
  if (!mount.from.empty()) {
    const fs::path top = folder.string() + path;
    if (fs::is_directory(fs::symlink_status(top))) fs::permissions(top, fs::perms::all);
    return name;
  }
  for (const fs::directory_entry& each : fs::recursive_directory_iterator(folder)) {
    const fs::file_status original = fs::status(context / each.path().lexically_relative(folder));
    if (!each.is_symlink() && fs::exists(original)) fs::permissions(each, original.permissions());
  }
  fs::permissions(folder, fs::status(context).permissions());
  return name;
}

}  // namespace coppice::images
