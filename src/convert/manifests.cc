#include "convert/manifests.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <regex>

namespace coppice::convert {
namespace {

constexpr int kDeepestObject = 32;  // An alias can make a document endless.
constexpr double kFreeCpus = 3.8;   // Four workers have one each, and CoreDNS asks for the rest.

// A null node if there is nothing there.
YAML::Node At(const YAML::Node& top, std::initializer_list<const char*> keys) {
  YAML::Node node = top;
  for (const char* key : keys) {
    if (!node.IsMap() || !std::as_const(node)[key]) return {};
    node.reset(std::as_const(node)[key]);
  }
  return node;
}

std::string TextAt(const YAML::Node& top, std::initializer_list<const char*> keys) {
  return At(top, keys).Scalar();
}

double Cpus(std::string quantity) {
  const bool is_thousandths = quantity.ends_with('m');
  if (is_thousandths) quantity.pop_back();
  double count = 0;
  return absl::SimpleAtod(quantity, &count) ? count / (is_thousandths ? 1000 : 1) : 0;
}

bool IsBuiltIn(const std::string& group) {
  static const std::regex kGroups(
      R"([^.]*|(admissionregistration|apiextensions|apiregistration|certificates|coordination|)"
      R"(discovery|events|flowcontrol\.apiserver|networking|node|rbac\.authorization|resource|)"
      R"(scheduling|storage)\.k8s\.io)");
  return std::regex_match(group, kGroups);
}

}  // namespace

absl::StatusOr<int> ManifestSurvey::Read(const std::string& text, const std::string& file) {
  file_ = file;
  int count = 0;
  try {
    for (const YAML::Node& document : YAML::LoadAll(text)) {
      if (TextAt(document, {"kind"}).empty() || TextAt(document, {"apiVersion"}).empty()) continue;
      ++count;
      if (!TextAt(document, {"kind"}).ends_with("List")) ReadObject(document);
      for (const YAML::Node& item : At(document, {"items"})) ReadObject(item);
    }
  } catch (const YAML::Exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", file, error.mark.line + 1, error.msg));
  }
  return count;
}

void ManifestSurvey::Finish() {
  for (const std::string& name : defined_["StorageClass"]) storage_classes.erase(name);
  for (const std::string& name : defined_["IngressClass"]) ingress_classes.erase(name);
  for (const std::string& name : defined_["Namespace"]) namespaces.erase(name);
  namespaces.erase("default");
  storage_classes.erase("standard");
  ingress_classes.erase("traefik");
  for (std::set<std::string>* names : {&images, &namespaces, &storage_classes, &ingress_classes})
    names->erase("");
  for (const auto& [group, origin] : group_origins_) {
    if (defined_groups_.contains(group)) continue;
    draft_.Note(origin, fmt::format("nothing here defines {}, so the cluster will refuse this "
                                    "object. Remove it, or add its operator",
                                    group));
  }
}

void ManifestSurvey::ReadObject(const YAML::Node& object) {
  const std::string kind = TextAt(object, {"kind"});
  const std::string version = TextAt(object, {"apiVersion"});
  const std::string group = version.substr(0, version.find('/'));
  if (!IsBuiltIn(group)) group_origins_.emplace(group, OriginOf(object));
  defined_[kind].insert(TextAt(object, {"metadata", "name"}));
  namespaces.insert(TextAt(object, {"metadata", "namespace"}));

  const YAML::Node spec = At(object, {"spec"});
  if (kind == "CustomResourceDefinition") {
    defined_groups_.insert(TextAt(spec, {"group"}));
  } else if (kind == "Ingress") {
    ingress_classes.insert(TextAt(spec, {"ingressClassName"}));
    for (const auto& annotation : At(object, {"metadata", "annotations"})) {
      if (!std::regex_search(annotation.first.Scalar(),
                             std::regex(R"(^(?!traefik).*ingress\.(kubernetes|class))")))
        continue;
      draft_.Note(OriginOf(annotation.first),
                  fmt::format("{} is for another ingress controller than Traefik",
                              annotation.first.Scalar()));
    }
  } else if (kind == "NetworkPolicy") {
    draft_.Note(OriginOf(object), "nothing enforces a NetworkPolicy");
  } else if (kind == "Service" && TextAt(spec, {"type"}) == "LoadBalancer") {
    draft_.Note(OriginOf(At(spec, {"type"})),
                "a LoadBalancer gets no external address. Use its node port");
  } else {
    Search(spec, At(spec, {"replicas"}).as<double>(kind == "DaemonSet" ? 4 : 1), 0);
  }
}

void ManifestSurvey::Search(const YAML::Node& node, double replicas, int depth) {
  if (depth > kDeepestObject) return;
  storage_classes.insert(TextAt(node, {"storageClassName"}));
  if (At(node, {"containers"}).IsSequence()) ReadPod(node, replicas);
  for (const auto& item : node)
    Search(node.IsMap() ? item.second : static_cast<const YAML::Node&>(item), replicas, depth + 1);
}

void ManifestSurvey::ReadPod(const YAML::Node& pod, double replicas) {
  for (const YAML::Node& container : At(pod, {"initContainers"}))
    images.insert(TextAt(container, {"image"}));
  double cpus = 0;
  for (const YAML::Node& container : At(pod, {"containers"})) {
    images.insert(TextAt(container, {"image"}));
    const YAML::Node request = At(container, {"resources", "requests", "cpu"});
    const YAML::Node amount =
        request.IsNull() ? At(container, {"resources", "limits", "cpu"}) : request;
    if (amount.IsNull()) continue;
    cpus += Cpus(amount.Scalar());
    requested_cpus_ += Cpus(amount.Scalar()) * replicas;
    if (cpus > 1 || requested_cpus_ > kFreeCpus) {
      draft_.Note(OriginOf(amount), fmt::format("a pod can have 1 CPU, and all pods {} together, "
                                                "so this one may never start. Ask for less",
                                                kFreeCpus));
    }
  }
  for (const auto& label : At(pod, {"nodeSelector"})) {
    if (label.second.Scalar() == "linux" || label.second.Scalar() == "amd64") continue;
    draft_.Note(OriginOf(label.first), fmt::format("the pod waits for a node with the label {}={}",
                                                   label.first.Scalar(), label.second.Scalar()));
  }
}

std::string ManifestSurvey::OriginOf(const YAML::Node& node) const {
  return fmt::format("{}:{}", file_, node.Mark().line + 1);
}

}  // namespace coppice::convert
