#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

// Splits a Dockerfile into its instructions. buildah runs them, and says what is wrong with them.
namespace coppice::images {

// A file that a COPY gives in the lines that follow it.
struct HereDocument {
  std::string file_name;
  std::string content;
  bool expands_variables = false;
};

struct Instruction {
  std::string keyword;                  // In capitals.
  std::vector<std::string> flags;       // As written, such as "--from=base".
  std::string rest;                     // As written, with continued lines joined.
  std::vector<HereDocument> documents;  // `rest` has their file names.

  // The values of the flag with this name, such as "--from", without their quotes.
  std::vector<std::string> Flag(const std::string& name) const;
  // The words of `rest`, as written and without their quotes.
  std::vector<std::string> Spellings() const;
  std::vector<std::string> Words() const;
  // As one line of a Dockerfile, with its end.
  std::string Line() const;
};

struct Dockerfile {
  std::string directives;  // The lines that must precede the instructions.
  std::vector<Instruction> instructions;
};
Dockerfile ParseDockerfile(std::string_view text);
std::string_view WithoutByteOrderMark(std::string_view text);

// What a RUN reads through `--mount=type=bind`.
struct BindMount {
  std::string from;  // A stage or an image. If it is empty, the build's context.
  std::string source;
  bool is_writable = false;
  std::string other_options;  // Each after a comma.

  std::string Flag() const;
};
std::optional<BindMount> BindMountOf(const std::string& flag);
std::vector<BindMount> BindMountsOf(const Instruction& instruction);
// Where the path of its target begins, if the flag is a mount of any type.
std::optional<size_t> FindMountTarget(const std::string& flag);

// The stages and images that an instruction reads, as it spells them.
std::vector<std::string> SourcesOf(const Instruction& instruction);

// Fills in $NAME, ${NAME}, ${NAME:-WORD} and ${NAME:+WORD}. The colons are optional.
std::string ExpandVariables(std::string_view word,
                            const std::map<std::string, std::string>& variables);

}  // namespace coppice::images
