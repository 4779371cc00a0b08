#include "image/kubernetes_package.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "base/file.h"
#include "base/run_program.h"
#include "image/apt.h"
#include "image/embedded.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

constexpr char kSourceSuite[] = "bookworm";
// From the guests' suite, but for the host's architecture. They are unpacked, and not installed.
constexpr const char* kBuildPackages[] = {"golang-1.24-go", "golang-1.24-src",
                                          "golang-github-json-iterator-go-dev",
                                          "golang-github-modern-go-reflect2-dev"};

absl::Status Download(const fs::path& folder) {
  ASSIGN_OR_RETURN(std::string host, RunProgram({"dpkg", "--print-architecture"}));
  absl::StripAsciiWhitespace(&host);
  ASSIGN_OR_RETURN(const Apt apt,
                   Apt::Open(folder / "apt", {.architecture = host, .source_suite = kSourceSuite}));
  ASSIGN_OR_RETURN(std::vector<fs::path> files, apt.DownloadSource("kubernetes"));
  for (const char* package : kBuildPackages) {
    ASSIGN_OR_RETURN(files.emplace_back(), apt.DownloadAlone(package));
  }
  for (const fs::path& file : files) {
    if (::rename(file.c_str(), (folder / file.filename()).c_str()) != 0) {
      return absl::ErrnoToStatus(errno, "cannot move " + file.string());
    }
  }
  return absl::OkStatus();
}

}  // namespace

std::string KubernetesRecipe(Architecture architecture) {
  return fmt::format("{} {} {}\n{}{}{}", NameOf(architecture), kSourceSuite,
                     fmt::join(kBuildPackages, " "), KubernetesBuildScript(), KubernetesPatch(),
                     ClusterDnsSource());
}

absl::Status BuildKubernetesPackage(Architecture architecture, const fs::path& deb,
                                    const fs::path& scratch, const Progress& progress) {
  progress("downloading Debian's source of Kubernetes 1.20, and a Go compiler");
  RETURN_IF_ERROR(Download(scratch));
  RETURN_IF_ERROR(WriteFile(scratch / "build.sh", KubernetesBuildScript()));
  RETURN_IF_ERROR(WriteFile(scratch / "kubernetes.patch", KubernetesPatch()));
  RETURN_IF_ERROR(WriteFile(scratch / "cluster_dns.go", ClusterDnsSource()));

  progress("compiling Kubernetes, which takes a few minutes and is done once");
  // A host kills this process when its client leaves. The compilers must then stop too.
  // `env` unblocks SIGTERM, which a host's children inherit blocked.
  return RunProgram({"env", "--default-signal=TERM", "setpriv", "--pdeathsig=TERM", "setsid",
                     "bash", "build.sh", std::string(NameOf(architecture)), fs::absolute(deb)},
                    {.directory = scratch})
      .status();
}

}  // namespace coppice::image
