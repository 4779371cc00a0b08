#include "store/hash_list.h"

#include <absl/strings/str_split.h>

#include <map>

#include "store/checkpoints.h"

namespace coppice {
namespace {

std::string LineOf(const ManifestFile& file) {
  return fmt::format("{} {} {}", ToHex(file.root), file.size_bytes, file.name);
}

std::string ListOf(const Manifest& manifest) {
  std::string list;
  for (const ManifestFile& file : manifest) list += LineOf(file) + "\n";
  return list + ToHex(HashOfBlob(ManifestBlob(manifest))) + "\n";
}

absl::Status Changed(std::string_view name) {
  return absl::InvalidArgumentError(
      fmt::format("the file {} has changed since it was exported. If that was meant, {}", name,
                  kHowToSkipHashes));
}

}  // namespace

absl::StatusOr<std::string> MakeHashList(BlobStore& store, const Hash& checkpoint) {
  ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(store, checkpoint));
  return ListOf(manifest);
}

std::string HashLineOf(std::string_view name, std::string_view content) {
  return fmt::format("{} {} {}\n", ToHex(Sha256(std::as_bytes(std::span(content)))), content.size(),
                     name);
}

absl::StatusOr<std::string> TakeHashLine(std::string_view list, std::string_view name,
                                         const std::optional<std::string>& content) {
  const std::string_view first = list.substr(0, list.find('\n') + 1);
  if (!first.ends_with(fmt::format(" {}\n", name))) return std::string(list);
  if (!content) return absl::InvalidArgumentError(fmt::format("the file {} is missing", name));
  if (first != HashLineOf(name, *content)) return Changed(name);
  return std::string(list.substr(first.size()));
}

absl::Status CheckHashList(BlobStore& store, const Hash& checkpoint, std::string_view list) {
  ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(store, checkpoint));
  std::map<std::string, std::string> lines;  // By the name at their end.
  for (const absl::string_view line : absl::StrSplit(std::string(list), '\n')) {
    lines[std::string(line.substr(line.rfind(' ') + 1))] = std::string(line);
  }
  Manifest listed;
  for (const ManifestFile& file : manifest) {
    const auto line = lines.find(file.name);
    if (line == lines.end()) continue;
    if (line->second != LineOf(file)) return Changed(file.name);
    listed.push_back(file);
  }
  return ListOf(listed) == list ? absl::OkStatus() : Changed(kHashListName);
}

}  // namespace coppice
