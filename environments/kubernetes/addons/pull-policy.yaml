# Machines reach no registry, so a pod that always pulls its image could never start. That is the
# default for the tag `latest`. Such a pod uses the image that its node has.
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicy
metadata: {name: use-loaded-images}
spec:
  matchConstraints:
    resourceRules: [{apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}]
  failurePolicy: Ignore
  reinvocationPolicy: IfNeeded
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >
          object.spec.containers.transformList(i, c, c.imagePullPolicy == "Always", JSONPatch{
            op: "replace", path: "/spec/containers/%d/imagePullPolicy".format([i]), value: "IfNotPresent"})
    - patchType: JSONPatch
      jsonPatch:
        expression: >
          object.spec.?initContainers.orValue([]).transformList(i, c, c.imagePullPolicy == "Always", JSONPatch{
            op: "replace", path: "/spec/initContainers/%d/imagePullPolicy".format([i]), value: "IfNotPresent"})
---
apiVersion: admissionregistration.k8s.io/v1beta1
kind: MutatingAdmissionPolicyBinding
metadata: {name: use-loaded-images}
spec: {policyName: use-loaded-images}
