#!/bin/bash
# Compiles Kubernetes 1.20.2 for the guests, and packs it as a Debian package. It uses no network.
#
# Usage: build.sh ARCHITECTURE OUTPUT
#
# ARCHITECTURE is Debian's name for the guests'. The current folder must hold Debian's source
# package, the .deb files of the Go compiler and of two Go libraries, kubernetes.patch and
# cluster_dns.go. The image builder (guest/image/kubernetes_package.cc) puts them there.
set -euo pipefail
architecture=$1
output=$2
work=$PWD
tree=$work/go/src/k8s.io/kubernetes

unpack() {
  for deb in *.deb; do dpkg-deb --extract "$deb" tools; done
  mkdir -p "${tree%/*}"
  dpkg-source --no-copy --extract kubernetes_*.dsc "$tree" &>unpack.log || { cat unpack.log; false; }
  patch --directory "$tree" --strip 1 <kubernetes.patch
  install -D -m 644 cluster_dns.go "$tree/cmd/cluster-dns/main.go"
  # The vendored versions of these depend on how older Go releases laid out a map.
  for library in github.com/modern-go/reflect2 github.com/json-iterator/go; do
    rm -r "$tree/vendor/$library"
    cp -rL "tools/usr/share/gocode/src/$library" "$tree/vendor/$library"
    rm -f "$tree/vendor/$library"/go.{mod,sum}
  done
}

# The API server needs this generated file, which the source package leaves out.
generate_openapi() {
  local packages
  packages=$(grep -rl --include='*.go' '+k8s:openapi-gen=' cmd pkg plugin staging/src |
    grep -vE 'code-generator|sample-apiserver|testdata' |
    sed 's#/[^/]*$##; s#^staging/src#vendor#; s#^#k8s.io/kubernetes/#' | sort -u | paste -sd,)
  go run ./vendor/k8s.io/kube-openapi/cmd/openapi-gen --input-dirs "$packages" \
    --output-package k8s.io/kubernetes/pkg/generated/openapi --output-file-base zz_generated.openapi \
    --go-header-file vendor/k8s.io/code-generator/hack/boilerplate.go.txt --report-filename /dev/null
}

compile() {
  local flags="-s -w -buildid=" bin=$work/package/usr/bin
  for package in component-base/version client-go/pkg/version; do
    for variable in gitVersion=v1.20.2 gitMajor=1 gitMinor=20; do
      flags+=" -X k8s.io/kubernetes/vendor/k8s.io/$package.$variable"
    done
  done
  GOARCH=$architecture GORISCV64=rva22u64 go build -trimpath -tags providerless,dockerless \
    -ldflags "$flags" -o "$bin/" ./cmd/{kubeadm,kubectl,kubelet,cluster-dns} \
    ./cmd/kube-{apiserver,controller-manager,proxy,scheduler}
  "$c_compiler" -Os -static -s -o "$bin/pause" build/pause/linux/pause.c
}

pack() {
  install -D -m 644 /dev/stdin package/DEBIAN/control <<END
Package: coppice-kubernetes
Version: 1.20.2
Architecture: $architecture
Maintainer: Coppice
Description: Kubernetes's servers and clients, compiled from Debian 12's source package
END
  # With the release's date on its files, the package is the same bytes wherever it is built.
  SOURCE_DATE_EPOCH=$(date -ud 2021-01-13 +%s) \
    dpkg-deb --root-owner-group -Zzstd -z3 --build package "$output"
}

require() {
  command -v "$1" >/dev/null && return
  echo "compiling Kubernetes needs $1, which this host lacks. Install Debian's $2" >&2
  exit 1
}

main() {
  require dpkg-source dpkg-dev
  c_compiler=$(dpkg-architecture -a"$architecture" -qDEB_HOST_GNU_TYPE 2>/dev/null)-gcc
  require "$c_compiler" "crossbuild-essential-$architecture"
  unpack

  # Go's module mode refuses this tree, so it is built in a GOPATH. The user's settings are ignored.
  unset "${!GO@}"
  GOROOT=$(echo "$work"/tools/usr/lib/go-*)
  export GOROOT GOPATH=$work/go GOCACHE=$work/cache GOTMPDIR=$work PATH=$GOROOT/bin:$PATH
  export GO111MODULE=off GOENV=off GOPROXY=off GOTOOLCHAIN=local CGO_ENABLED=0
  (cd "$tree" && generate_openapi && compile)
  pack
}

# The image builder gives this script a process group of its own, and SIGTERM if the builder dies.
trap 'trap - TERM; kill 0' TERM
umask 022
export LC_ALL=C
main >&2 &
wait $!
