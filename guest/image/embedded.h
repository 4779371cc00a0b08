#pragma once

#include <string_view>

// Files that are built into this library, so that its users need find nothing at run time.
namespace coppice::image {

std::string_view Amd64Init();
std::string_view Amd64Agent();
std::string_view Amd64Foreign();
std::string_view Riscv64Init();
std::string_view Riscv64Agent();
std::string_view AgentUnit();
std::string_view SpareUnit();
std::string_view ConfigureTemplate();  // See ConfigureScript.
std::string_view KubernetesBuildScript();
std::string_view KubernetesCondaHashes();
std::string_view KubernetesCoreDnsSource();
std::string_view KubernetesGoHashes();
std::string_view KubernetesGoModules();

}  // namespace coppice::image
