# shellcheck shell=bash
# Sourced by the scripts that build Go programs. `use_go FOLDER` has Go keep everything in that
# folder, and unpacks a Go there if this machine's is missing or too old.
use_go() {
  export GOTOOLCHAIN=auto GOPATH=$1/go GOMODCACHE=$1/modules GOCACHE=$1/objects
  export CGO_ENABLED=0 GOWORK=off GOFLAGS='-modcacherw -buildvcs=false'
  # Any Go since 1.21 fetches a newer one if need be. Debian 12's is older, so 13's is used.
  if [[ -z $(go env GOTOOLCHAIN 2>/dev/null) ]]; then
    "$(dirname "${BASH_SOURCE[0]}")/debian-13-files" golang-1.24-go |
      tar -x -C "$1" ./usr/lib/go-1.24 ./usr/share/go-1.24
    PATH=$1/usr/lib/go-1.24/bin:$PATH
    GOTOOLCHAIN=go1.26.8
    unset GOROOT
  fi
}
