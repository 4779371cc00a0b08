// An environment's folder, as any client can send it. The input is an environment.toml, and then
// the files of image.tar, each after a line "--- NAME". Bytes under no name go into the archive as
// they are. "@C" anywhere stands for a long run of the two bytes before it, C times 256 pairs.

#include "environment/environment.h"

#include <absl/strings/str_split.h>

#include <numeric>

#include "base/file.h"
#include "base/temporary_folder.h"
#include "fuzz/fuzz.h"

namespace coppice {
namespace {

namespace fs = std::filesystem;

std::string Expanded(std::string_view input) {
  std::string text;
  for (Tape tape(input); !tape.empty() && text.size() < 1_MiB;) {
    const char byte = static_cast<char>(tape.Byte());
    if (byte != '@' || text.size() < 2) {
      text += byte;
      continue;
    }
    const std::string pair = text.substr(text.size() - 2);
    for (int count = tape.Byte() * 256; count > 0; --count) text += pair;
  }
  return text;
}

std::string TarEntry(std::string_view name, std::string_view content) {
  constexpr size_t kBlockBytes = 512;
  std::string entry(kBlockBytes, '\0');
  const auto set = [&](size_t at, std::string_view field) {
    entry.replace(at, field.size(), field);
  };
  set(0, name.substr(0, 100));
  set(100, "0000644");
  set(124, fmt::format("{:011o}", content.size()));
  set(148, "        0");
  set(257, "ustar");
  set(263, "00");
  const std::span bytes(reinterpret_cast<const uint8_t*>(entry.data()), entry.size());
  set(148, fmt::format("{:06o}{}", std::accumulate(bytes.begin(), bytes.end(), 0), '\0'));
  entry += content;
  entry.resize((entry.size() + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  return entry;
}

void Write(const fs::path& path, std::string_view content) {
  Require(WriteFile(path, content).ok(), "cannot write {}", path.string());
}

}  // namespace

void Fuzz(std::string_view input) {
  const TemporaryFolder host;
  const fs::path folder = host.path() / "upload";
  const std::vector<std::string> sections = absl::StrSplit(Expanded(input), "\n--- ");
  std::string archive;
  for (const std::string& section : std::span(sections).subspan(1)) {
    const std::pair<std::string, std::string> file =
        absl::StrSplit(section, absl::MaxSplits('\n', 1));
    archive += file.first.empty() ? file.second : TarEntry(file.first, file.second);
  }
  Write(host.path() / "key", "the host's secret");
  Write(folder / "files/a", "a");
  Write(folder / "files/b/c", "c");
  Write(folder / "image.tar", archive);
  Write(folder / "environment.toml", sections[0]);

  const absl::StatusOr<Environment> environment = ReadEnvironment(folder);
  if (!environment.ok()) return;
  for (const Environment::Step& step : environment->steps) {
    Require(step.source.empty() ||
                fs::canonical(step.source).string().starts_with(fs::canonical(folder).string()),
            "it would copy {} from the host into a guest", step.source.string());
    for (const int machine : step.machines) {
      Require(machine < environment->config.members_size(), "a step is for no machine");
    }
  }
  Require(ReadEnvironment(folder).value().key == environment->key, "the key is not stable");
}

}  // namespace coppice
