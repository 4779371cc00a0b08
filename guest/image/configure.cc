#include "image/configure.h"

#include <absl/strings/str_replace.h>

#include "image/embedded.h"
#include "machine/code_cache.h"
#include "machine/machine.h"
#include "page_files/page_files.h"
#include "protocol/identity.h"

namespace coppice::image {
namespace {

using namespace std::chrono_literals;

constexpr GuestDuration kSlice = 100ms;
constexpr GuestDuration kLongestSilence = 10min;
constexpr size_t kQuotedBytes = 6000;

// Turns dpkg's lines into progress, and keeps the last of them for an error message.
class Console {
 public:
  Console(size_t package_count, const Progress& progress)
      : package_count_(package_count), progress_(progress) {}

  void Take(std::string_view bytes) {
    for (const char byte : bytes) {
      if (byte == '\n') {
        EndLine();
      } else if (byte != '\r' && line_.size() < kQuotedBytes) {
        line_ += byte;
      }
    }
  }

  absl::Status Failure(std::string_view how) const {
    return absl::FailedPreconditionError(
        fmt::format("the machine that configures the packages {}. Its console ended with:\n{}{}",
                    how, tail_, line_));
  }

 private:
  void EndLine() {
    constexpr std::string_view kSettingUp = "Setting up ";
    if (line_.starts_with(kSettingUp)) {
      const std::string rest = line_.substr(kSettingUp.size());
      progress_(fmt::format("configuring {}/{}: {}", ++configured_, package_count_,
                            rest.substr(0, rest.find_first_of(" :"))));
    } else {
      tail_ += line_ + '\n';
      if (tail_.size() > kQuotedBytes) tail_.erase(0, tail_.size() - kQuotedBytes);
    }
    line_.clear();
  }

  const size_t package_count_;
  const Progress& progress_;
  size_t configured_ = 0;
  std::string line_;
  std::string tail_;
};

absl::Status RunToPowerOff(Machine& machine, Console console) {
  for (GuestTime last_heard; machine.now() - last_heard < kLongestSilence;) {
    const Stop stop = machine.RunUntil(machine.now() + kSlice);
    const Outbox sent = std::exchange(machine.outbox(), {});
    console.Take(sent.console);
    if (!sent.console.empty()) last_heard = machine.now();
    if (stop == Stop::kPoweredOff) return absl::OkStatus();
    if (stop == Stop::kPanicked || stop == Stop::kRebooted) return console.Failure("failed");
  }
  return console.Failure("hangs");
}

}  // namespace

std::string ConfigureScript(Architecture architecture) {
  return absl::StrReplaceAll(std::string(ConfigureTemplate()),
                             {{"@ARCH@", std::string(NameOf(architecture))}});
}

absl::Status Configure(const std::filesystem::path& folder, Architecture architecture,
                       size_t package_count, const Progress& progress) {
  Pool pool;
  ASSIGN_OR_RETURN(Image image, LoadImage(pool, folder, architecture));
  // 2026-01-01. A member that boots later finds no certificate or account from its future.
  const protocol::Identity identity{.members = {"localhost"}, .epoch_seconds = 1'767'225'600};
  const MachineConfig config{.memory_bytes = 1_GiB,
                             .mac = {2, 0, 0, 0, 0, 1},
                             .kernel_arguments = protocol::KernelArguments(identity) +
                                                 " coppice_init=/run/coppice/configure.sh"};
  ASSIGN_OR_RETURN(MachineState state, PowerOn(image, config));
  const auto code_cache = CodeCache::Create({});
  Machine machine(std::move(state), code_cache.get());
  RETURN_IF_ERROR(RunToPowerOff(machine, Console(package_count, progress)));

  // The machine's disk goes on past the file system.
  const MachineState configured = machine.Clone();
  for (uint64_t page = 0; page < image.disk.page_count(); ++page) {
    image.disk.ShareFrom(configured.disk, PageIndex{page}, PageIndex{page});
  }
  return SaveTree(image.disk, folder / "disk");
}

}  // namespace coppice::image
