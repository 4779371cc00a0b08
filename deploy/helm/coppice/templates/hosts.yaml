{{- $it := dict "root" . "role" "host" "values" .Values.hosts -}}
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
  replicas: {{ .Values.hosts.count }}
  {{- include "coppice.set" $it | nindent 2 }}
  template:
    metadata:
      labels: {{- include "coppice.labels" $it | nindent 8 }}
    spec:
      {{- include "coppice.pod" $it | nindent 6 }}
      terminationGracePeriodSeconds: {{ .Values.hosts.terminationGracePeriodSeconds }}
      containers:
        - name: host
          {{- include "coppice.container" $it | nindent 10 }}
          env:
            {{- include "coppice.env" $it | nindent 12 }}
            {{- with .Values.hosts.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          args:
            - host
            - --dir=/data/host
            - --name=$(POD)
            - --listen=0.0.0.0:7400
            - --advertise={{ include "coppice.address" $it }}:7400
            - --web=0.0.0.0:7401
            - --threads={{ .Values.hosts.threads }}
            - --memory={{ .Values.hosts.memory }}
            {{- range .Values.hosts.options }}
            - {{ . | quote }}
            {{- end }}
          ports:
            - {name: api, containerPort: 7400}
            - {name: web, containerPort: 7401}
          readinessProbe:
            tcpSocket: {port: api}
