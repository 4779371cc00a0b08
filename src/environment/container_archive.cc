#include "environment/container_archive.h"

#include <absl/strings/str_replace.h>
#include <archive_entry.h>
#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/units.h"
#include "environment/image_name.h"
#include "tar/tar_reader.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr int64_t kMaxDocumentBytes = 4_MiB;
constexpr size_t kMaxDocuments = 4096;
// A host holds them all at once, at many times their size, and they compress to next to nothing.
constexpr size_t kMaxTotalBytes = 16_MiB;
constexpr int kMaxDepth = 100;

// The archive's indexes, manifests and configurations. Only their content tells them from layers.
using Documents = std::map<std::string, Json>;

struct ContainerImage {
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

// Other JSON, such as a bill of materials, can be far larger.
bool DescribesImages(const std::string& path, const Json& document) {
  if (path == "manifest.json") return document.is_array();
  return std::ranges::any_of(std::array{"manifests", "layers", "architecture", "rootfs"},
                             [&](const char* key) { return document.contains(key); });
}

absl::Status TooManyManifests() {
  return absl::OutOfRangeError(fmt::format(
      "it lists over {} manifests and configurations, or over {} MiB of them. Save fewer "
      "images in it",
      kMaxDocuments, kMaxTotalBytes / 1_MiB));
}

absl::StatusOr<Documents> ReadDocuments(const fs::path& archive) {
  ASSIGN_OR_RETURN(TarReader tar, TarReader::Open(archive, TarReader::Format::kPlainOrGzipped));
  Documents documents;
  size_t total_bytes = 0;
  while (documents.size() < kMaxDocuments && total_bytes < kMaxTotalBytes) {
    ASSIGN_OR_RETURN(archive_entry* const entry, tar.Next());
    if (entry == nullptr) return documents;
    if (archive_entry_size(entry) > kMaxDocumentBytes) continue;
    std::string text;
    RETURN_IF_ERROR(tar.Read([&](uint64_t, std::string_view piece) {
      text += piece;
      return absl::OkStatus();
    }));
    if (IsTooDeep(text)) continue;
    Json document = Json::parse(text, nullptr, /*allow_exceptions=*/false);
    const std::string path = fs::path(archive_entry_pathname(entry)).lexically_normal();
    if (!DescribesImages(path, document)) continue;
    total_bytes += text.size();
    documents[path] = std::move(document);
  }
  return TooManyManifests();
}

// Go, in which these files are mostly written, gives null for an empty list or map.
Json Member(const Json& object, const char* key, const Json& if_absent = Json::array()) {
  const auto found = object.find(key);
  return found == object.end() || found->is_null() ? if_absent : *found;
}

std::string PlatformOf(const Json& config) {
  constexpr size_t kLongest = 100;
  return (config.value("os", "linux") + "/" + config.value("architecture", "unknown"))
      .substr(0, kLongest);
}

absl::StatusOr<std::vector<ContainerImage>> DockerImages(const Documents& documents) {
  std::vector<ContainerImage> images;
  if (!documents.contains("manifest.json")) return images;
  for (const Json& entry : documents.at("manifest.json")) {
    if (images.size() == kMaxDocuments) return TooManyManifests();
    ContainerImage& image = images.emplace_back();
    image.config = fs::path(entry.at("Config").get<std::string>()).lexically_normal();
    image.layers = Member(entry, "Layers");
    image.platform = PlatformOf(documents.at(image.config));
    image.names = Member(entry, "RepoTags");
  }
  return images;
}

std::string PathOf(const Json& descriptor) {
  return "blobs/" + absl::StrReplaceAll(descriptor.at("digest").get<std::string>(), {{":", "/"}});
}

// OCI asks for no more than a tag, so the repository may have to come from the file's name.
std::string NameOf(const Json& descriptor, const fs::path& archive) {
  const Json notes = Member(descriptor, "annotations", Json::object());
  for (const char* key : {"io.containerd.image.name", "org.opencontainers.image.ref.name"}) {
    const std::string name = notes.value(key, "");
    if (name.empty()) continue;
    const bool is_tag = name.find_first_of(":/") == std::string::npos;
    // OCI allows a version such as "1.0+build", and Docker does not. Helm writes it so too.
    return absl::StrReplaceAll(
        is_tag ? RepositoryOfFile(archive) + ":" + name : TaggedImageName(name), {{"+", "_"}});
  }
  return RepositoryOfFile(archive) + ":latest";
}

// Null if the archive lacks its configuration, or if it is the manifest of something else, such as
// a signature, an attestation or a chart.
std::optional<ContainerImage> ImageInManifest(const Json& manifest, const Documents& documents) {
  const auto may_be = [](const Json& descriptor, const char* kind) {
    return descriptor.value("mediaType", kind).find(kind) != std::string::npos;
  };
  if (!manifest.contains("config") || !may_be(manifest.at("config"), ".image."))
    return std::nullopt;
  ContainerImage image{.config = PathOf(manifest.at("config"))};
  if (!documents.contains(image.config)) return std::nullopt;
  image.platform = PlatformOf(documents.at(image.config));
  for (const Json& layer : Member(manifest, "layers")) {
    if (!may_be(layer, ".tar")) return std::nullopt;
    image.layers.push_back(PathOf(layer));
  }
  return image.platform == "unknown/unknown" ? std::nullopt : std::optional(image);
}

// An index lists an image's platforms, of which an archive may hold only some. Where several
// entries are for one platform, the first counts.
absl::StatusOr<std::vector<ContainerImage>> OciImages(const Documents& documents,
                                                      const fs::path& archive) {
  std::vector<ContainerImage> images;
  if (!documents.contains("index.json")) return images;
  size_t listed_bytes = 0;  // A manifest counts each time that it is listed.
  for (const Json& top : documents.at("index.json").at("manifests")) {
    std::set<std::string> seen, platforms;
    for (std::vector<std::string> left = {PathOf(top)}; !left.empty();) {
      const auto found = documents.find(left.back());
      left.pop_back();
      if (found == documents.end() || !seen.insert(found->first).second) continue;
      listed_bytes += found->second.dump().size() + top.dump().size();
      if (listed_bytes > kMaxTotalBytes || images.size() == kMaxDocuments)
        return TooManyManifests();
      const Json listed = Member(found->second, "manifests");
      std::transform(listed.rbegin(), listed.rend(), std::back_inserter(left), PathOf);
      std::optional<ContainerImage> image = ImageInManifest(found->second, documents);
      if (!image || !platforms.insert(image->platform).second) continue;
      image->names = {NameOf(top, archive)};
      images.push_back(*std::move(image));
    }
  }
  return images;
}

// OCI lists an image once for each of its names.
std::vector<ContainerImage> WithNamesJoined(const std::vector<ContainerImage>& listed) {
  std::vector<ContainerImage> images;
  std::map<std::string, size_t> by_config;
  for (const ContainerImage& image : listed) {
    const auto [found, is_new] = by_config.try_emplace(image.config, images.size());
    if (is_new) {
      images.push_back(image);
    } else {
      std::ranges::copy(image.names, std::back_inserter(images[found->second].names));
    }
  }
  return images;
}

// Advice to change the machines instead of the image, if that would do.
std::string OtherMachinesFor(const std::set<std::string>& platforms) {
  for (const std::string& platform : platforms) {
    const absl::StatusOr<Architecture> other = ParseArchitecture(platform);
    if (!other.ok()) continue;
    return fmt::format(R"(. Or set `arch = "{}"`)", NameOf(*other));
  }
  return "";
}

absl::Status CheckEachCanRun(const std::vector<ContainerImage>& images,
                             const std::string& our_platform) {
  std::map<std::string, std::set<std::string>> platforms;
  for (const ContainerImage& image : images) {
    platforms[image.names.empty() ? "its image" : image.names[0]].insert(image.platform);
  }
  for (const auto& [name, offered] : platforms) {
    if (offered.contains(our_platform)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{0} is for {1}, but machines are {2}. Get it with `docker pull --platform {2}`, or build "
        "it with `docker buildx build --platform {2}`, and save it again{3}",
        name, fmt::join(offered, " and "), our_platform, OtherMachinesFor(offered)));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::map<std::string, Hash>> IdsByName(const std::vector<ContainerImage>& images,
                                                      const Documents& documents) {
  std::map<std::string, Hash> ids;
  for (const ContainerImage& image : images) {
    const Hash id = Sha256(AsBytes(documents.at(image.config).dump()));
    for (const std::string& name : image.names) {
      if (!IsValidImageName(name)) {
        return absl::InvalidArgumentError(fmt::format(
            R"("{}" cannot be the name of an image. Give this entry a `name`, such as "app:1.2")",
            name.substr(0, 400)));
      }
      if (ids.try_emplace(ShortImageName(name), id).first->second == id) continue;
      return absl::InvalidArgumentError(fmt::format(
          "it holds several images that would all be {}. Tag each, and save it again", name));
    }
  }
  return ids;
}

absl::StatusOr<ContainerArchive> ContentsOf(const Documents& documents, const fs::path& archive,
                                            const std::string& name, Architecture architecture) {
  const std::string our_platform = fmt::format("linux/{}", NameOf(architecture));
  const auto can_run = [&](const ContainerImage& image) { return image.platform == our_platform; };
  ASSIGN_OR_RETURN(std::vector<ContainerImage> images, DockerImages(documents));
  const bool manifest_will_do = !images.empty() && std::ranges::all_of(images, can_run);
  if (!manifest_will_do) {
    ASSIGN_OR_RETURN(std::vector<ContainerImage> listed, OciImages(documents, archive));
    if (!listed.empty()) images = std::move(listed);
  }
  if (images.empty()) {
    return absl::InvalidArgumentError(
        "it holds no container image. Make it with `docker save`, not `docker export`, or as an "
        "OCI archive");
  }
  RETURN_IF_ERROR(CheckEachCanRun(images, our_platform));
  std::erase_if(images, std::not_fn(can_run));
  images = WithNamesJoined(images);
  if (!name.empty()) {
    if (images.size() > 1) {
      return absl::InvalidArgumentError(
          fmt::format("it holds {} images, so one name will not do", images.size()));
    }
    images[0].names = {TaggedImageName(name)};
  }
  const std::string of_file = RepositoryOfFile(archive) + ":latest";
  const bool takes_files_name =
      images.size() == 1 && images[0].names.empty() && IsValidImageName(of_file);
  if (takes_files_name) images[0].names = {of_file};
  ContainerArchive contents;
  ASSIGN_OR_RETURN(contents.images, IdsByName(images, documents));
  contents.config_path = images[0].config;
  const Json digests = Member(Member(documents.at(images[0].config), "rootfs"), "diff_ids");
  for (size_t i = 0; i < std::min(digests.size(), images[0].layers.size()); ++i) {
    contents.layers.push_back({images[0].layers[i], digests.at(i)});
  }
  if (manifest_will_do && name.empty() && !takes_files_name) return contents;
  Json manifest;
  for (const ContainerImage& image : images) {
    manifest.push_back(
        {{"Config", image.config}, {"RepoTags", image.names}, {"Layers", image.layers}});
  }
  contents.manifest = manifest.dump();
  return contents;
}

}  // namespace

absl::StatusOr<ContainerArchive> ReadContainerArchive(const fs::path& archive,
                                                      const std::string& name,
                                                      Architecture architecture) {
  const absl::StatusOr<Documents> documents = ReadDocuments(archive);
  if (absl::IsOutOfRange(documents.status())) return documents.status();
  if (!documents.ok()) {
    return WithContext(documents.status(), "it is not a whole tar archive, plain or gzipped");
  }
  try {
    return ContentsOf(*documents, archive, name, architecture);
  } catch (const std::exception&) {
    return absl::InvalidArgumentError("its manifests are damaged or incomplete. Save it again");
  }
}

}  // namespace coppice
