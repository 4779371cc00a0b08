#include "engine/complaints.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <cerrno>
#include <string>

#include "base/units.h"
#include "engine/wire.h"

namespace coppice {
namespace {

// Enough for a sanitizer's report.
constexpr size_t kMaxLines = 1000;
constexpr size_t kMaxLineBytes = 1_KiB;

}  // namespace

uint64_t HearComplaints(const FileDescriptor& socket,
                        const std::function<void(std::string_view)>& hear) {
  uint64_t culprit = 0;
  size_t lines = 0;
  std::string line;
  const auto end_line = [&] {
    if (uint64_t named = 0; culprit == 0 && line.starts_with(kAccusation) &&
                            absl::SimpleAtoi(line.substr(kAccusation.size()), &named)) {
      culprit = named;
    }
    if (!line.empty() && ++lines <= kMaxLines) hear(line);
    line.clear();
  };

  char bytes[4_KiB];
  for (ssize_t got = 0; (got = ::read(socket.get(), bytes, sizeof bytes)) != 0;) {
    if (got < 0 && errno == EINTR) continue;
    if (got < 0) break;
    for (const char byte : std::string_view(bytes, got)) {
      if (byte == '\n') {
        end_line();
      } else if (line.size() < kMaxLineBytes) {
        line += absl::ascii_isprint(byte) ? byte : '?';
      }
    }
  }
  end_line();
  return culprit;
}

}  // namespace coppice
