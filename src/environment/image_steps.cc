#include "environment/image_steps.h"

#include <archive_entry.h>

#include <nlohmann/json.hpp>

#include "environment/environment_file.h"
#include "environment/image_name.h"
#include "tar/tar_reader.h"

namespace coppice {
namespace {

using Step = Environment::Step;

// As much of a built image's top is taken for what an edit changes.
constexpr uint64_t kTopBytes = 16_MiB;
// About what it takes to remember that one machine has one name or layer.
constexpr uint64_t kClaimBytes = 512;

constexpr char kImageArchive[] = "/var/tmp/coppice-image.tar";

// `docker load` wants a manifest.json, which OCI's layout lacks.
constexpr char kLoadWithManifest[] = R"(
  mkdir {0}.d
  tar -xf {0} -C {0}.d
  printf %s {1} >{0}.d/manifest.json
  tar -cC {0}.d . | docker load
  rm -r {0} {0}.d)";

// The kubelet sees only the namespace k8s.io. `ctr` cannot read gzip, and passes over manifest.json
// if the archive is also in OCI's layout.
constexpr char kImport[] = "gzip -dcf {0} | ctr --namespace k8s.io images import -; rm {0}";
constexpr char kImportWithManifest[] = R"(
  mkdir {0}.d
  tar -xf {0} -C {0}.d
  rm -f {0}.d/oci-layout
  printf %s {1} >{0}.d/manifest.json
  tar -cC {0}.d . | ctr --namespace k8s.io images import -
  rm -r {0} {0}.d)";

// The archive has only layers, and no end. Docker keeps layers only as an image.
constexpr char kLoadBase[] = R"(
  mkdir {0}.d
  printf %s {1} >{0}.d/config.json
  echo '[{{"Config": "config.json", "RepoTags": ["{2}"], "Layers": '{3}'}}]' >{0}.d/manifest.json
  tar -cC {0}.d config.json manifest.json | cat {0} - | docker load
  rm -r {0} {0}.d)";

// The archive has only some of an image's blobs, and no end. Given OCI's layout, containerd finds
// the others in its own store.
constexpr char kImportBlobs[] = R"(
  mkdir {0}.d
  echo '{{"imageLayoutVersion": "1.0.0"}}' >{0}.d/oci-layout
  printf %s {1} >{0}.d/index.json
  printf %s {2} >{0}.d/image-manifest
  printf %s {3} >{0}.d/image-config
  tar -cC {0}.d . | cat {0} - | ctr --namespace k8s.io images import -
  rm -r {0} {0}.d)";

struct TarEntry {
  std::string path;
  Step::Range bytes;
  int64_t content_bytes = 0;
};

// The last has no name, and is the archive's end.
absl::StatusOr<std::vector<TarEntry>> ListMembers(const std::filesystem::path& archive) {
  constexpr size_t kMaxEntries = 4096;
  ASSIGN_OR_RETURN(TarReader tar, TarReader::Open(archive, TarReader::Format::kPlain));
  for (std::vector<TarEntry> members; members.size() < kMaxEntries;) {
    ASSIGN_OR_RETURN(archive_entry* const entry, tar.Next());
    if (!members.empty()) members.back().bytes.end = tar.Position();
    const std::string_view path = entry != nullptr ? archive_entry_pathname(entry) : "";
    members.push_back({std::string(path.substr(0, NAME_MAX)),
                       {tar.Position(), UINT64_MAX},
                       entry != nullptr ? archive_entry_size(entry) : 0});
    if (entry == nullptr) return members;
  }
  return absl::InvalidArgumentError("it has too many files for one image");
}

std::vector<Step::Range> AllBut(const std::set<std::string>& wanted,
                                const std::vector<TarEntry>& members) {
  std::vector<Step::Range> others;
  for (const TarEntry& member : members) {
    if (!wanted.contains(member.path)) others.push_back(member.bytes);
  }
  return others;
}

nlohmann::json Descriptor(const char* type, const std::string& digest, int64_t size_bytes) {
  return {{"mediaType", fmt::format("application/vnd.docker.{}", type)},
          {"digest", digest},
          {"size", size_bytes}};
}

nlohmann::json DescriptorOf(const char* type, const std::string& content) {
  return Descriptor(type, "sha256:" + ToHex(Sha256(AsBytes(content))), std::ssize(content));
}

// Imports an image of these layers. Its configuration is `own_config`, or else the archive's.
// Requires an archive that skopeo wrote: its layers are plain, and its blobs are named by digest.
std::string ImportCommand(const ContainerArchive& archive, const std::vector<TarEntry>& members,
                          const std::vector<ContainerArchive::Layer>& layers,
                          const std::vector<std::string>& names, const std::string& own_config) {
  constexpr char kConfig[] = "container.image.v1+json";
  constexpr char kManifest[] = "distribution.manifest.v2+json";
  const auto size_of = [&](const std::string& path) {
    const auto member = std::ranges::find(members, path, &TarEntry::path);
    return member != members.end() ? member->content_bytes : 0;
  };
  const std::string config_hash = std::filesystem::path(archive.config_path).stem();
  nlohmann::json manifest = {
      {"schemaVersion", 2},
      {"mediaType", fmt::format("application/vnd.docker.{}", kManifest)},
      {"config", own_config.empty()
                     ? Descriptor(kConfig, "sha256:" + config_hash, size_of(archive.config_path))
                     : DescriptorOf(kConfig, own_config)},
      {"layers", nlohmann::json::array()}};
  for (const ContainerArchive::Layer& layer : layers) {
    manifest["layers"].push_back(
        Descriptor("image.rootfs.diff.tar", layer.digest, size_of(layer.path)));
  }
  const std::string manifest_text = manifest.dump();
  nlohmann::json index = {{"schemaVersion", 2}, {"manifests", nlohmann::json::array()}};
  for (const std::string& name : names) {
    nlohmann::json entry = DescriptorOf(kManifest, manifest_text);
    entry["annotations"]["io.containerd.image.name"] = FullImageName(name);
    index["manifests"].push_back(std::move(entry));
  }
  return fmt::format(kImportBlobs, kImageArchive, ShellQuoted(index.dump()),
                     ShellQuoted(manifest_text), ShellQuoted(own_config));
}

}  // namespace

absl::Status ImageSteps::Add(Step step, const std::string& name, Origin origin) {
  ASSIGN_OR_RETURN(const ContainerArchive archive,
                   ReadContainerArchive(step.source, name, architecture_));
  const size_t claims = (archive.images.size() + archive.layers.size()) * step.machines.size();
  RETURN_IF_ERROR(budget_.Charge(step, claims * kClaimBytes));
  RETURN_IF_ERROR(ClaimNames(archive, step));
  const std::string& manifest = archive.manifest;
  step.target = kImageArchive;
  step.mode = 0600;
  if (runtime_ == Runtime::kContainerd) {
    step.command = manifest.empty()
                       ? fmt::format(kImport, kImageArchive)
                       : fmt::format(kImportWithManifest, kImageArchive, ShellQuoted(manifest));
  } else {
    step.command = manifest.empty()
                       ? fmt::format("docker load --input {0}; rm {0}", kImageArchive)
                       : fmt::format(kLoadWithManifest, kImageArchive, ShellQuoted(manifest));
  }
  if (origin != Origin::kSaved) return AddByLayers(archive, std::move(step), origin);
  RETURN_IF_ERROR(budget_.Charge(step));
  steps_.push_back(std::move(step));
  return absl::OkStatus();
}

std::vector<Step> ImageSteps::Finish() && {
  std::ranges::move(last_steps_, std::back_inserter(steps_));
  return std::move(steps_);
}

// Docker would give the name to the later image, and leave the earlier with none.
absl::Status ImageSteps::ClaimNames(const ContainerArchive& archive, const Step& step) {
  for (const int machine : step.machines) {
    for (const auto& [name, id] : archive.images) {
      const LoadedImage& first =
          loaded_.try_emplace({machine, name}, LoadedImage{id, step.source.filename()})
              .first->second;
      if (first.id == id) continue;
      return absl::InvalidArgumentError(
          fmt::format("{} is already the name of another image, in {}. Give one of them a `name`",
                      name, first.archive));
    }
  }
  return absl::OkStatus();
}

// Neither runtime looks for a layer that it has, so none is copied twice. A built image's top is
// loaded after every image's base, so that an edit finds those cached.
absl::Status ImageSteps::AddByLayers(const ContainerArchive& archive, Step step, Origin origin) {
  ASSIGN_OR_RETURN(const std::vector<TarEntry> members, ListMembers(step.source));
  std::vector<ContainerArchive::Layer> base = archive.layers;
  for (uint64_t top_bytes = 0; origin == Origin::kBuilt && !base.empty(); base.pop_back()) {
    const auto member = std::ranges::find(members, base.back().path, &TarEntry::path);
    if (member != members.end()) top_bytes += member->bytes.end - member->bytes.begin;
    if (top_bytes > kTopBytes) break;
  }
  const size_t known = ClaimLayers(base, step.machines);
  const bool has_own_base = origin == Origin::kBuilt && known < base.size();
  // One file may be several of the layers.
  const auto paths_from = [&](size_t first, size_t end) {
    std::set<std::string> paths;
    for (size_t i = first; i < end; ++i) paths.insert(archive.layers[i].path);
    return paths;
  };

  const bool is_containerd = runtime_ == Runtime::kContainerd;
  if (is_containerd) {
    std::vector<std::string> names;
    names.reserve(archive.images.size());
    for (const auto& [name, id] : archive.images) names.push_back(name);
    step.command = ImportCommand(archive, members, archive.layers, names, /*own_config=*/"");
  }
  if (has_own_base) {
    const std::string name = fmt::format("coppice-base:{}", steps_.size());
    nlohmann::json config = {
        {"os", "linux"}, {"architecture", NameOf(architecture_)}, {"rootfs", {{"type", "layers"}}}};
    nlohmann::json paths;
    for (const ContainerArchive::Layer& layer : base) {
      config["rootfs"]["diff_ids"].push_back(layer.digest);
      paths.push_back(layer.path);
    }
    Step& first = steps_.emplace_back(step);
    first.description += ": its base";
    first.command = is_containerd
                        ? ImportCommand(archive, members, base, {name}, config.dump())
                        : fmt::format(kLoadBase, kImageArchive, ShellQuoted(config.dump()), name,
                                      ShellQuoted(paths.dump()));
    first.left_out = AllBut(paths_from(known, base.size()), members);
    RETURN_IF_ERROR(budget_.Charge(first));
    step.command += is_containerd ? "; ctr --namespace k8s.io images remove " + FullImageName(name)
                                  : "; docker rmi " + name;
  }

  const size_t present = has_own_base ? base.size() : known;
  const std::set<std::string> below = paths_from(0, present);
  std::set<std::string> wanted = paths_from(present, archive.layers.size());
  wanted.insert(archive.config_path);
  for (const TarEntry& member : members) {
    if (!is_containerd && !below.contains(member.path)) wanted.insert(member.path);
  }
  step.left_out = AllBut(wanted, members);
  RETURN_IF_ERROR(budget_.Charge(step));
  (origin == Origin::kBuilt ? last_steps_ : steps_).push_back(std::move(step));
  return absl::OkStatus();
}

size_t ImageSteps::ClaimLayers(const std::vector<ContainerArchive::Layer>& layers,
                               const std::vector<int>& machines) {
  size_t known = 0;
  Hash chain = {};
  for (const ContainerArchive::Layer& layer : layers) {
    chain = Sha256(AsBytes(ToHex(chain) + layer.digest));
    const size_t before = chains_.size();
    for (const int machine : machines) chains_.emplace(machine, chain);
    if (chains_.size() == before) ++known;
  }
  return known;
}

}  // namespace coppice
