{{- $it := dict "root" . "role" "etcd" "values" .Values.etcd -}}
{{ include "coppice.service" $it }}
---
{{ include "coppice.disruptions" $it }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "coppice.name" $it }}
  labels: {{- include "coppice.labels" $it | nindent 4 }}
spec:
  replicas: {{ .Values.etcd.members }}
  {{- include "coppice.set" $it | nindent 2 }}
  template:
    metadata:
      labels: {{- include "coppice.labels" $it | nindent 8 }}
    spec:
      {{- include "coppice.pod" $it | nindent 6 }}
      containers:
        - name: etcd
          {{- include "coppice.container" $it | nindent 10 }}
          env: {{- include "coppice.env" $it | nindent 12 }}
          args:
            - etcd
            - --dir=/data/etcd
            - --listen=0.0.0.0:7379
            - --advertise={{ include "coppice.address" $it }}:7379
          readinessProbe:
            tcpSocket: {port: 7379}
