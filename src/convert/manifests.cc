#include "convert/manifests.h"

#include <cmath>
#include <regex>

#include "convert/yaml_documents.h"

namespace coppice::convert {
namespace {

constexpr int kDeepestObject = 32;        // An alias can make a document endless.
constexpr double kNodeMemoryBytes = 4e9;  // What the kernel leaves of 4 GiB.
constexpr double kFreeCpus = 3.8;  // Four workers have one each, and CoreDNS asks for the rest.

std::string TextAt(const YAML::Node& top, std::initializer_list<const char*> keys) {
  return At(top, keys).Scalar();
}

// Such as "500m" or "2Gi".
double Quantity(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  const std::string_view unit = end;
  if (unit == "m") return number / 1000;
  const size_t power = std::string_view("kMGTPE").find(*end == 'K' ? 'k' : *end) + 1;
  return number * std::pow(unit.ends_with('i') ? 1024 : 1000, power);
}

// The nodes of the bundled `kubernetes`, as kubeadm and their kubelets label them.
constexpr char kControlPlane[] = "m0";
constexpr char kControlPlaneRole[] = "node-role.kubernetes.io/control-plane";  // Also its taint.

std::set<std::string> AllNodes() { return {kControlPlane, "m1", "m2", "m3", "m4"}; }

bool HasLabel(const std::string& node, const std::string& key, const std::string& value) {
  if (key == "kubernetes.io/hostname") return value == node;
  if (key == "kubernetes.io/os" || key == "beta.kubernetes.io/os") return value == "linux";
  if (key == "kubernetes.io/arch" || key == "beta.kubernetes.io/arch") return value == "amd64";
  return node == kControlPlane && value.empty() &&
         (key == kControlPlaneRole ||
          key == "node.kubernetes.io/exclude-from-external-load-balancers");
}

bool ToleratesControlPlane(const YAML::Node& pod) {
  for (const YAML::Node& toleration : At(pod, {"tolerations"})) {
    const std::string key = TextAt(toleration, {"key"}), effect = TextAt(toleration, {"effect"});
    const bool matches = TextAt(toleration, {"operator"}) == "Exists"
                             ? key.empty() || key == kControlPlaneRole
                             : key == kControlPlaneRole && TextAt(toleration, {"value"}).empty();
    if (matches && (effect.empty() || effect == "NoSchedule")) return true;
  }
  return false;
}

}  // namespace

absl::StatusOr<int> ManifestSurvey::Read(const std::string& text, const std::string& file) {
  file_ = file;
  int count = 0;
  try {
    for (const YAML::Node& document : LoadDocuments(text)) {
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
  for (const auto& [group, kind, origin] : unserved_) {
    if (defined_groups_.contains(group)) continue;
    draft_.Note(origin, fmt::format("nothing here defines {}, so the cluster will refuse this "
                                    "object. Remove it, update its version, or add its operator",
                                    kind));
  }
}

void ManifestSurvey::ReadObject(const YAML::Node& object) {
  const std::string kind = TextAt(object, {"kind"});
  const std::string version = TextAt(object, {"apiVersion"});
  const std::string group = version.substr(0, version.find('/'));
  if (!served_.contains(version + "/" + kind) && !version.empty())
    unserved_.push_back({group, version + " " + kind, OriginOf(object)});
  searched_.clear();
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
  } else {
    Search(spec, At(spec, {"replicas"}).as<double>(kind == "DaemonSet" ? 4 : 1), 0);
  }
}

void ManifestSurvey::Search(const YAML::Node& node, double replicas, int depth) {
  // Aliases can give one node any number of places.
  if (depth > kDeepestObject || !searched_.emplace(node.Mark().pos, depth).second) return;
  storage_classes.insert(TextAt(node, {"storageClassName"}));
  if (At(node, {"containers"}).IsSequence()) ReadPod(node, replicas);
  for (const auto& item : node)
    Search(node.IsMap() ? item.second : static_cast<const YAML::Node&>(item), replicas, depth + 1);
}

void ManifestSurvey::ReadContainer(const YAML::Node& container) {
  images.insert(TextAt(container, {"image"}));
  std::set<std::string> seen = {"cpu", "ephemeral-storage"};
  // A limit stands for a request that is left out.
  for (const char* list : {"requests", "limits"}) {
    for (const auto& resource : At(container, {"resources", list})) {
      const std::string name = resource.first.Scalar();
      if (!seen.insert(name).second ||
          Quantity(resource.second.Scalar()) <= (name == "memory" ? kNodeMemoryBytes : 0))
        continue;
      draft_.Note(OriginOf(resource.first),
                  fmt::format("no node has {} of {}, so the pod will never start",
                              resource.second.Scalar(), name));
    }
  }
}

void ManifestSurvey::ReadPod(const YAML::Node& pod, double replicas) {
  for (const YAML::Node& container : At(pod, {"initContainers"})) ReadContainer(container);
  for (const YAML::Node& volume : At(pod, {"volumes"})) {
    if (At(volume, {"hostPath"}).IsMap())
      draft_.Note(OriginOf(volume), "a hostPath is the node's own, and has none of your files");
    if (At(volume, {"image"}).IsMap())
      draft_.Note(OriginOf(volume), "the nodes' containerd cannot mount an image");
  }
  double cpus = 0;
  for (const YAML::Node& container : At(pod, {"containers"})) {
    ReadContainer(container);
    const YAML::Node request = At(container, {"resources", "requests", "cpu"});
    const YAML::Node amount =
        request.IsNull() ? At(container, {"resources", "limits", "cpu"}) : request;
    if (amount.IsNull()) continue;
    cpus += Quantity(amount.Scalar());
    requested_cpus_ += Quantity(amount.Scalar()) * replicas;
    if (cpus > 1 || requested_cpus_ > kFreeCpus) {
      draft_.Note(OriginOf(amount), fmt::format("a pod can have 1 CPU, and all pods {} together, "
                                                "so this one may never start. Ask for less",
                                                kFreeCpus));
    }
  }
  ReadNodeSelector(pod);
}

void ManifestSurvey::ReadNodeSelector(const YAML::Node& pod) {
  std::set<std::string> nodes = AllNodes();
  for (const auto& label : At(pod, {"nodeSelector"})) {
    const std::string key = label.first.Scalar(), value = label.second.Scalar();
    std::erase_if(nodes, [&](const std::string& node) { return !HasLabel(node, key, value); });
    if (nodes.empty()) {
      draft_.Note(OriginOf(label.first),
                  fmt::format("the pod waits for a node with the label {}={}", key, value));
      nodes = AllNodes();
    } else if (nodes == std::set<std::string>{kControlPlane} && !ToleratesControlPlane(pod)) {
      draft_.Note(
          OriginOf(label.first),
          fmt::format("only {} has the label {}={}, and the pod does not tolerate its taint {}",
                      kControlPlane, key, value, kControlPlaneRole));
      nodes = AllNodes();
    }
  }
}

std::string ManifestSurvey::OriginOf(const YAML::Node& node) const {
  return fmt::format("{}:{}", file_, node.Mark().line + 1);
}

}  // namespace coppice::convert
