// Builds a guest image, or finds it in the cache, and prints its folder.

#include <CLI/CLI.hpp>

#include "image/image.h"
#include "protocol/identity.h"

namespace {

int Fail(const absl::Status& status) {
  fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return 1;
}

}  // namespace

int main(int argc, char** argv) {
  coppice::ImageSpec spec;
  std::string architecture = "riscv64";
  bool print_arguments = false;
  bool print_name = false;
  CLI::App app(
      "Builds a kernel, initramfs and disk from Debian packages, and prints their folder.");
  app.add_option("packages", spec.packages, "Debian 13 packages to add to the base system");
  app.add_option("--arch", architecture, "amd64 or riscv64")->capture_default_str();
  app.add_flag("--kernel-arguments", print_arguments,
               "Instead, print the arguments that boot an image as a lone machine");
  app.add_flag("--name", print_name, "Instead, print the name that the folder would have");
  CLI11_PARSE(app, argc, argv);
  const auto parsed = coppice::ParseArchitecture(architecture);
  if (!parsed.ok()) return Fail(parsed.status());
  spec.architecture = *parsed;
  if (print_name) {
    fmt::print("{}\n", coppice::ImageName(spec));
    return 0;
  }
  if (print_arguments) {
    fmt::print("{}\n", coppice::protocol::KernelArguments({}));
    return 0;
  }

  const auto folder =
      coppice::BuildImage(spec, [](const std::string& line) { fmt::print(stderr, "{}\n", line); });
  if (!folder.ok()) return Fail(folder.status());
  fmt::print("{}\n", folder->string());
}
