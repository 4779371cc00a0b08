#!/usr/bin/env bash
# One machine's part in the second measurement on thirty hosts. Prepare the machines as for run.sh,
# and put this folder and `tests` beside the package. Usage, as root:
#
#   run-again.sh etcd|host NAME FOLDER   Runs a member or a host, with its data in FOLDER.
#   run-again.sh meter                   Prints the kernel's counters every 10 s, for time_table.py.
#   run-again.sh light|stopped|burst|beside-cuts|history    One load, on a client.
#   run-again.sh turn SECONDS SEED       The light load for so long, to compare builds by turns.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
bench=$PWD/coppice/share/coppice/bench
export COPPICE_DIR=$PWD/fleet PATH=$PWD/coppice/bin:$PATH PYTHONPATH=$bench:$PWD/tests
ulimit -n "$(ulimit -Hn)"

train() {
  python "$bench/training.py" "${@:2}" --wait 30 --tally "$1.tally" --json >"$1.json" 2>"$1.log"
}

case $1 in
etcd)
  [[ -d $3/etcd ]] || coppice etcd --dir "$3/etcd" --found
  exec coppice etcd --dir "$3/etcd" --listen 0.0.0.0:7379 --advertise "$2:7379" >>etcd.log 2>&1
  ;;
host)
  COPPICE_LOG=debug exec coppice host --dir "$3/host" --memory 28GiB \
    --listen 0.0.0.0:7400 --advertise "$2:7400" >>host.log 2>&1
  ;;
meter)
  while :; do
    sent=$(awk '/:/ && $1 != "lo:" && $10 > most { most = $10 } END { printf "%.0f", most }' /proc/net/dev)
    echo "$(date +%s) $sent $(awk '/MemAvailable/ { print $2 }' /proc/meminfo) $(head -1 /proc/stat)"
    sleep 10
  done
  ;;
light)
  python "$bench/vitals.py" --every 2 >vitals.jsonl &
  trap 'kill $!' EXIT
  coppice create --paused swarm && sleep 20 # Every host fetches it meanwhile.
  train light --rate 20000 --seconds 2600 --linger 130 --processes 4 --seed 9301
  ;;
turn)
  coppice create --paused swarm && sleep 20
  train light --rate 20000 --seconds "$2" --linger 130 --processes 4 --seed "$3"
  ;;
stopped) python "$bench/stopped_parents.py" --seed 9201 --json >stopped.json ;;
burst) python "$here/wide_burst.py" 3 >burst.jsonl ;;
# Power is cut during these two. Run them apart: the first gives commands to the other's clusters.
beside-cuts) train beside-cuts --rate 20000 --seconds 200 --linger 30 --processes 4 --seed 9311 ;;
history)
  python -m history load history.record --fleet --seconds 220 --seed 9312 >history-load.txt 2>&1 || true
  python -m history audit history.record >history-audit.txt 2>&1
  ;;
esac
