#!/usr/bin/env bash
# One machine's part in the measurements on thirty hosts. Usage: run.sh etcd|host|client NAME
#
# First, anywhere:
#   make package ENVIRONMENTS="minimal swarm bench/environments/database"
#   coppice init-fleet --dir fleet --hosts h1:7400,...,h30:7400 --etcd e1:7379,e2:7379,e3:7379
# Then unpack the package on each machine, put `fleet` beside it, and run this there as root.
# NAME is the machine's, as given to init-fleet. bench/steps.py reads the hosts' logs afterwards.
set -euo pipefail
export COPPICE_DIR=$PWD/fleet PATH=$PWD/coppice/bin:$PATH
bench=coppice/share/coppice/bench
ulimit -n "$(ulimit -Hn)"

train() {
  python -c 'import coppice; coppice.connect().list().prune(force=True)'
  python $bench/training.py "${@:2}" --wait 30 --tally "$1.tally" --json >"$1.json" 2>"$1.log"
}

case $1 in
etcd)
  coppice etcd --dir etcd --found
  exec coppice etcd --dir etcd --listen 0.0.0.0:7379 --advertise "$2:7379"
  ;;
host)
  COPPICE_LOG=debug exec coppice host --name "$2" --dir host --memory 28GiB \
    --listen 0.0.0.0:7400 --advertise "$2:7400" >>host.log 2>&1
  ;;
client)
  python $bench/vitals.py --every 2 >vitals.jsonl &
  trap 'kill $!' EXIT
  coppice create --paused swarm && sleep 20 # Every host fetches it meanwhile.
  train light --rate 20000 --seconds 2600 --linger 130 --processes 4 --seed 9301
  for each in minimal $bench/environments/database; do coppice create --paused $each; done
  sleep 20
  python $bench/stopped_parents.py --seed 9201 --json >stopped.json
  train mixed --load mixed --rate 18000 --seconds 240 --linger 60 --idle 10 --best --processes 3 --seed 9221
  train high --rate 30000 --seconds 1000 --linger 90 --processes 4 --seed 9211
  # In this one, a host gets SIGTERM after 165 s (see restart_waits.py) and is started again, another
  # is frozen after 230 s, and a third is destroyed after 295 s.
  train faults --rate 20000 --seconds 330 --linger 15 --processes 4 --seed 9311
  ;;
esac
