#include "images/instructions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace coppice::images {
namespace {

std::string_view WithoutIndent(std::string_view text) {
  return text.substr(std::min(text.size(), text.find_first_not_of(" \t")));
}

// Removes the first word from `text`, and the space after it. Quotes stay in the word.
std::string TakeWord(std::string_view& text) {
  size_t end = 0;
  for (char quote = 0; end < text.size() && (quote != 0 || !absl::ascii_isblank(text[end]));
       ++end) {
    if (text[end] == '\\' && quote != '\'' && end + 1 < text.size()) {
      ++end;
    } else if (text[end] == quote) {
      quote = 0;
    } else if (quote == 0 && (text[end] == '"' || text[end] == '\'')) {
      quote = text[end];
    }
  }
  std::string word(text.substr(0, end));
  text = WithoutIndent(text.substr(end));
  return word;
}

std::string Unquoted(const std::string& word) {
  return absl::StrReplaceAll(word, {{"\"", ""}, {"'", ""}});
}

Instruction ParseInstruction(std::string_view line) {
  line = WithoutIndent(line);
  Instruction instruction{.keyword = absl::AsciiStrToUpper(TakeWord(line))};
  while (line.starts_with("--")) instruction.flags.push_back(TakeWord(line));
  instruction.rest = line;
  return instruction;
}

size_t NameLength(std::string_view text) {
  return std::ranges::find_if(text, [](char c) { return !absl::ascii_isalnum(c) && c != '_'; }) -
         text.begin();
}

// `reference` is what stands between "${" and "}".
std::string ValueOf(std::string_view reference,
                    const std::map<std::string, std::string>& variables) {
  const auto found = variables.find(std::string(reference.substr(0, NameLength(reference))));
  bool is_set = found != variables.end();
  std::string value = is_set ? found->second : "";
  reference.remove_prefix(NameLength(reference));
  if (reference.starts_with(':')) {
    is_set = !value.empty();
    reference.remove_prefix(1);
  }
  return reference.starts_with(is_set ? '+' : '-') ? std::string(reference.substr(1)) : value;
}

}  // namespace

std::vector<std::string> Instruction::Flag(const std::string& name) const {
  std::vector<std::string> values;
  for (const std::string& flag : flags) {
    if (flag.starts_with(name + "=")) values.push_back(Unquoted(flag.substr(name.size() + 1)));
  }
  return values;
}

std::vector<std::string> Instruction::Words() const {
  std::vector<std::string> words;
  for (std::string_view text = rest; !text.empty();) words.push_back(Unquoted(TakeWord(text)));
  return words;
}

std::string Instruction::Line() const {
  std::string line = keyword;
  for (const std::string& flag : flags) line += " " + flag;
  return line + " " + rest + "\n";
}

Dockerfile ParseDockerfile(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
  Dockerfile file;
  char escape = '\\';
  for (const std::string& line : lines) {
    std::string directive = absl::AsciiStrToLower(line);
    std::erase_if(directive, absl::ascii_isspace);
    if (directive == "#escape=`") {
      escape = '`';
      file.directives = directive + "\n";
    }
    if (!directive.starts_with("#syntax=") && !directive.starts_with("#check=")) break;
  }
  for (auto next = lines.begin(); next != lines.end();) {
    std::string joined;
    while (next != lines.end()) {
      const std::string line(absl::StripTrailingAsciiWhitespace(*next++));
      if (line.empty() || WithoutIndent(line).starts_with('#')) continue;
      joined += line;
      if (!line.ends_with(escape)) break;
      joined.pop_back();
    }
    if (!joined.empty()) file.instructions.push_back(ParseInstruction(joined));
  }
  return file;
}

std::vector<BindMount> BindMountsOf(const Instruction& instruction) {
  std::vector<BindMount> mounts;
  for (const std::string& flag : instruction.Flag("--mount")) {
    std::map<std::string, std::string> options = {{"type", "bind"}};
    for (const auto option : absl::StrSplit(flag, ',')) {
      const std::pair<std::string, std::string> parts =
          absl::StrSplit(option, absl::MaxSplits('=', 1));
      options[absl::AsciiStrToLower(parts.first)] = parts.second;
    }
    if (options["type"] == "bind")
      mounts.push_back({options["from"], options["source"] + options["src"]});
  }
  return mounts;
}

std::vector<std::string> SourcesOf(const Instruction& instruction) {
  if (instruction.keyword == "FROM" && !instruction.rest.empty()) return {instruction.Words()[0]};
  std::vector<std::string> sources = instruction.Flag("--from");
  for (const BindMount& mount : BindMountsOf(instruction)) {
    if (!mount.from.empty()) sources.push_back(mount.from);
  }
  return sources;
}

std::string ExpandVariables(std::string_view word,
                            const std::map<std::string, std::string>& variables) {
  std::vector<std::string> open = {""};  // The result, and then each "${" that is not yet closed.
  while (!word.empty()) {
    size_t length = 1;
    if (word.starts_with("${")) {
      open.emplace_back();
      length = 2;
    } else if (word[0] == '$') {
      length += NameLength(word.substr(1));
      open.back() += ValueOf(word.substr(1, length - 1), variables);
    } else if (word[0] == '}' && open.size() > 1) {
      const std::string value = ValueOf(open.back(), variables);
      open.pop_back();
      open.back() += value;
    } else {
      open.back() += word[0];
    }
    word.remove_prefix(length);
  }
  return open[0];
}

}  // namespace coppice::images
