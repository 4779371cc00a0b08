#include "host/short_lives.h"

#include <fcntl.h>

#include "base/open_file.h"

namespace coppice {

uint64_t ShortLives::count() const {
  std::error_code absent;
  const uint64_t length = std::filesystem::file_size(path_, absent);
  return absent ? 0 : length;
}

// A failure here is no reason not to serve.
void ShortLives::Set(uint64_t count) const {
  const absl::StatusOr<OpenFile> file = OpenFile::Open(path_, O_WRONLY | O_CREAT);
  if (file.ok()) file->Resize(count).IgnoreError();
}

}  // namespace coppice
