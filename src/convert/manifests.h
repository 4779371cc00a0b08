#pragma once

#include <yaml-cpp/yaml.h>

#include <set>
#include <string>

#include "base/status.h"
#include "convert/draft.h"
#include "convert/served_kinds.h"

namespace coppice::convert {

// What Kubernetes objects need of the `kubernetes` environment. It notes what they cannot have.
class ManifestSurvey {
 public:
  explicit ManifestSurvey(Draft& draft) : draft_(draft) {}

  // Returns how many objects the text has. Other documents are passed over.
  absl::StatusOr<int> Read(const std::string& text, const std::string& file);
  // Notes what shows only once all are read.
  void Finish();

  std::set<std::string> images;
  // Those that are used and not defined, after Finish.
  std::set<std::string> namespaces;
  std::set<std::string> storage_classes;
  std::set<std::string> ingress_classes;

 private:
  struct UnservedObject {
    std::string group;
    std::string kind;
    std::string origin;
  };

  void ReadObject(const YAML::Node& object);
  // Pods and claims are found wherever they are, so a custom resource's count too.
  void Search(const YAML::Node& node, double replicas, int depth);
  void ReadContainer(const YAML::Node& container);
  void ReadPod(const YAML::Node& pod, double replicas);
  void ReadNodeSelector(const YAML::Node& pod);
  std::string OriginOf(const YAML::Node& node) const;

  Draft& draft_;
  std::string file_;
  std::map<std::string, std::set<std::string>> defined_;  // Names, by kind.
  std::set<std::string> defined_groups_;
  const std::set<std::string> served_ = ServedKinds();
  std::vector<UnservedObject> unserved_;
  std::set<std::pair<int, int>> searched_;  // The current object's nodes, by position and depth.
  double requested_cpus_ = 0;
};

}  // namespace coppice::convert
