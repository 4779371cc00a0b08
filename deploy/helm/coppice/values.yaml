# Required. What `make image` built, in a registry that the nodes can reach.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# The Secret whose key fleet.tar.gz has the folder that `coppice init-fleet` made.
secret: coppice-fleet

etcd:
  members: 3  # As many as `init-fleet` was given. Changing it later adds no member.
  storage: 20Gi
  storageClass: ""
  resources:
    requests: {cpu: "1", memory: 2Gi}
  nodeSelector: {}
  tolerations: []

hosts:
  count: 3  # Before you lower it, drain the hosts with the highest numbers.
  threads: 8
  memory: 28GiB  # Each one's budget. Keep it below the container's limit.
  options: []  # More for `coppice host`, such as --outside=public.
  env: []
  storage: 80Gi
  storageClass: ""
  resources:
    requests: {cpu: "8", memory: 32Gi}
    limits: {memory: 32Gi}
  # A host that is told to stop hands its clusters over, and saves any last copies.
  terminationGracePeriodSeconds: 900
  nodeSelector: {}
  tolerations: []
