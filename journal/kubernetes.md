# Kubernetes, as a package of the image

**Decision:** the image builder compiles Kubernetes 1.20.2 from Debian's source into one more package, `coppice-kubernetes`, and the environment is an ordinary folder that names it.
**From an empty cache, the first create took 460 s** on six busy cores, and 20 CPU minutes (n = 1). Later ones take 4 to 8 s.
**An idle cluster costs 0.20 to 0.24 of a core, and a sibling 660 to 690 MiB after five minutes.** That is about 2.8 and 2.5 times a Swarm.

## The problem

Kubernetes publishes no riscv64 binaries, and Debian ships only `kubectl`. The Debian mirror is the one source that building an image may use, and Debian 12's source
package is the last that still holds the servers. So the version is 1.20.2, and something has to compile it. A newer release could not be obtained, and none was tried.

## Where the compiling goes

We chose by argument, and built only the last of these.

| | |
|---|---|
| `make` writes the programs into the environment's folder | Everyone would wait two minutes more for a first build, Kubernetes or not. The folder would hold 180 MB, which a host hashes at each create. |
| A `build` key in `environment.toml` runs a script on the host | A host reads folders that clients send, and must never run what is in them. |
| A package that only our image builder knows | The image's name already keys every cache, and can be worked out without building anything. So a package that holds the booted cut needs no compiler. The five machines share the programs' disk pages. |

The recipe's hash enters an image's name only if the image has that package, so no other environment's key changed. A user's own binaries need no mechanism: `files` puts them
in `/usr/local/bin`, which comes first in `PATH`. That was tried once, with a separate build of 1.20.2. Copying them into five machines took 28 s.

## What had to be changed

- Go's module mode refuses Debian's tree, so it is built in a GOPATH, and `openapi-gen` is run by hand. Two vendored JSON libraries are known to crash on a recent Go, and Debian 13's replace them.
- Two patches to the kubelet come from a first trial. There a drain took 54 s without one and 4.5 s with it, and the other removed 75% of the kubelet's idle work.
  With slower probes, no leader election and timer slack, the trial's idle cluster fell from 309 to 118 million guest instructions a second. We did not measure those again.
- Debian has no CoreDNS, and no pod network. The DNS server is a hundred lines of Go, and the network is the bridge plugin with static routes.
- Guests live in 2030, so the host's `kubectl` would refuse their certificates as not yet valid. kubeadm starts each certificate on its authority's first day, so the set-up makes an authority that dates from 2020.
- The controller manager's `allocate-node-cidrs` is off, since it would give each node a range that the static routes do not use.

## What went wrong

- The kubelet's containers get no default `PATH`, so an image without one cannot start. `kubeadm init` then waits four minutes, and the reason is only in containerd's log. The set-up now quotes that log.
- An interrupted create left the Go compiler running. The script was to get SIGTERM when the builder died, but a host's children inherit that signal blocked.
- In one boot the controller manager restarted once, because it gives up on an API server that is still starting. The set-up waits for conditions and never for a fixed time, so that only cost time.

## Left open

Most of a boot is one machine's work, so more cores do not shorten it: making the container images takes 95 to 125 s, and `kubeadm init` 65 to 80. Making the images on the host would save the first.
After a power cut of all five machines, the API answered in 78 guest seconds and the shop in 115, with its order intact (n = 1). A judge that reboots machines will pay that.
