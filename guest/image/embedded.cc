#include "image/embedded.h"

// The assembler finds each file on its include path.
#define EMBED(function, file)                                                             \
  asm(".pushsection .rodata\n" #function "Begin: .incbin \"" file "\"\n" #function        \
      "End:\n"                                                                            \
      ".popsection");                                                                     \
  extern "C" [[gnu::visibility("hidden")]] const char function##Begin[], function##End[]; \
  std::string_view function() { return {function##Begin, function##End}; }

namespace coppice::image {

EMBED(InitProgram, "coppice-init")
EMBED(AgentProgram, "coppice-agent")
EMBED(AgentUnit, "agent/coppice-agent.service")
EMBED(SpareUnit, "agent/coppice-spare.service")
EMBED(ConfigureScript, "image/configure.sh")
EMBED(KubernetesBuildScript, "kubernetes/build.sh")
EMBED(KubernetesPatch, "kubernetes/kubernetes.patch")
EMBED(ClusterDnsSource, "kubernetes/cluster_dns.go")

}  // namespace coppice::image
