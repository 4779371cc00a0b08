"""The one machine of an episode's cluster that the agent cannot reach.

No action runs on it, and it drops every frame, except while the task is set up and in the
forks that are judged. So the faults of its links are the task's alone, and no `heal` connects it.
"""

from ..blocking import Cluster

JUDGE = "coppice-judge"
"""Its name, for a probe's `on`. It has the first machine's files, and runs none of its services."""

_LAST_VERSION_PARTITIONED = 4
_IS_FILTERED = "/run/judge-is-filtered"
_DISCONNECT = f"""grep -q yes {_IS_FILTERED} && exit
                  printf '%s\\n' 'qdisc add dev eth0 clsact' \\
                    'filter add dev eth0 ingress matchall action drop' \\
                    'filter add dev eth0 egress matchall action drop' | /usr/sbin/tc -batch -
                  echo yes >{_IS_FILTERED}"""
# It has heard no ARP meanwhile, and the agent may have moved an address to another machine.
_CONNECT = f"""ip neigh flush dev eth0 >/dev/null
               test -e {_IS_FILTERED} || {{ echo partitioned; exit; }}
               grep -q no {_IS_FILTERED} || /usr/sbin/tc qdisc del dev eth0 clsact
               echo no >{_IS_FILTERED}"""
# A rescue boot loads no module by itself.
_PREPARE = f"/usr/sbin/modprobe -a sch_ingress cls_matchall act_gact; echo no >{_IS_FILTERED}"
# A probe must run here as it does on the other machines. But in a rescue boot /run/coppice is first
# in PATH, and its `sh` is BusyBox, whose own programs hide the disk's. Nor has systemd filled /dev.
_BE_LIKE_THE_OTHERS = f"""ln -sfn /proc/self/fd /dev/fd
                          ln -sf /proc/self/fd/0 /dev/stdin
                          ln -sf /proc/self/fd/1 /dev/stdout
                          ln -sf /proc/self/fd/2 /dev/stderr
                          mkdir -p /dev/shm
                          mount -t tmpfs -o mode=1777 shm /dev/shm
                          echo 127.0.1.1 {JUDGE} >>/etc/hosts
                          mount -o remount,rw /run/coppice
                          test ! -x /bin/sh || ln -sf /bin/sh /run/coppice/sh"""


def boot(cluster: Cluster) -> None:
    """Requires a cluster that was created with it as its spare. It is left connected."""
    cluster[JUDGE].reboot(rescue=True)
    _run(cluster, f"{_PREPARE}\n{_BE_LIKE_THE_OTHERS}")


def disconnect(cluster: Cluster) -> None:
    _run(cluster, _DISCONNECT)


def connect(copy: Cluster) -> None:
    """A task may also be asked to judge a cluster that is no episode's, and has no such machine."""
    if JUDGE in copy._record.machines and _run(copy, _CONNECT) == "partitioned\n":
        copy.heal(JUDGE)  # Stored episodes of ee228749 and before keep it out by a partition.


def is_partitioned(cluster: Cluster) -> bool:
    """Whether it is kept out by a partition, as in a stored episode of ee228749 or before."""
    may_be = cluster.machine_version <= _LAST_VERSION_PARTITIONED and JUDGE in cluster.machines
    return may_be and _run(cluster, f"test -e {_IS_FILTERED} || echo yes") == "yes\n"


def _run(cluster: Cluster, script: str) -> str:
    return cluster[JUDGE].exec(["/run/coppice/sh", "-ec", script]).check().stdout
