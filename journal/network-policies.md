# Network policies and load balancers that idle at nearly nothing

The bundled Kubernetes accepted a NetworkPolicy and ignored it, so a benchmark's oracle passed with its fault in place.
It now runs kube-network-policies, as kind does, and a script gives LoadBalancer services an address. Together they run 0.7 million instructions in an idle second, of about 155 million.

## Policies

Only the chosen component was run. The others were judged from memory of their designs.

| option | judgement |
|---|---|
| Calico or Cilium | They replace the pod network, and are several busy programs on each node. |
| kube-router, as in k3s | It rewrites iptables and ipsets for every pod, also with no policy, and again every few minutes. |
| **kube-network-policies 0.8** | It queues only the first packets of pods that a policy selects. Its one timer fires every 30 s. Version 1.2 needs a newer Go than the recipe pins. |

Upstream runs it as a DaemonSet. That would add five pods, each with a shim, a pause container and the kubelet's measuring, and five more things for every judge to look at. So it is a systemd service.
It reads only a pod's credentials, so the service fetches a service account's token with the kubelet's credentials, and puts it where a pod would have it. That also works after `kubeadm reset` and `join`.

containerd 1.7 has NRI off, so the program learns of a pod's address from the API server, a moment after the pod starts.

## Load balancers

kube-proxy already serves any address in a Service's status, on every node. So only the allocation was missing. MetalLB would bring CRDs and a webhook, and an admission policy cannot write a status.
The script watches with `kubectl`, and derives the address from the cluster address, so it keeps no state and cannot give one out twice.

## The idle cost

This is each unit's `cpu.stat` over 130 idle guest seconds, at 4 instructions a nanosecond, before the other tuning of idle Kubernetes in this release. That stretch has one of Go's forced collections.

| | million instructions a second |
|---|---|
| kube-network-policies, on each of five nodes | 0.112 to 0.116 |
| the script for load balancers, on `m0` | 0.135 |
| all services and pods of the five nodes | 155 |

The API server's share of the 16 further watches is in the last row, and was not measured apart. Each kube-network-policies has 42 MB resident, mostly its program, which siblings share.
