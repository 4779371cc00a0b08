#include "convert/draft.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <sstream>

#include "environment/environment_file.h"
#include "environment/image_name.h"
#include "images/packed_files.h"

namespace coppice::convert {

namespace fs = std::filesystem;

Draft::Draft(const fs::path& folder, std::string top)
    : folder_(fs::absolute(folder)), toml_(std::move(top)) {}

Draft& Draft::Add(std::string_view list) {
  toml_ += fmt::format("\n[[{}]]\n", list);
  return *this;
}

Draft& Draft::Set(std::string_view key, const std::string& text) {
  return Set(key, static_cast<const toml::node&>(toml::value(text)));
}

Draft& Draft::Set(std::string_view key, const toml::node& value) {
  using enum toml::format_flags;
  // A script reads better without escapes.
  const std::string_view text = value.value_or(std::string_view());
  const bool is_script = text.ends_with('\n') && text.find("'''") == std::string_view::npos;
  const toml::format_flags style =
      is_script ? allow_multi_line_strings | allow_literal_strings : allow_unicode_strings;
  std::ostringstream line;
  line << key << " = " << toml::toml_formatter(value, style) << '\n';
  toml_ += line.view();
  return *this;
}

std::string Draft::AddPull(const std::string& image) {
  Add("images").Set("pull", image);
  const size_t at = image.find('@');
  if (at == std::string::npos) return image;
  // An archive keeps no digest, and two digests may have one tag.
  const std::string tagged = TaggedImageName(image);
  std::string name = tagged.substr(0, tagged.rfind(':') + 1) +
                     absl::StrReplaceAll(image.substr(at + 1), {{":", "-"}});
  Set("name", name);
  return name;
}

void Draft::Note(const std::string& origin, std::string_view text) {
  std::string note = fmt::format("{}: {}", origin, text);
  std::ranges::replace_if(note, absl::ascii_iscntrl, ' ');
  if (std::ranges::count(notes_, note) == 0) notes_.push_back(std::move(note));
}

std::string Draft::Relative(const fs::path& path) const {
  // Links stay in the path, so that each create follows them anew. Only those that lead to the
  // environment's folder, or are left again by "..", are resolved now.
  const fs::path folder = fs::weakly_canonical(folder_);
  fs::path named;
  for (const fs::path& part : fs::absolute(path)) {
    if (part.empty() || part == ".") continue;
    named /= part;
    if (const fs::path real = fs::weakly_canonical(named);
        part == ".." || images::IsWithin(folder, real))
      named = real;
  }
  return named.lexically_relative(folder);
}

std::map<std::string, std::string> Draft::Files() const {
  std::map<std::string, std::string> files = files_;
  std::string& toml = files[kEnvironmentFile] = toml_;
  if (!notes_.empty()) toml += "\n# Not carried over:\n";
  for (const std::string& note : notes_) toml += fmt::format("#   {}\n", note);
  return files;
}

}  // namespace coppice::convert
