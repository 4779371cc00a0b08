#include "images/registry.h"

#include <absl/strings/str_split.h>
#include <absl/time/clock.h>

#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "base/file.h"
#include "base/private_folder.h"
#include "base/units.h"
#include "environment/date.h"
#include "environment/environment_file.h"
#include "environment/image_name.h"
#include "environment/table.h"
#include "images/archive_cache.h"
#include "images/layout.h"
#include "pages/hash.h"

namespace coppice::images {
namespace {

namespace fs = std::filesystem;

// As for Docker, a registry on this machine needs no TLS.
std::vector<std::string> Skopeo(std::vector<std::string> arguments, const std::string& image,
                                const std::string& without_tls) {
  static const std::regex kLoopback(R"(^(localhost|127(\.\d+){3}|\[::1\])(:\d+)?/)");
  if (std::regex_search(image, kLoopback)) arguments.push_back(without_tls);
  arguments.insert(arguments.begin(), "skopeo");
  return arguments;
}

absl::StatusOr<std::string> AskForManifest(const std::string& name, const Waiter& waiter) {
  return AskTool(Skopeo({"inspect", "--raw", "docker://" + name}, name, "--tls-verify=false"),
                 waiter);
}

absl::StatusOr<std::string> AskForDigest(const std::string& name, const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string manifest, AskForManifest(name, waiter));
  return "sha256:" + ToHex(Sha256(AsBytes(manifest)));
}

absl::StatusOr<std::string> DigestOfBase(const std::string& image, const Waiter& waiter) {
  if (const size_t at = image.find('@'); at != std::string::npos) return image.substr(at + 1);
  const fs::path notes = CacheFolder() / "base-digests";
  const fs::path note = notes / ToHex(Sha256(AsBytes(image)));
  absl::StatusOr<std::string> last = ReadFile(note);
  absl::StatusOr<std::string> digest = AskForDigest(image, waiter);
  if (absl::IsFailedPrecondition(digest.status()) && last.ok()) {
    waiter.progress(fmt::format("{} is taken as it was last pulled", image));
    return last;
  }
  if (!digest.ok() || digest == last) return digest;
  RETURN_IF_ERROR(MakePrivateFolder(notes));
  ASSIGN_OR_RETURN(const FileDescriptor turn, LockFile(notes));
  RETURN_IF_ERROR(WriteFileAtomically(note, *digest));
  return digest;
}

struct Platform {
  std::string os, architecture, variant;
};

// skopeo takes only an exact variant from an index, or none. This is the plainest one there that
// the machines run.
absl::StatusOr<std::string> ChooseVariant(const std::string& source, const Platform& platform,
                                          const Waiter& waiter) {
  static const std::map<std::string, std::vector<std::string>> kVariants = {
      {"amd64", {"", "v1", "v2", "v3"}}, {"riscv64", {"", "rva20u64"}}};
  const auto runnable = kVariants.find(platform.architecture);
  if (!platform.variant.empty() || runnable == kVariants.end()) return platform.variant;
  ASSIGN_OR_RETURN(const std::string text, AskForManifest(source, waiter));
  const auto index = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!index.contains("manifests")) return "";
  for (const std::string& variant : runnable->second) {
    for (const nlohmann::json& entry : index["manifests"]) {
      if (!entry.contains("platform") || !entry["platform"].is_object()) continue;
      const auto has = [&](const char* key, const std::string& value) {
        return entry["platform"].value(key, nlohmann::json("")) == value;
      };
      if (has("os", platform.os) && has("architecture", platform.architecture) &&
          has("variant", variant))
        return variant;
    }
  }
  return "";
}

absl::Status CopyFromRegistry(const std::string& image, const std::string& digest,
                              const Platform& platform, const std::string& transport,
                              const fs::path& folder, const Waiter& waiter) {
  const std::string tagged = TaggedImageName(image);
  const std::string source = fmt::format("{}@{}", tagged.substr(0, tagged.rfind(':')), digest);
  waiter.progress("pull " + image);
  ASSIGN_OR_RETURN(const std::string variant, ChooseVariant(source, platform, waiter));
  return RunTool(Skopeo({"--override-os=" + platform.os, "--override-arch=" + platform.architecture,
                         "--override-variant=" + variant, "copy", "--remove-signatures",
                         "--retry-times=2", "docker://" + source, transport},
                        image, "--src-tls-verify=false"),
                 waiter, folder);
}

}  // namespace

absl::StatusOr<Pins> Pins::Read(const fs::path& environment_folder) {
  Pins pins;
  pins.folder_ = environment_folder;
  const fs::path path = environment_folder / kLockFile;
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (absl::IsNotFound(text.status())) {
    pins.date_ = absl::FormatTime(R"("%Y-%m-%d")", absl::Now(), absl::UTCTimeZone());
    return pins;
  }
  RETURN_IF_ERROR(text.status());
  ASSIGN_OR_RETURN(const toml::table document, ParseToml(*text, path));
  for (const auto& [image, digest] : document) {
    if (image == kDateKey) {
      pins.date_ = (std::ostringstream() << toml::node_view(digest)).str();
      continue;
    }
    if (!digest.is_string()) return ErrorAt(digest, "expected a digest. Delete this line");
    pins.saved_.emplace(image.str(), digest.as_string()->get());
  }
  pins.digests_ = pins.saved_;
  return pins;
}

absl::StatusOr<std::string> Pins::DigestOf(const std::string& image, const Waiter& waiter) {
  if (const size_t at = image.find('@'); at != std::string::npos) return image.substr(at + 1);
  const std::string name = TaggedImageName(image);
  if (digests_.contains(name)) return digests_[name];
  ASSIGN_OR_RETURN(const std::string digest, AskForDigest(name, waiter));
  return digests_[name] = digest;
}

absl::Status Pins::Save() const { return digests_ == saved_ ? absl::OkStatus() : WriteTo(folder_); }

absl::Status Pins::WriteTo(const fs::path& folder) const {
  std::string text;
  if (date_) {
    text += "# The day of the first build. It is the guests' date, unless environment.toml has a\n";
    text += fmt::format("# `date` or a `base`.\n{} = {}\n", kDateKey, *date_);
  }
  if (!digests_.empty()) {
    text +=
        "# What each name meant when it was first pulled. Delete a line to pull that image anew.\n";
  }
  for (const auto& [image, digest] : digests_)
    text += fmt::format("\"{}\" = \"{}\"\n", image, digest);
  // Several clients may create from one folder at once.
  ASSIGN_OR_RETURN(const FileDescriptor turn, LockFile(CacheFolder() / "archives/pins.lock"));
  return WriteFileAtomically(fs::absolute(folder / kLockFile), text);
}

absl::Status PullImage(const std::string& image, const std::string& name, Architecture architecture,
                       const fs::path& target, Pins& pins, const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string digest, pins.DigestOf(image, waiter));
  const Platform platform = {"linux", std::string(NameOf(architecture)), ""};
  return PlaceArchive(
      fmt::format("{} --override-arch={} {}", digest, platform.architecture, name), target,
      [&](const fs::path& folder) {
        // Debian 12's skopeo cannot write zstd layers straight to an archive.
        RETURN_IF_ERROR(CopyFromRegistry(image, digest, platform, "dir:pulled", folder, waiter));
        return WriteArchive(fs::absolute(folder / "pulled"), name, folder, waiter);
      });
}

absl::Status PullBase(const std::string& image, const std::string& platform, const fs::path& target,
                      const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string digest, DigestOfBase(image, waiter));
  std::vector<std::string> parts = absl::StrSplit(platform, '/');
  parts.resize(3);
  return PlaceBase(digest + " " + platform, target, [&](const fs::path& folder) {
    return CopyFromRegistry(image, digest, {parts[0], parts[1], parts[2]}, BaseTransport(), folder,
                            waiter);
  });
}

}  // namespace coppice::images
