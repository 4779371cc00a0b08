#include "image/embedded.h"

// The assembler finds each file on its include path.
#define EMBED(function, file)                                                             \
  asm(".pushsection .rodata\n" #function "Begin: .incbin \"" file "\"\n" #function        \
      "End:\n"                                                                            \
      ".popsection");                                                                     \
  extern "C" [[gnu::visibility("hidden")]] const char function##Begin[], function##End[]; \
  std::string_view function() { return {function##Begin, function##End}; }

namespace coppice::image {

EMBED(Amd64Init, "coppice-init-amd64")
EMBED(Amd64Agent, "coppice-agent-amd64")
EMBED(Amd64Foreign, "coppice-foreign-amd64")
EMBED(Riscv64Init, "coppice-init-riscv64")
EMBED(Riscv64Agent, "coppice-agent-riscv64")
EMBED(AgentUnit, "agent/coppice-agent.service")
EMBED(SpareUnit, "agent/coppice-spare.service")
EMBED(ConfigureTemplate, "image/configure.sh")
EMBED(KubernetesBuildScript, "kubernetes/build.sh")
EMBED(KubernetesCondaHashes, "kubernetes/conda.sha256")
EMBED(KubernetesCoreDnsSource, "kubernetes/coredns.go")
EMBED(KubernetesGoHashes, "kubernetes/go.sum")
EMBED(KubernetesGoModules, "kubernetes/go.mod")

}  // namespace coppice::image
