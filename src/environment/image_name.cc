#include "environment/image_name.h"

#include <absl/strings/ascii.h>

#include <regex>

namespace coppice {

std::string TaggedImageName(const std::string& name) {
  const std::string plain = name.substr(0, name.find('@'));
  return plain.find(':', plain.rfind('/') + 1) == std::string::npos ? plain + ":latest" : plain;
}

bool IsValidImageName(const std::string& name) {
  constexpr size_t kMaxRepositoryBytes = 255;
  constexpr size_t kMaxTagBytes = 128;
  const size_t colon = name.rfind(':');
  if (colon > kMaxRepositoryBytes || name.size() - colon - 1 > kMaxTagBytes) return false;
  const std::string registry = R"((([a-zA-Z0-9.-]+|\[[a-fA-F0-9:]+\])(:[0-9]+)?/)?)";
  const std::string part = "[a-z0-9]+(([._]|__|-+)[a-z0-9]+)*";
  static const std::regex kGrammar(registry + part + "(/" + part + R"()*:\w[\w.-]*)");
  return std::regex_match(name, kGrammar);
}

std::string ShortImageName(std::string name) {
  for (const std::string_view assumed : {"docker.io/", "library/"}) {
    if (name.starts_with(assumed)) name.erase(0, assumed.size());
  }
  return name;
}

std::string RepositoryOfFile(const std::filesystem::path& archive) {
  std::string name = absl::AsciiStrToLower(archive.filename().string());
  for (const std::string_view ending : {".gz", ".tgz", ".tar", ".oci", ".ociarchive"}) {
    if (name.ends_with(ending)) name.resize(name.size() - ending.size());
  }
  return name;
}

std::string FullImageName(const std::string& name) {
  const std::string plain = ShortImageName(name);
  const size_t slash = plain.find('/');
  if (slash == std::string::npos) return "docker.io/library/" + plain;
  const bool has_registry = plain.find_first_of(".:") < slash || plain.starts_with("localhost/");
  return has_registry ? plain : "docker.io/" + plain;
}

}  // namespace coppice
