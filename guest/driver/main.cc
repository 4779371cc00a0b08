// Boots an image in a lone machine, runs commands in it, and says what each cost. It is for looking
// into the guest without a fleet.

#include <CLI/CLI.hpp>

#include "driver/guest.h"
#include "image/image.h"
#include "machine/code_cache.h"
#include "pages/footprint.h"

namespace coppice {
namespace {

struct Options {
  std::vector<std::string> packages;
  std::string architecture = "riscv64";
  std::string kernel_arguments;
  std::vector<std::string> commands;
};

// Prints what `work` costs a fresh fork, which then takes the guest's place.
void Measure(std::string_view name, Guest& guest, absl::FunctionRef<void()> work) {
  guest = guest.Fork();
  const GuestTime start = guest.machine().now();
  const uint64_t instructions = guest.machine().instructions_retired();
  const MachineState before = guest.machine().Clone();
  work();
  const MachineState after = guest.machine().Clone();
  fmt::print("{}== {}: {:.4f} guest s, {:.3f} M instructions, {} pages written, {} MiB of memory\n",
             guest.console(), name, static_cast<double>((after.now() - start).count()) / 1e9,
             static_cast<double>(guest.machine().instructions_retired() - instructions) / 1e6,
             guest.machine().pages_allocated(), ReachableBytes(std::array{&after.memory}) / 1_MiB);
  std::fflush(stdout);
}

absl::Status Run(const Options& options) {
  const auto show = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  Pool pool;
  ASSIGN_OR_RETURN(const Architecture architecture, ParseArchitecture(options.architecture));
  ASSIGN_OR_RETURN(const Image image,
                   LoadImage(pool, ImageSpec{options.packages, architecture}, show));
  MachineConfig config = Guest::DefaultConfig();
  config.kernel_arguments += " " + options.kernel_arguments;
  ASSIGN_OR_RETURN(MachineState state, PowerOn(image, config));

  const auto code_cache = CodeCache::Create({});
  Guest guest(std::move(state), code_cache.get());
  const auto greeted = [&] { return guest.agent().greetings() > 0; };
  Measure("boot", guest, [&] { guest.RunUntil(greeted); });
  if (!greeted()) return absl::UnavailableError("the agent never answered");
  for (const std::string& command : options.commands) {
    Measure(command, guest, [&] {
      const Reply reply = guest.Exec(command);
      fmt::print("{}{}", reply.output, reply.error);
      if (reply.exit_code() != 0) fmt::print("exit code {}\n", reply.exit_code());
    });
  }
  return absl::OkStatus();
}

}  // namespace
}  // namespace coppice

int main(int argc, char** argv) {
  coppice::Options options;
  CLI::App app("Runs commands in a lone machine, and says what each cost.");
  app.add_option("commands", options.commands, "For sh, one after another");
  app.add_option("--packages", options.packages)->delimiter(',')->allow_extra_args(false);
  app.add_option("--arch", options.architecture)->capture_default_str();
  app.add_option("--kernel-arguments", options.kernel_arguments);
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = coppice::Run(options);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return status.ok() ? 0 : 1;
}
