#include "images/registry.h"

#include <absl/strings/str_split.h>

#include <regex>

#include "base/file.h"
#include "base/private_folder.h"
#include "base/units.h"
#include "environment/image_name.h"
#include "environment/table.h"
#include "images/archive_cache.h"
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

absl::StatusOr<std::string> AskForDigest(const std::string& name, const Waiter& waiter) {
  ASSIGN_OR_RETURN(
      const std::string manifest,
      AskTool(Skopeo({"inspect", "--raw", "docker://" + name}, name, "--tls-verify=false"),
              waiter));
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

// `options` choose among the platforms of an index.
absl::Status CopyFromRegistry(const std::string& image, const std::string& digest,
                              std::vector<std::string> options, const std::string& transport,
                              const fs::path& folder, const Waiter& waiter) {
  const std::string tagged = TaggedImageName(image);
  const std::string source =
      fmt::format("docker://{}@{}", tagged.substr(0, tagged.rfind(':')), digest);
  options.insert(options.end(),
                 {"copy", "--remove-signatures", "--retry-times=2", source, transport});
  waiter.progress("pull " + image);
  return RunTool(Skopeo(std::move(options), image, "--src-tls-verify=false"), waiter, folder);
}

}  // namespace

absl::StatusOr<Pins> Pins::Read(const fs::path& environment_folder) {
  Pins pins;
  pins.path_ = environment_folder / "environment.lock";
  const absl::StatusOr<std::string> text = ReadFile(pins.path_);
  if (absl::IsNotFound(text.status())) return pins;
  RETURN_IF_ERROR(text.status());
  ASSIGN_OR_RETURN(const toml::table document, ParseToml(*text, pins.path_));
  for (const auto& [image, digest] : document) {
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

absl::Status Pins::Save() const {
  if (digests_ == saved_) return absl::OkStatus();
  std::string text =
      "# What each name meant when it was first pulled. Delete a line to pull that image anew.\n";
  for (const auto& [image, digest] : digests_)
    text += fmt::format("\"{}\" = \"{}\"\n", image, digest);
  // Several clients may create from one folder at once.
  ASSIGN_OR_RETURN(const FileDescriptor turn, LockFile(CacheFolder() / "archives/pins.lock"));
  return WriteFileAtomically(fs::absolute(path_), text);
}

absl::Status PullImage(const std::string& image, const std::string& name, Architecture architecture,
                       const fs::path& target, Pins& pins, const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string digest, pins.DigestOf(image, waiter));
  const std::string platform = fmt::format("--override-arch={}", NameOf(architecture));
  return PlaceArchive(
      fmt::format("{} {} {}", digest, platform, name), target, [&](const fs::path& folder) {
        return CopyFromRegistry(image, digest, {platform}, ArchiveTransport(name), folder, waiter);
      });
}

absl::Status PullBase(const std::string& image, const std::string& platform, const fs::path& target,
                      const Waiter& waiter) {
  ASSIGN_OR_RETURN(const std::string digest, DigestOfBase(image, waiter));
  std::vector<std::string> parts = absl::StrSplit(platform, '/');
  parts.resize(3);
  return PlaceBase(digest + " " + platform, target, [&](const fs::path& folder) {
    return CopyFromRegistry(image, digest,
                            {"--override-os=" + parts[0], "--override-arch=" + parts[1],
                             "--override-variant=" + parts[2]},
                            BaseTransport(), folder, waiter);
  });
}

}  // namespace coppice::images
