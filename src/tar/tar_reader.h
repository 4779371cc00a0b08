#pragma once

#include <absl/functional/function_ref.h>
#include <archive.h>

#include <filesystem>
#include <memory>

#include "base/status.h"

namespace coppice {

// Goes through a tar archive, holding little of it at a time.
class TarReader {
 public:
  // A small gzipped archive can have content of any size.
  enum class Format { kPlain, kPlainOrGzipped };
  static absl::StatusOr<TarReader> Open(const std::filesystem::path& path, Format format);

  // Null at the end. An entry has a name, and lasts until the next call.
  absl::StatusOr<archive_entry*> Next();
  // The entry's content, in order. What no piece covers is a hole.
  absl::Status Read(absl::FunctionRef<absl::Status(uint64_t offset, std::string_view)> take);
  // Where in a plain archive the entry begins, or after the last entry, where that ends.
  uint64_t Position() const { return archive_read_header_position(archive_.get()); }

 private:
  absl::Status Failure() const;

  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(),
                                                                  archive_read_free};
};

}  // namespace coppice
