#include "image/files.h"

#include <archive.h>
#include <archive_entry.h>

#include <memory>

#include "base/invariant.h"

namespace coppice::image {
namespace {

// "./usr/bin/" is "/usr/bin".
std::string Absolute(std::string_view name) {
  if (name.starts_with("./")) name.remove_prefix(2);
  if (name.ends_with('/')) name.remove_suffix(1);
  return "/" + std::string(name);
}

}  // namespace

absl::StatusOr<Files> ReadTar(std::string_view tar) {
  const std::unique_ptr<archive, int (*)(archive*)> reader(archive_read_new(), archive_read_free);
  const auto damaged = [&] {
    const char* reason = archive_error_string(reader.get());
    return absl::DataLossError(fmt::format("damaged archive: {}", reason ? reason : "too short"));
  };
  archive_read_support_format_tar(reader.get());
  if (archive_read_open_memory(reader.get(), tar.data(), tar.size()) != ARCHIVE_OK) {
    return damaged();
  }

  Files files;
  archive_entry* entry = nullptr;
  for (int result; (result = archive_read_next_header(reader.get(), &entry)) != ARCHIVE_EOF;) {
    if (result < ARCHIVE_WARN) return damaged();
    File file{.mode = archive_entry_mode(entry),
              .owner = static_cast<uint32_t>(archive_entry_uid(entry)),
              .group = static_cast<uint32_t>(archive_entry_gid(entry)),
              .modified_seconds = archive_entry_mtime(entry)};
    if (const char* other = archive_entry_hardlink(entry)) {
      file.content = Absolute(other);
      file.hard_link = true;
    } else if (const char* target = archive_entry_symlink(entry)) {
      file.content = target;
    } else {
      const la_ssize_t size = archive_entry_size(entry);
      if (static_cast<size_t>(size) > tar.size()) return damaged();
      file.content.resize(size);
      if (archive_read_data(reader.get(), file.content.data(), size) != size) return damaged();
    }
    files[Absolute(archive_entry_pathname(entry))] = std::move(file);
  }
  files.erase("/");
  return files;
}

std::string WriteCpio(const Files& files) {
  const auto append = [](archive*, void* cpio, const void* bytes, size_t size) -> la_ssize_t {
    static_cast<std::string*>(cpio)->append(static_cast<const char*>(bytes), size);
    return static_cast<la_ssize_t>(size);
  };
  std::string cpio;
  archive* writer = archive_write_new();
  archive_write_set_format_cpio_newc(writer);
  archive_write_open(writer, &cpio, nullptr, append, nullptr);
  for (const auto& [path, file] : files) {
    archive_entry* entry = archive_entry_new();
    archive_entry_set_pathname(entry, path.substr(1).c_str());
    archive_entry_set_mode(entry, file.mode);
    archive_entry_set_nlink(entry, 1);
    archive_entry_set_size(entry, static_cast<la_int64_t>(file.content.size()));
    INVARIANT(archive_write_header(writer, entry) == ARCHIVE_OK);
    archive_write_data(writer, file.content.data(), file.content.size());
    archive_entry_free(entry);
  }
  archive_write_free(writer);
  return cpio;
}

}  // namespace coppice::image
