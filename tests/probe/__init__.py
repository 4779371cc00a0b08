"""Puts the probe (see main.cc) into a cluster's machines, and starts its kinds of work."""

import json
from collections import Counter
from dataclasses import dataclass

import coppice
from coppice.local import BUILD

PROGRAMS = {"amd64": BUILD / "test/probe-amd64", "riscv64": BUILD / "test/probe"}


def install(cluster: coppice.Cluster) -> None:
    program = PROGRAMS[cluster.arch].read_bytes()
    for machine in cluster.machines:
        machine.write("/usr/local/bin/probe", program, mode=0o755)


def run_everywhere(clusters: coppice.Cluster | coppice.Group, command: str) -> list[str]:
    return [result.check().stdout for result in clusters.exec(command, timeout=600)]


def start_packets(cluster: coppice.Cluster) -> None:
    names = " ".join(map(str, cluster.machines))
    run_everywhere(
        cluster,
        f"""for name in {names}; do
              [ $name != $(uname -n) ] || index=$#
              set -- "$@" $(getent ahostsv4 $name | sed 's/ .*//; q')
            done
            probe packets $index "$@" """,
    )


def assert_packets_arrived_exactly_once(cluster: coppice.Cluster) -> None:
    """Ends the exchange that `start_packets` began, here or in an ancestor."""
    total: Counter[str] = Counter()
    for report in run_everywhere(cluster, "probe settle"):
        total.update(json.loads(report))
    sent, received = total.pop("sent"), total.pop("received")
    assert sent == received > 0, f"{cluster} sent {sent} packets and received {received}"
    assert not any(total.values()), f"{cluster} counted {dict(total)}"


def start_storms(cluster: coppice.Cluster, memory_mib: int) -> None:
    """Has every machine rewrite memory, write with O_DIRECT and send packets, all flat out."""
    first, second = cluster.machines[:2]
    run_everywhere(
        cluster,
        f"""peer={first}; [ $peer != $(uname -n) ] || peer={second}
            probe memory {memory_mib} && probe disk /root/storm 32 &&
            probe flood $(getent ahostsv4 $peer | sed 's/ .*//; q')""",
    )


@dataclass(frozen=True)
class Noise:
    """A file that doesn't compress, in one machine's memory or on its disk."""

    mebibytes: int
    seed: int
    machine: str = "m0"
    folder: str = "/dev/shm"

    @property
    def path(self) -> str:
        return f"{self.folder}/noise-{self.seed}"

    def write(self, cluster: coppice.Cluster) -> None:
        self._run("write", cluster)

    def verify(self, cluster: coppice.Cluster) -> None:
        self._run("verify", cluster)

    def _run(self, mode: str, cluster: coppice.Cluster) -> None:
        command = ["probe", mode, self.path, str(self.mebibytes), str(self.seed)]
        result = cluster[self.machine].exec(command, timeout=60)
        assert (result.exit_code, result.stderr) == (0, ""), f"{cluster}: {result}"
