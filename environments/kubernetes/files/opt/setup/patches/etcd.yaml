# Each probe is a new connection, and frequent ones keep an idle cluster busy.
spec:
  containers:
    - name: etcd
      livenessProbe: {periodSeconds: 60}
      readinessProbe: {periodSeconds: 10}
