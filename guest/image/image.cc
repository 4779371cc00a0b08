#include "image/image.h"

#include <absl/strings/str_join.h>

#include <future>
#include <regex>
#include <set>

#include "base/file.h"
#include "image/apt.h"
#include "image/cache.h"
#include "image/configure.h"
#include "image/embedded.h"
#include "image/ext4.h"
#include "image/kernel.h"
#include "image/kubernetes_package.h"
#include "image/packages.h"
#include "image/port.h"
#include "image/shell.h"
#include "page_files/page_files.h"

namespace coppice {
namespace image {
namespace {

namespace fs = std::filesystem;

// Changes whenever this folder's C++ would make a different disk from the same packages.
constexpr std::string_view kRecipeVersion = "3";

constexpr const char* kBasePackages[] = {
    "dbus",         "e2fsprogs", "iproute2", "iputils-ping", "kmod",   "linux-sysctl-defaults",
    "login",        "mawk",      "netbase",  "passwd",       "procps", "systemd",
    "systemd-sysv", "tzdata",    "udev"};

// Each architecture has a folder of its own for `name`, since one build can hold it for minutes.
// That of riscv64 has no suffix, which keeps existing caches in use.
fs::path CachedFor(Architecture architecture, const std::string& name) {
  const bool has_suffix = architecture != Architecture::kRiscv64;
  return CacheFolder() / (has_suffix ? fmt::format("{}-{}", name, NameOf(architecture)) : name);
}

absl::StatusOr<Apt> OpenApt(Architecture architecture) {
  return Apt::Open(CachedFor(architecture, "apt"), std::string(NameOf(architecture)));
}

// `extras` appear in the running system under /run/coppice.
absl::Status WriteInitramfs(const fs::path& path, const fs::path& root, Architecture architecture,
                            const Files& extras) {
  const File folder{.mode = S_IFDIR | 0755};
  Files files = {{"/init", {std::string(PortOf(architecture).init), S_IFREG | 0755}},
                 {"/coppice", folder},
                 {"/modules", folder}};
  for (const auto& [name, file] : extras) files["/coppice/" + name] = file;
  std::error_code error;
  for (const fs::path& module : fs::directory_iterator(root / "modules", error)) {
    ASSIGN_OR_RETURN(files["/modules" / module.filename()].content, ReadFile(module));
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list " + root.string());
  return WriteFile(path, WriteCpio(files));
}

// It is cached apart from the roots, so that other lists of packages reuse it.
absl::StatusOr<fs::path> KubernetesDeb(const Progress& progress) {
  constexpr char kFile[] = "package.deb";
  const fs::path folder = CacheFolder() / "kubernetes" / KeyOf({KubernetesRecipe()});
  RETURN_IF_ERROR(BuildOnce(folder, progress, [&](const fs::path& partial) {
    absl::Status built = BuildKubernetesPackage(partial / kFile, partial / "scratch", progress);
    std::error_code only_wastes_space;
    fs::remove_all(partial / "scratch", only_wastes_space);
    return built;
  }));
  return folder / kFile;
}

// Writes "kernel", "modules" and an unconfigured "disk". Returns the number of packages.
absl::StatusOr<size_t> WriteUnpackedRoot(std::vector<std::string> names, Architecture architecture,
                                         const fs::path& folder, const Progress& progress) {
  const bool has_kubernetes = std::erase(names, kKubernetesPackage) != 0;
  progress("downloading packages");
  std::vector<fs::path> debs;
  fs::path kernel_deb;
  {
    ASSIGN_OR_RETURN(const Apt apt, OpenApt(architecture));
    ASSIGN_OR_RETURN(debs, apt.Download(names));
    ASSIGN_OR_RETURN(kernel_deb, apt.DownloadKernel());
  }
  if (has_kubernetes) {
    ASSIGN_OR_RETURN(debs.emplace_back(), KubernetesDeb(progress));
  }

  progress(fmt::format("unpacking {} packages and the kernel", debs.size()));
  auto reading_kernel =
      std::async(std::launch::async, ReadKernel, kernel_deb, folder / "scratch", architecture);
  ASSIGN_OR_RETURN(std::vector<Package> packages, ReadPackages(debs));
  ASSIGN_OR_RETURN(Files files, Unpack(std::move(packages)));
  ASSIGN_OR_RETURN(Kernel kernel, reading_kernel.get());
  files.merge(kernel.modules);

  RETURN_IF_ERROR(WriteFile(folder / "kernel", kernel.image));
  for (const auto& [name, file] : kernel.boot_modules) {
    RETURN_IF_ERROR(WriteFile(folder.string() + "/modules" + name, file.content));
  }
  RETURN_IF_ERROR(WriteExt4(files, folder / "disk"));
  return debs.size();
}

absl::Status BuildRoot(const std::vector<std::string>& names, Architecture architecture,
                       const fs::path& folder, const Progress& progress) {
  ASSIGN_OR_RETURN(const size_t package_count,
                   WriteUnpackedRoot(names, architecture, folder, progress));
  RETURN_IF_ERROR(
      WriteInitramfs(folder / "initramfs", folder, architecture,
                     {{"configure.sh", {ConfigureScript(architecture), S_IFREG | 0755}}}));
  RETURN_IF_ERROR(Configure(folder, architecture, package_count, progress));
  std::error_code only_wastes_space;
  for (const char* name : {"initramfs", "scratch"})
    fs::remove_all(folder / name, only_wastes_space);
  return FinishExt4(folder / "disk");
}

// A shell that needs nothing from the machine's disk.
absl::StatusOr<std::string> RescueShell(Architecture architecture, const Progress& progress) {
  const fs::path folder = CachedFor(architecture, "shells") / kSuite;
  RETURN_IF_ERROR(BuildOnce(folder, progress, [&](const fs::path& partial) -> absl::Status {
    ASSIGN_OR_RETURN(const Apt apt, OpenApt(architecture));
    ASSIGN_OR_RETURN(const std::string shell, DownloadShell(apt));
    return WriteFile(partial / "busybox", shell);
  }));
  return ReadFile(folder / "busybox");
}

absl::Status AssembleImage(const fs::path& root, Architecture architecture, const fs::path& folder,
                           const Progress& progress) {
  ASSIGN_OR_RETURN(std::string shell, RescueShell(architecture, progress));
  for (const char* name : {"kernel", "disk"}) {
    if (::link((root / name).c_str(), (folder / name).c_str()) != 0) {
      return absl::ErrnoToStatus(errno, "cannot link to " + (root / name).string());
    }
  }
  Files extras = {{"sh", {std::move(shell), S_IFREG | 0755}},
                  {"coppice-agent.service", {std::string(AgentUnit())}},
                  {"coppice-spare.service", {std::string(SpareUnit())}}};
  for (const auto& [name, content] : PortOf(architecture).programs) {
    extras[std::string(name)] = {std::string(content), S_IFREG | 0755};
  }
  return WriteInitramfs(folder / "initramfs", root, architecture, extras);
}

std::set<std::string> AllPackages(const ImageSpec& spec) {
  std::set<std::string> names(std::begin(kBasePackages), std::end(kBasePackages));
  names.insert(spec.packages.begin(), spec.packages.end());
  return names;
}

// The root takes minutes and the rest a moment, so a new agent or init reuses the root. The script
// names the architecture.
std::string RootName(const ImageSpec& spec) {
  const std::set<std::string> names = AllPackages(spec);
  std::string contents = absl::StrJoin(names, " ");
  if (names.contains(kKubernetesPackage)) contents += "\n" + KubernetesRecipe();
  return KeyOf({kRecipeVersion, kSuite, ConfigureScript(spec.architecture), contents});
}

absl::StatusOr<fs::path> Build(const ImageSpec& spec, const Progress& progress) {
  for (const std::string& name : spec.packages) {
    if (!std::regex_match(name, std::regex("[a-z0-9][a-z0-9+.-]{0,100}[a-z0-9+]"))) {
      return absl::InvalidArgumentError(fmt::format("'{}' is not a Debian package's name", name));
    }
  }
  const std::set<std::string> names = AllPackages(spec);
  if (names.contains(kKubernetesPackage) && spec.architecture != Architecture::kAmd64) {
    return absl::InvalidArgumentError(
        fmt::format("{} is for amd64 only. Start from a new copy of the environment: `coppice init "
                    "FOLDER --from kubernetes`",
                    kKubernetesPackage));
  }
  const fs::path root = CacheFolder() / "roots" / RootName(spec);
  fs::path folder = CacheFolder() / "images" / ImageName(spec);
  RETURN_IF_ERROR(BuildOnce(folder, progress, [&](const fs::path& partial) {
    RETURN_IF_ERROR(BuildOnce(root, progress, [&](const fs::path& partial_root) {
      return BuildRoot({names.begin(), names.end()}, spec.architecture, partial_root, progress);
    }));
    return AssembleImage(root, spec.architecture, partial, progress);
  }));
  return folder;
}

}  // namespace
}  // namespace image

std::string ImageName(const ImageSpec& spec) {
  using namespace image;
  const Port& port = PortOf(spec.architecture);
  std::string programs;
  for (const Port::Program& program : port.programs) programs += program.content;
  return KeyOf({RootName(spec), port.init, programs, AgentUnit(), SpareUnit()});
}

absl::StatusOr<std::filesystem::path> BuildImage(const ImageSpec& spec, const Progress& progress) {
  return image::Build(
      spec, progress ? progress : [](const std::string&) {});
}

absl::StatusOr<Image> LoadImage(Pool& pool, const std::filesystem::path& folder,
                                Architecture architecture) {
  ASSIGN_OR_RETURN(PageTree kernel, LoadTree(pool, folder / "kernel"));
  ASSIGN_OR_RETURN(PageTree initramfs, LoadTree(pool, folder / "initramfs"));
  ASSIGN_OR_RETURN(PageTree disk, LoadTree(pool, folder / "disk"));
  return Image{std::move(kernel), std::move(initramfs), std::move(disk), architecture};
}

absl::StatusOr<Image> LoadImage(Pool& pool, const ImageSpec& spec, const Progress& progress) {
  ASSIGN_OR_RETURN(const std::filesystem::path folder, BuildImage(spec, progress));
  return LoadImage(pool, folder, spec.architecture);
}

}  // namespace coppice
