#include "image/kubernetes_package.h"

#include <map>

#include "base/file.h"
#include "base/run_program.h"
#include "image/embedded.h"

namespace coppice::image {
namespace {

namespace fs = std::filesystem;

std::map<std::string_view, std::string_view> RecipeFiles() {
  return {{"build.sh", KubernetesBuildScript()},
          {"conda.sha256", KubernetesCondaHashes()},
          {"coredns.go", KubernetesCoreDnsSource()},
          {"go.mod", KubernetesGoModules()},
          {"go.sum", KubernetesGoHashes()}};
}

}  // namespace

std::string KubernetesRecipe() {
  std::string recipe;
  for (const auto& [name, content] : RecipeFiles()) recipe += content;
  return recipe;
}

absl::Status BuildKubernetesPackage(const fs::path& deb, const fs::path& scratch,
                                    const Progress& progress) {
  for (const auto& [name, content] : RecipeFiles()) {
    RETURN_IF_ERROR(WriteFile(scratch / name, content));
  }
  progress("downloading Kubernetes and compiling its add-ons, which takes a few minutes, once");
  // A host kills this process when its client leaves. The compilers must then stop too.
  // `env` unblocks SIGTERM, which a host's children inherit blocked.
  return RunProgram({"env", "--default-signal=TERM", "setpriv", "--pdeathsig=TERM", "setsid",
                     "bash", "build.sh", fs::absolute(deb)},
                    {.directory = scratch})
      .status();
}

}  // namespace coppice::image
