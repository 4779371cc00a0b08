# A current Kubernetes

**Decision:** `coppice-kubernetes` stays a package that only our image builder knows, but holds conda-forge's Kubernetes 1.34.3 for amd64, and four add-ons compiled from Go modules.
**Forty-eight stepped siblings installed a chart and ended with one digest**, for 6.4 CPU seconds each.
The emulator needed no change. [The manual](../docs/performance.md#kubernetes) has the costs, and [the earlier entry](kubernetes.md) those of [1.20](experiments/kubernetes-1.20.txt).

## The problem

Kubernetes 1.20 refused a `batch/v1` CronJob, `autoscaling/v2`, and any chart with a recent `kubeVersion`. It had no storage class, ingress or metrics, and our own DNS server.
We could reach Debian, conda-forge and Go modules, but no registry of images.

## Where the programs come from

| | taken | passed over |
|---|---|---|
| Kubernetes, Helm, Traefik, Go | conda-forge, by SHA-256 | Compiling `k8s.io/kubernetes`, whose module cannot be required as it is. |
| containerd, crun, etcd, CNI plugins | Debian, which signs them. They follow the suite, like every package of a guest. | conda-forge's etcd is 3.4, and it has no containerd. |
| The pause program | Debian's `catatonit -P` | Compiling `pause.c`. |
| CoreDNS, metrics-server, local-path-provisioner, crictl | One Go module, by `go.sum`: 93 s on six cores, 7.7 CPU minutes | conda-forge's CoreDNS is of 2021 (*not tried*). A module each would compile client-go four times (*not tried*). |

The four ask for three versions of the `k8s.io` libraries, one of them a release candidate. They all compile with 0.34.3, the cluster's own.

The machines run at 4 GHz. We chose that by argument: charts' probes time out after a second, and a stepped command leaves the other machines less time to idle in.

## Pods that always pull

A chart with the tag `latest` could never start, since machines reach no registry. A registry inside the cluster would be one more daemon to idle, and each fork would pull into pages of its own (*not built*).
A MutatingAdmissionPolicy rewrites the pod's policy inside the API server, and leaves the Deployment as its author wrote it. It is beta in 1.34, so its gate is on.

## What went wrong

- **The control plane's images lacked the dynamic loader.** The scheduler and the controller manager are position-independent and need no library, so `ldd` calls them statically linked.
- **Making images in `/run` took the engine to 9 GB.** Each program was in tmpfs twice, in containerd twice and in the page cache, on each machine. Hard links on the disk, and dropping the cache after each image,
  got the boot through a budget of 8 GiB, but it filled that. We have not measured the peak without a limit.
- **kubeadm no longer starts a certificate on its authority's first day**, so the host's kubectl would have refused a server from 2030. The set-up signs that one certificate itself.
- CoreDNS exits if `forward` finds no name server. With patches configured, `kubeadm --print-manifest` leaves out a newline after `---`.
- `kubeadm join` returns before the node exists, so `kubectl wait node --all` once passed with four nodes.
- Waiting for the first metrics inside a readiness entry of six kubectl commands took 113 s. An entry of its own that sleeps took 19 s, and the commands 3 s.

## The first create

All once, on six cores of a machine whose load was 10 to 85 on 32.

| | seconds |
|---|---|
| Downloading and compiling | 130 |
| The disk image | 63 |
| The boot, at a load of 60 to 80 and in 8 GiB | 639, and 15.6 CPU minutes |
| … making container images | 315; and 133 at a load of 10 to 16 in 12 GiB |

After a power cut of all five machines, the shop answered 18 guest seconds after the last had booted, with its order intact. That whole trial took 289 CPU seconds (n = 1).

## Left open

Each machine still makes its own images, which is a third to a half of the boot and most of its memory. Importing them once, while the disk image is configured, would share their pages from the start. We rejected
linking the programs into containerd's snapshots behind its back: it costs nothing, but an exported image would be empty. Nothing enforces a NetworkPolicy.
