#!/bin/bash
# Packs Kubernetes, Helm and the cluster's add-ons as a Debian package for amd64.
#
# Usage: build.sh OUTPUT
#
# It runs in a folder that holds this one's files (guest/image/kubernetes_package.cc). conda.sha256
# pins what comes from conda-forge. go.sum pins the add-ons that are compiled, because neither
# conda-forge nor Debian has a current build of them.
set -euo pipefail
output=$1
work=$PWD
bin=$work/package/usr/bin

# Nothing is installed, so no package's script runs before its hash is checked.
download() {
  local specs
  mapfile -t specs < <(sed -E 's/.*  (.*)-(.*)-(.*)\.conda/\1==\2=\3/' conda.sha256)
  CONDA_PKGS_DIRS=$work/downloads micromamba create --quiet --yes --download-only --no-deps \
    --root-prefix "$work/mamba" --prefix "$work/unused" --platform linux-64 \
    --override-channels --channel conda-forge "${specs[@]}"
  for archive in $(find downloads -name '*.conda'); do
    ln -s "$archive" .
    ln -s "${archive%.conda}" "$(basename "${archive%-*-*}")"
  done
  sha256sum --check --quiet conda.sha256
}

copy() {
  install -D -t "$bin" kubernetes-client/bin/kubectl kubernetes-helm/bin/helm \
    kubernetes-node/bin/{kubeadm,kubelet,kube-proxy} \
    kubernetes-server/bin/kube-{apiserver,controller-manager,scheduler}
  install --strip traefik/bin/traefik "$bin"
}

# The user's settings say where modules come from, and nothing else.
compile() {
  install -D -t addons go.mod go.sum
  install -D -t addons/coredns coredns.go
  GOROOT=$work/go/go GOPATH=$work/gopath GOMODCACHE=$work/modules GOCACHE=$work/cache GOTMPDIR=$work \
    GOFLAGS=-modcacherw GOWORK=off GOTOOLCHAIN=local GOOS=linux GOARCH=amd64 GOAMD64=v1 CGO_ENABLED=0 \
    go/bin/go -C addons build -trimpath -buildvcs=false -gcflags all=-dwarf=false \
    -ldflags '-s -w -buildid=' -o "$bin/" tool
  mv "$bin/cmd" "$bin/kube-network-policies"
}

pack() {
  install -D -m 644 /dev/stdin package/DEBIAN/control <<END
Package: coppice-kubernetes
Version: $(sed -nE 's/.*kubernetes-server-(.*)-.*/\1/p' conda.sha256)
Architecture: amd64
Maintainer: Coppice
Description: Kubernetes's servers and clients, Helm, and a cluster's usual add-ons
END
  # With the release's date on its files, the package is the same bytes wherever it is built.
  SOURCE_DATE_EPOCH=$(date -ud 2025-12-11 +%s) \
    dpkg-deb --root-owner-group -Zzstd -z1 --build package "$output"
}

main() {
  if ! command -v micromamba >/dev/null; then
    echo "Kubernetes comes from conda-forge, and this host lacks micromamba. Put it on the host's PATH"
    exit 1
  fi
  download
  copy
  compile
  pack
}

# The image builder gives this script a process group of its own, and SIGTERM if the builder dies.
trap 'trap - TERM; kill 0' TERM
umask 022
export LC_ALL=C
main >&2 &
wait $!
