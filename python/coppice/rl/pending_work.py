"""Probes whether anything in the agent's machines could yet bring a repair into effect.

The judge gives up early only if nothing could. A mistake the other way costs only time, so any
process or service counts unless the start had its like.
"""

import json
import re

from .. import errors
from ..blocking import Cluster
from ..values import Result
from .judge_machine import JUDGE
from .machine_probes import TIMEOUT_S, run, shell

_USUAL = "/run/usual-work.json"  # On the judge's machine.
_MOST_LISTED_BYTES = 1 << 20

# It lists services and processes, and then fails if there is a boot, a shutdown, a job, a timer or
# a process that an action left behind. Late in a shutdown systemctl prints nothing.
_SURVEY = """
systemctl list-units --plain --no-legend --type service --state activating,running |
  awk '{ print "==> /proc/0/cmdline <==\\n" $1 }'
head -c 1000 /proc/[0-9]*/cmdline 2>/dev/null || true
case $(systemctl is-system-running) in running | degraded) ;; *) exit 1; esac
test $(systemctl show --value -p NJobs) = 0
test -z "$(systemctl list-units --no-legend --type timer --state waiting)"
cd /sys/fs/cgroup/system.slice
for command in coppice-agent.service/coppice-command-*; do
  grep -q "/$command$" /proc/self/cgroup || test -z "$(cat $command/cgroup.procs)"
done"""


def remember_as_usual(cluster: Cluster) -> None:
    """For the end of a task's set-up, and again of its fault."""
    usual = _usual(cluster).union(*map(_work, cluster.exec(shell(_SURVEY), timeout=TIMEOUT_S)))
    cluster[JUDGE].write(_USUAL, json.dumps(sorted(usual)))


def time_of_fault(cluster: Cluster) -> str:
    """To the second, in the form of RFC 3339."""
    return run(cluster, JUDGE, f"date -ur {_USUAL} +%FT%TZ || true").strip()


def nothing_is_under_way(cluster: Cluster) -> bool:
    """A machine that is off has nothing in hand."""

    def survey() -> list[Result]:
        return cluster.exec(shell(_SURVEY), timeout=TIMEOUT_S, max_output=_MOST_LISTED_BYTES)

    results, usual = survey(), _usual(cluster)
    if any(isinstance(each.error, errors.MachineDown) for each in results):  # It may have reset.
        results = survey()
    return all(
        isinstance(each.error, errors.MachineDown) or (each.ok and _work(each) <= usual)
        for each in results
    )


def _usual(cluster: Cluster) -> set[str]:
    try:
        return set(json.loads(cluster[JUDGE].read(_USUAL)))
    except errors.FileNotFound:
        return set()


def _work(survey: Result) -> set[str]:
    """Services' names and processes' arguments, without the ids that a restart would change."""
    listed = re.split(r"\n?==> /proc/[0-9]+/cmdline <==\n", survey.stdout)
    return {re.sub("[0-9a-f]{64}|[0-9]+", "#", each.rstrip("\0\n ")) for each in listed}
