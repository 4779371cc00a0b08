#include "tar/tar_reader.h"

#include <archive_entry.h>

#include "base/units.h"

namespace coppice {

absl::StatusOr<TarReader> TarReader::Open(const std::filesystem::path& path, Format format) {
  TarReader reader;
  archive_read_support_format_tar(reader.archive_.get());
  if (format == Format::kPlainOrGzipped) archive_read_support_filter_gzip(reader.archive_.get());
  if (archive_read_open_filename(reader.archive_.get(), path.c_str(), 256_KiB) != ARCHIVE_OK) {
    return reader.Failure();
  }
  return reader;
}

absl::StatusOr<archive_entry*> TarReader::Next() {
  archive_entry* entry = nullptr;
  const int result = archive_read_next_header(archive_.get(), &entry);
  if (result == ARCHIVE_EOF) return nullptr;
  // A name that is not in the locale's encoding draws a warning, and is kept as it is.
  if (result < ARCHIVE_WARN || archive_entry_pathname(entry) == nullptr) return Failure();
  return entry;
}

absl::Status TarReader::Read(absl::FunctionRef<absl::Status(uint64_t, std::string_view)> take) {
  while (true) {
    const void* bytes = nullptr;
    size_t size = 0;
    la_int64_t offset = 0;
    const int result = archive_read_data_block(archive_.get(), &bytes, &size, &offset);
    if (result == ARCHIVE_EOF) return absl::OkStatus();
    if (result != ARCHIVE_OK) return Failure();
    RETURN_IF_ERROR(take(offset, {static_cast<const char*>(bytes), size}));
  }
}

absl::Status TarReader::Failure() const {
  const char* why = archive_error_string(archive_.get());
  return absl::InvalidArgumentError(why != nullptr ? why : "the archive is damaged");
}

}  // namespace coppice
