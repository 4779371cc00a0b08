"""The one machine of an episode's cluster that the agent cannot reach.

No action runs on it, and its network interface is down, except while the task is set up and in the
forks that are judged. So the faults of its links are the task's alone, and no `heal` connects it.
"""

from ..blocking import Cluster

JUDGE = "coppice-judge"
"""Its name, for a probe's `on`. It has the first machine's files, and runs none of its services."""

_ROUTES = "/run/judges-routes"  # The kernel forgets those of an interface that goes down.
_DISCONNECT = f"""if ip link show eth0 | grep -q '[<,]UP[,>]'; then
                    ip route show dev eth0 >{_ROUTES}
                    ip link set eth0 down
                  fi"""
# Frames that waited in the interface may have taught it addresses that no longer hold.
_CONNECT = f"""test -e {_ROUTES} || {{ echo partitioned; exit; }}
               ip link set eth0 up
               for is_indirect in -v ''; do
                 grep $is_indirect ' via ' {_ROUTES} |
                   while read route; do ip route replace $route dev eth0; done
               done
               ip neigh flush dev eth0 >/dev/null"""


def boot(cluster: Cluster) -> None:
    """Requires a cluster that was created with it as its spare. It is left connected."""
    cluster[JUDGE].reboot(rescue=True)
    _run(cluster, f">{_ROUTES}")


def disconnect(cluster: Cluster) -> None:
    _run(cluster, _DISCONNECT)


def connect(copy: Cluster) -> None:
    """A task may also be asked to judge a cluster that is no episode's, and has no such machine."""
    if JUDGE in copy._record.machines and _run(copy, _CONNECT) == "partitioned\n":
        copy.heal(JUDGE)  # Stored episodes of ee228749 and before keep it out by a partition.


def _run(cluster: Cluster, script: str) -> str:
    return cluster[JUDGE].exec(["/run/coppice/sh", "-ec", script]).check().stdout
