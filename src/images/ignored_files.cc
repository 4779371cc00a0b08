#include "images/ignored_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include "base/file.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

// The exceptions that do not spell out their folders, as patterns for fnmatch that match no less.
std::vector<std::string> ExceptionsInAnyFolder(const std::string& rules) {
  std::vector<std::string> patterns;
  for (const auto line : absl::StrSplit(rules, '\n')) {
    const std::string rule(absl::StripAsciiWhitespace(line));
    if (!rule.starts_with('!')) continue;
    const std::string named(absl::StripAsciiWhitespace(rule.substr(1)));
    const fs::path path = fs::path(named + "/.").lexically_normal().relative_path().parent_path();
    if (rule.find("**") != std::string::npos ||
        path.parent_path().string().find_first_of("*?[") != std::string::npos) {
      patterns.push_back(absl::StrReplaceAll(path.string(), {{"**/", "*"}}));
    }
  }
  return patterns;
}

// buildah makes a regular expression of each rule, and takes an escaped name for another name.
bool CanBeSpeltOut(const std::string& folder) {
  char expected = '[';
  for (const char next : folder) {
    if (next == '-' && expected == ']') return false;
    if (next != '[' && next != ']') continue;
    if (next != std::exchange(expected, next == '[' ? ']' : '[')) return false;
  }
  return expected == '[' && folder.find("[]") == std::string::npos &&
         folder.find_first_of("+(){}|^\\\n") == std::string::npos;
}

// buildah looks into an ignored folder only if an exception spells out its name. So each folder in
// which one may apply gets an exception for a file that is not there.
std::string WithFoldersSpeltOut(std::string rules, const fs::path& context) {
  const std::vector<std::string> patterns = ExceptionsInAnyFolder(rules);
  if (patterns.empty()) return rules;
  std::set<std::string> folders;
  for (const fs::path& path :
       fs::recursive_directory_iterator(context, fs::directory_options::skip_permission_denied)) {
    const fs::path name = path.lexically_relative(context);
    for (const std::string& pattern : patterns) {
      if (fnmatch(pattern.c_str(), name.c_str(), 0) == 0) folders.insert(name.parent_path());
    }
  }
  for (const std::string& folder : folders) {
    if (CanBeSpeltOut(folder)) rules += fmt::format("\n!{}/.coppice-absent", folder);
  }
  return rules;
}

absl::StatusOr<std::string> UsersRules(const Build& build) {
  const std::string own = build.dockerfile;
  for (const fs::path& path :
       {fs::path(own + ".dockerignore"), fs::path(own + ".containerignore"),
        build.context / ".containerignore", build.context / ".dockerignore"}) {
    if (!fs::exists(path)) continue;
    ASSIGN_OR_RETURN(const std::string rules, ReadFile(path));
    return WithFoldersSpeltOut(std::string(WithoutByteOrderMark(rules)), build.context);
  }
  return "";
}

}  // namespace

absl::StatusOr<std::string> RulesForIgnoredFiles(const Build& build) {
  ASSIGN_OR_RETURN(const std::string rules, UsersRules(build));
  const std::string output = build.output.lexically_relative(build.context);
  if (output.starts_with("../")) return rules;
  return rules + "\n/" + absl::StrReplaceAll(output, {{"[", "\\["}, {"\\", "\\\\"}});
}

}  // namespace coppice::images
