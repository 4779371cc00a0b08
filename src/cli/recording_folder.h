#pragma once

// A recording of downloads as a folder, which any fleet can import. docs/stored-formats.md has the
// format. An export or an import may be killed at any moment, and then run again.

#include <filesystem>
#include <string>
#include <vector>

#include "cli/client.h"

namespace coppice::cli {

struct RecordingCopied {
  std::string name;
  uint64_t answer_count = 0;
  uint64_t copied_bytes = 0;
  std::vector<std::string> conflicts;  // After an import: URLs for which the fleet's answer stays.
};

// NotFound if the fleet has no such recording.
absl::StatusOr<std::vector<v1::Download>> ListDownloads(const Client& client,
                                                        const std::string& name);

// The folder is new, empty, or an earlier export. That keeps its answers which the fleet lacks, and
// its sound bodies are not copied again.
absl::StatusOr<RecordingCopied> ExportRecording(const Client& client, const std::string& name,
                                                const std::filesystem::path& folder);
// With an empty `name`, it takes the one that it was exported under.
absl::StatusOr<RecordingCopied> ImportRecording(const Client& client,
                                                const std::filesystem::path& folder,
                                                const std::string& name);

}  // namespace coppice::cli
