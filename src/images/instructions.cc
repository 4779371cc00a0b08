#include "images/instructions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <optional>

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
  // buildah 1.28 refuses these. One is for BuildKit's cache, and one hastens a health check.
  std::erase_if(instruction.flags, [](const std::string& flag) {
    return flag == "--link" || flag.starts_with("--link=") || flag.starts_with("--start-interval=");
  });
  instruction.rest = line;
  return instruction;
}

using Lines = std::vector<std::string>;

// A shell's command, on one line, that prints the text.
std::string Printing(const std::string& text) {
  return "printf %b '" +
         absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\n", "\\n"}, {"'", "\\0047"}}) + "'";
}

// If `word` opens a here-document, takes that from the lines that follow. Its name may be the first
// of the further `words`.
std::optional<HereDocument> TakeHereDocument(const std::string& word, std::string_view& words,
                                             Lines::const_iterator& next,
                                             Lines::const_iterator end) {
  const size_t mark = word.find("<<");
  if (mark == std::string::npos || mark != word.find_first_not_of("0123456789")) return {};
  const bool strips_tabs = word[mark + 2] == '-';
  std::string spelling = word.substr(mark + (strips_tabs ? 3 : 2));
  if (spelling.empty()) spelling = TakeWord(words);
  const std::string name = absl::StrReplaceAll(Unquoted(spelling), {{"\\", ""}});
  const auto content = [&](std::string line) {
    if (line.ends_with('\r')) line.pop_back();
    return strips_tabs ? line.erase(0, line.find_first_not_of('\t')) : line;
  };
  const auto last = std::ranges::find(next, end, name, content);
  if (last == end || name.empty()) return {};  // Such as a shift, in arithmetic.
  HereDocument document{.file_name = name, .expands_variables = name == spelling};
  for (; next != last; ++next) document.content += content(*next) + "\n";
  ++next;
  return document;
}

void TakeCopiedDocuments(Instruction& copy, Lines::const_iterator& next,
                         Lines::const_iterator end) {
  std::string rest;
  for (std::string_view words = copy.rest; !words.empty();) {
    std::string word = TakeWord(words);
    if (std::optional<HereDocument> document = TakeHereDocument(word, words, next, end)) {
      word = document->file_name = std::filesystem::path(document->file_name).filename();
      copy.documents.push_back(*document);
    }
    rest += word + " ";
  }
  if (copy.documents.empty()) return;
  copy.keyword = "COPY";  // An ADD takes no --from.
  copy.rest = rest;
}

// buildah 1.28 knows no here-documents. This takes those of a RUN from the lines that follow it,
// and makes the command one line that hands them to the shell.
void FoldHereDocuments(Instruction& run, Lines::const_iterator& next, Lines::const_iterator end) {
  std::string script = run.rest + "\n";
  const auto first = next;
  for (std::string_view words = run.rest; !words.empty();) {
    const bool is_first = next == first;
    const std::optional<HereDocument> document =
        TakeHereDocument(TakeWord(words), words, next, end);
    if (!document) continue;
    const bool is_whole_command = run.rest.starts_with("<<") && is_first && words.empty();
    if (is_whole_command) script.clear();
    script += document->content;
    if (!is_whole_command) script += document->file_name + "\n";
  }
  if (next == first) return;
  run.rest = script.starts_with("#!") ? "f=$(mktemp) && " + Printing(script) +
                                            R"( >"$f" && chmod +x "$f" && "$f" && rm -f "$f")"
                                      : "eval \"$(" + Printing(script) + ")\"";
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

std::vector<std::string> Instruction::Spellings() const {
  std::vector<std::string> words;
  for (std::string_view text = rest; !text.empty();) words.push_back(TakeWord(text));
  return words;
}

std::vector<std::string> Instruction::Words() const {
  std::vector<std::string> words = Spellings();
  std::ranges::transform(words, words.begin(), Unquoted);
  return words;
}

std::string Instruction::Line() const {
  std::string line = keyword;
  for (const std::string& flag : flags) line += " " + flag;
  return line + " " + rest + "\n";
}

std::string_view WithoutByteOrderMark(std::string_view text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

Dockerfile ParseDockerfile(std::string_view text) {
  const Lines lines = absl::StrSplit(std::string(WithoutByteOrderMark(text)), '\n');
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
    if (joined.empty()) continue;
    Instruction& instruction = file.instructions.emplace_back(ParseInstruction(joined));
    if (instruction.keyword == "RUN") FoldHereDocuments(instruction, next, lines.end());
    if (instruction.keyword == "COPY" || instruction.keyword == "ADD")
      TakeCopiedDocuments(instruction, next, lines.end());
  }
  return file;
}

std::string BindMount::Flag() const {
  const std::string path = source.empty() ? "/" : source;
  return "--mount=\"type=bind,from=" + from + ",source=" + path + (is_writable ? ",rw" : "") +
         other_options + "\"";
}

std::optional<BindMount> BindMountOf(const std::string& flag) {
  if (!flag.starts_with("--mount=")) return {};
  BindMount mount;
  const Lines options = absl::StrSplit(Unquoted(flag.substr(flag.find('=') + 1)), ',');
  for (const std::string& option : options) {
    auto [name, value] =
        std::pair<std::string, std::string>(absl::StrSplit(option, absl::MaxSplits('=', 1)));
    absl::AsciiStrToLower(&name);
    if (name == "type") {
      if (value != "bind") return {};
    } else if (name == "from") {
      mount.from = value;
    } else if (name == "source" || name == "src") {
      mount.source = value;
    } else if (name == "rw" || name == "readwrite") {
      mount.is_writable = value != "false";
    } else if (name == "ro" || name == "readonly") {
      mount.is_writable = value == "false";
    } else {
      mount.other_options += "," + option;
    }
  }
  return mount;
}

std::vector<BindMount> BindMountsOf(const Instruction& instruction) {
  std::vector<BindMount> mounts;
  for (const std::string& flag : instruction.flags) {
    if (const std::optional<BindMount> mount = BindMountOf(flag)) mounts.push_back(*mount);
  }
  return mounts;
}

std::optional<size_t> FindMountTarget(const std::string& flag) {
  if (!flag.starts_with("--mount=")) return {};
  for (size_t at = flag.find('='); at != std::string::npos; at = flag.find(',', at + 1)) {
    const size_t equals = flag.find('=', at + 1);
    const std::string name = Unquoted(flag.substr(at + 1, equals - at - 1));
    if (equals != std::string::npos && (name == "target" || name == "dst" || name == "destination"))
      return std::min(flag.find_first_not_of("\"'", equals + 1), flag.size());
  }
  return {};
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
