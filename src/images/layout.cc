#include "images/layout.h"

#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "base/file.h"
#include "base/units.h"
#include "images/archive_cache.h"
#include "pages/hash.h"

namespace coppice::images {

namespace fs = std::filesystem;

namespace {

std::string MediaTypeOf(const nlohmann::json& object) {
  const auto type = object.find("mediaType");
  return type != object.end() && type->is_string() ? type->get<std::string>() : "";
}

// skopeo tells a layer's compression by its bytes, but cannot convert every type's name. What is no
// layer, such as a chart or an encrypted blob, is left for it to refuse.
void LabelLayersAsGzip(nlohmann::json& manifest) {
  static const std::regex kLayer(R"(.*\.tar([.+](gzip|zstd))?)");
  std::string format = MediaTypeOf(manifest);
  if (format.empty()) format = MediaTypeOf(manifest["config"]);
  for (nlohmann::json& layer : manifest["layers"]) {
    if (!std::regex_match(MediaTypeOf(layer), kLayer)) continue;
    layer["mediaType"] = format.starts_with("application/vnd.oci.")
                             ? "application/vnd.oci.image.layer.v1.tar+gzip"
                             : "application/vnd.docker.image.rootfs.diff.tar.gzip";
  }
}

}  // namespace

absl::Status WriteArchive(const fs::path& source, const std::string& name, const fs::path& folder,
                          const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(source / "manifest.json"));
  auto manifest = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (manifest.contains("layers")) {  // Docker's first schema has none, and is signed.
    LabelLayersAsGzip(manifest);
    RETURN_IF_ERROR(WriteFile(source / "manifest.json", manifest.dump()));
  }
  return RunTool({"skopeo", "--insecure-policy", "copy", "--quiet", "dir:" + source.string(),
                  ArchiveTransport(name)},
                 waiter, folder);
}

Layout::Layout(fs::path folder) : folder_(std::move(folder)), blobs_(folder_ / "blobs/sha256") {
  fs::create_directories(blobs_);
}

Layout::~Layout() {
  std::error_code only_wastes_space;
  fs::remove_all(folder_, only_wastes_space);
}

fs::path Layout::PathOf(const std::string& digest) const {
  return blobs_ / digest.substr(digest.find(':') + 1);
}

absl::StatusOr<std::string> Layout::Add(const std::string& content) {
  std::string digest = "sha256:" + ToHex(Sha256(AsBytes(content)));
  RETURN_IF_ERROR(WriteFile(PathOf(digest), content));
  return digest;
}

// skopeo names each blob by its digest, but not the manifest.
absl::StatusOr<std::string> Layout::MoveIn(const fs::path& source) {
  ASSIGN_OR_RETURN(const std::string manifest, ReadFile(source / "manifest.json"));
  for (const char* name : {"manifest.json", "version"}) fs::remove(source / name);
  for (const fs::path& blob : fs::directory_iterator(source))
    fs::rename(blob, blobs_ / blob.filename());
  fs::remove_all(source);
  return Add(manifest);
}

absl::StatusOr<std::string> Layout::AddIndex(const std::map<std::string, std::string>& images) {
  nlohmann::json index = {{"schemaVersion", 2},
                          {"mediaType", "application/vnd.oci.image.index.v1+json"}};
  for (const auto& [platform, digest] : images) {
    ASSIGN_OR_RETURN(const std::string manifest, ReadFile(PathOf(digest)));
    const std::string type = nlohmann::json::parse(manifest).value(
        "mediaType", "application/vnd.oci.image.manifest.v1+json");
    std::vector<std::string> parts = absl::StrSplit(platform, '/');
    parts.resize(3);
    index["manifests"].push_back(
        {{"mediaType", type},
         {"digest", digest},
         {"size", manifest.size()},
         {"platform", {{"os", parts[0]}, {"architecture", parts[1]}, {"variant", parts[2]}}}});
  }
  return Add(index.dump());
}

absl::StatusOr<std::string> Layout::FirstInIndex(const std::string& digest) const {
  ASSIGN_OR_RETURN(const std::string index, ReadFile(PathOf(digest)));
  return nlohmann::json::parse(index).at("manifests").at(0).at("digest").get<std::string>();
}

absl::StatusOr<Layout::Image> Layout::Read(const std::string& digest) const {
  ASSIGN_OR_RETURN(const std::string manifest, ReadFile(PathOf(digest)));
  Image image{.id = nlohmann::json::parse(manifest).at("config").at("digest")};
  ASSIGN_OR_RETURN(const std::string text, ReadFile(PathOf(image.id)));
  nlohmann::json settings = nlohmann::json::parse(text);
  image.architecture = settings.value("architecture", "");
  for (const auto& layer : settings["rootfs"]["diff_ids"]) image.layers.push_back(layer);
  return image;
}

absl::Status Layout::Archive(const std::string& digest, const std::string& name,
                             const fs::path& target, const Waiter& waiter) const {
  ASSIGN_OR_RETURN(const Image image, Read(digest));
  return PlaceArchive(image.id + " " + name, target, [&](const fs::path& folder) -> absl::Status {
    // From `oci:`, skopeo would drop the settings that only Docker has, such as a health check.
    ASSIGN_OR_RETURN(const std::string manifest, ReadFile(PathOf(digest)));
    RETURN_IF_ERROR(WriteFile(blobs_ / "manifest.json", manifest));
    return WriteArchive(blobs_, name, folder, waiter);
  });
}

}  // namespace coppice::images
