#include "convert/served_kinds.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

namespace coppice::convert {

std::set<std::string> ServedKinds() {
  // `init` has no cluster to ask, so test_kubernetes.py compares this with one.
  constexpr std::pair<const char*, const char*> kKindsByVersion[] = {
      {"admissionregistration.k8s.io/v1",
       "MutatingWebhookConfiguration ValidatingAdmissionPolicy ValidatingAdmissionPolicyBinding "
       "ValidatingWebhookConfiguration"},
      {"admissionregistration.k8s.io/v1beta1",
       "MutatingAdmissionPolicy MutatingAdmissionPolicyBinding"},
      {"apiextensions.k8s.io/v1", "CustomResourceDefinition"},
      {"apiregistration.k8s.io/v1", "APIService"},
      {"apps/v1", "ControllerRevision DaemonSet Deployment ReplicaSet Scale StatefulSet"},
      {"authentication.k8s.io/v1", "SelfSubjectReview TokenReview"},
      {"authorization.k8s.io/v1",
       "LocalSubjectAccessReview SelfSubjectAccessReview SelfSubjectRulesReview "
       "SubjectAccessReview"},
      {"autoscaling/v1", "HorizontalPodAutoscaler"},
      {"autoscaling/v2", "HorizontalPodAutoscaler"},
      {"batch/v1", "CronJob Job"},
      {"certificates.k8s.io/v1", "CertificateSigningRequest"},
      {"coordination.k8s.io/v1", "Lease"},
      {"discovery.k8s.io/v1", "EndpointSlice"},
      {"events.k8s.io/v1", "Event"},
      {"flowcontrol.apiserver.k8s.io/v1", "FlowSchema PriorityLevelConfiguration"},
      {"metrics.k8s.io/v1beta1", "NodeMetrics PodMetrics"},
      {"networking.k8s.io/v1", "IPAddress Ingress IngressClass NetworkPolicy ServiceCIDR"},
      {"node.k8s.io/v1", "RuntimeClass"},
      {"policy/v1", "PodDisruptionBudget"},
      {"rbac.authorization.k8s.io/v1", "ClusterRole ClusterRoleBinding Role RoleBinding"},
      {"resource.k8s.io/v1", "DeviceClass ResourceClaim ResourceClaimTemplate ResourceSlice"},
      {"scheduling.k8s.io/v1", "PriorityClass"},
      {"storage.k8s.io/v1",
       "CSIDriver CSINode CSIStorageCapacity StorageClass VolumeAttachment VolumeAttributesClass"},
      {"v1",
       "Binding ComponentStatus ConfigMap Endpoints Event Eviction LimitRange Namespace Node "
       "NodeProxyOptions PersistentVolume PersistentVolumeClaim Pod PodAttachOptions "
       "PodExecOptions PodPortForwardOptions PodProxyOptions PodTemplate ReplicationController "
       "ResourceQuota Scale Secret Service ServiceAccount ServiceProxyOptions TokenRequest"},
  };
  std::set<std::string> served;
  for (const auto& [version, kinds] : kKindsByVersion) {
    served.insert(version);
    for (const auto kind : absl::StrSplit(kinds, ' '))
      served.insert(absl::StrCat(version, "/", kind));
  }
  return served;
}

}  // namespace coppice::convert
