{{/* These take a dict of the chart's `root`, a `role` (etcd or host), and that role's `values`. */}}

{{- define "coppice.name" -}}
{{ .root.Release.Name }}-{{ .role }}
{{- end }}

{{- define "coppice.labels" -}}
app.kubernetes.io/name: coppice
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{/* The pod's own name in DNS. Kubernetes fills in $(POD). */}}
{{- define "coppice.address" -}}
$(POD).{{ include "coppice.name" . }}.{{ .root.Release.Namespace }}.svc
{{- end }}

{{/* Servers must find each other before any of them is ready. */}}
{{- define "coppice.service" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ include "coppice.name" . }}
  labels: {{- include "coppice.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "coppice.labels" . | nindent 4 }}
{{- end }}

{{/* All of a StatefulSet's spec but its replicas and the rest of its pod. */}}
{{- define "coppice.set" -}}
serviceName: {{ include "coppice.name" . }}
podManagementPolicy: Parallel
# A pod is ready before it has caught up, so Kubernetes cannot tell when the next may restart.
updateStrategy: {type: OnDelete}
selector:
  matchLabels: {{- include "coppice.labels" . | nindent 4 }}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with .values.storageClass }}
      storageClassName: {{ . | quote }}
      {{- end }}
      resources:
        requests: {storage: {{ .values.storage | quote }}}
{{- end }}

{{- define "coppice.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false  # Their variables would begin with COPPICE_.
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ merge (dict "kubernetes.io/arch" "amd64") .values.nodeSelector | toJson }}
tolerations: {{ toJson .values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
# Two on one node would be lost together, though their copies count as two.
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "coppice.labels" . | nindent 12 }}
volumes:
  - name: secret
    secret: {secretName: {{ .root.Values.secret | quote }}}
  - name: fleet
    emptyDir: {medium: Memory}
  - name: tmp
    emptyDir: {}
initContainers:
  - name: unpack
    {{- include "coppice.container" . | nindent 4 }}
    command: [sh, -ec, "mkdir -p $COPPICE_DIR; tar -xzf /secret/fleet.tar.gz -C $COPPICE_DIR"]
    env: {{- include "coppice.env" . | nindent 6 }}
{{- end }}

{{- define "coppice.container" -}}
image: {{ required "Set `image` to Coppice's image in your registry." .root.Values.image | quote }}
imagePullPolicy: {{ .root.Values.imagePullPolicy }}
resources: {{ toJson .values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: secret, mountPath: /secret, readOnly: true}
  - {name: fleet, mountPath: /run/coppice}
  - {name: tmp, mountPath: /tmp}
  - {name: data, mountPath: /data}
{{- end }}

{{- define "coppice.env" -}}
- {name: COPPICE_DIR, value: /run/coppice/fleet}
- {name: COPPICE_CACHE, value: /data/cache}
- name: POD
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
{{- end }}

{{- define "coppice.disruptions" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "coppice.name" . }}
  labels: {{- include "coppice.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "coppice.labels" . | nindent 6 }}
{{- end }}
