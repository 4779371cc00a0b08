#include "environment/container_archive.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <archive_entry.h>
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/units.h"
#include "tar/tar_reader.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr char kOurPlatform[] = "linux/riscv64";
constexpr int64_t kMaxDocumentBytes = 4_MiB;
constexpr size_t kMaxDocuments = 4096;
// A host holds them all at once, at many times their size, and they compress to next to nothing.
constexpr size_t kMaxTotalBytes = 16_MiB;
constexpr int kMaxDepth = 100;

// The archive's JSON files. Only their content tells them from layers.
using Documents = std::map<std::string, Json>;

struct Image {
  std::string platform;
  std::vector<std::string> names;
  std::string config;
  std::vector<std::string> layers;
};

// Copying a document goes one call deeper for each level of it.
bool IsTooDeep(std::string_view json) {
  int depth = 0;
  bool quoted = false;
  for (size_t i = 0; i < json.size() && depth <= kMaxDepth; ++i) {
    const char c = json[i];
    if (c == '\\') ++i;
    if (c == '"') quoted = !quoted;
    if (!quoted) depth += (c == '[' || c == '{') - (c == ']' || c == '}');
  }
  return depth > kMaxDepth;
}

absl::StatusOr<Documents> ReadDocuments(const fs::path& archive) {
  ASSIGN_OR_RETURN(TarReader tar, TarReader::Open(archive, TarReader::Format::kPlainOrGzipped));
  Documents documents;
  size_t total_bytes = 0;
  while (documents.size() < kMaxDocuments && total_bytes < kMaxTotalBytes) {
    ASSIGN_OR_RETURN(archive_entry* const entry, tar.Next());
    if (entry == nullptr) break;
    if (archive_entry_size(entry) > kMaxDocumentBytes) continue;
    std::string text;
    RETURN_IF_ERROR(tar.Read([&](uint64_t, std::string_view piece) {
      text += piece;
      return absl::OkStatus();
    }));
    if (IsTooDeep(text)) continue;
    Json document = Json::parse(text, nullptr, /*allow_exceptions=*/false);
    if (document.is_discarded()) continue;
    total_bytes += text.size();
    documents[fs::path(archive_entry_pathname(entry)).lexically_normal()] = std::move(document);
  }
  return documents;
}

std::string PlatformOf(const Json& config) {
  return config.value("os", "linux") + "/" + config.value("architecture", "unknown");
}

std::vector<Image> DockerImages(const Documents& documents) {
  std::vector<Image> images;
  if (!documents.contains("manifest.json")) return images;
  for (const Json& entry : documents.at("manifest.json")) {
    Image& image = images.emplace_back();
    image.config = entry.at("Config");
    image.layers = entry.at("Layers");
    image.platform = PlatformOf(documents.at(image.config));
    if (const Json names = entry.value("RepoTags", Json()); names.is_array()) image.names = names;
  }
  return images;
}

std::string PathOf(const Json& descriptor) {
  return "blobs/" + absl::StrReplaceAll(descriptor.at("digest").get<std::string>(), {{":", "/"}});
}

std::string WithTag(const std::string& name) {
  return name.find(':', name.rfind('/') + 1) == std::string::npos ? name + ":latest" : name;
}

// OCI asks for no more than a tag, so the repository may have to come from the file's name.
std::string NameOf(const Json& descriptor, const fs::path& archive) {
  const Json notes = descriptor.value("annotations", Json::object());
  const std::string name = notes.value("io.containerd.image.name",
                                       notes.value("org.opencontainers.image.ref.name", "latest"));
  if (name.find_first_of(":/") != std::string::npos) return WithTag(name);
  const std::string file = absl::AsciiStrToLower(archive.filename().string());
  return file.substr(0, file.find('.')) + ":" + name;
}

// An index lists an image's platforms, of which an archive may hold only some.
std::vector<Image> OciImages(const Documents& documents, const fs::path& archive) {
  std::vector<Image> images;
  if (!documents.contains("index.json")) return images;
  for (const Json& top : documents.at("index.json").at("manifests")) {
    std::set<std::string> seen;
    for (std::vector<std::string> left = {PathOf(top)}; !left.empty();) {
      const auto found = documents.find(left.back());
      left.pop_back();
      if (found == documents.end() || !seen.insert(found->first).second) continue;
      const Json& manifest = found->second;
      for (const Json& each : manifest.value("manifests", Json())) left.push_back(PathOf(each));
      if (!manifest.contains("config")) continue;
      Image image{.names = {NameOf(top, archive)}, .config = PathOf(manifest.at("config"))};
      image.platform = PlatformOf(documents.at(image.config));
      for (const Json& layer : manifest.at("layers")) image.layers.push_back(PathOf(layer));
      const bool is_attestation = image.platform == "unknown/unknown";
      if (!is_attestation) images.push_back(std::move(image));
    }
  }
  return images;
}

bool CanRun(const Image& image) { return image.platform == kOurPlatform; }

absl::Status CheckEachCanRun(const std::vector<Image>& images) {
  std::map<std::string, std::set<std::string>> platforms;
  for (const Image& image : images) {
    platforms[image.names.empty() ? "its image" : image.names[0]].insert(image.platform);
  }
  for (const auto& [name, offered] : platforms) {
    if (offered.contains(kOurPlatform)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{0} is for {1}, but machines are {2}. Get it with `docker pull --platform {2}`, or build "
        "it with `docker buildx build --platform {2}`, and save it again",
        name, fmt::join(offered, " and "), kOurPlatform));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> ManifestFor(const Documents& documents, const fs::path& archive,
                                        const std::string& name) {
  std::vector<Image> images = DockerImages(documents);
  if (!images.empty() && std::ranges::all_of(images, CanRun)) {
    if (name.empty()) return "";
  } else if (std::vector<Image> listed = OciImages(documents, archive); !listed.empty()) {
    images = std::move(listed);
  }
  if (images.empty()) {
    return absl::InvalidArgumentError(
        "it holds no container image. Make it with `docker save`, not `docker export`, or as an "
        "OCI archive");
  }
  RETURN_IF_ERROR(CheckEachCanRun(images));
  std::erase_if(images, std::not_fn(CanRun));
  if (!name.empty()) {
    if (images.size() > 1) {
      return absl::InvalidArgumentError(
          fmt::format("it holds {} images, so one name will not do", images.size()));
    }
    images[0].names = {WithTag(name)};
  }
  Json manifest;
  for (const Image& image : images) {
    manifest.push_back(
        {{"Config", image.config}, {"RepoTags", image.names}, {"Layers", image.layers}});
  }
  return manifest.dump();
}

}  // namespace

absl::StatusOr<std::string> ManifestForDocker(const fs::path& archive, const std::string& name) {
  const absl::StatusOr<Documents> documents = ReadDocuments(archive);
  if (!documents.ok()) {
    return WithContext(documents.status(), "it is not a whole tar archive, plain or gzipped");
  }
  try {
    return ManifestFor(*documents, archive, name);
  } catch (const std::exception&) {
    return absl::InvalidArgumentError("its manifests are damaged or incomplete. Save it again");
  }
}

}  // namespace coppice
