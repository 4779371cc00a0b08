"""What a hostile guest may do to its neighbours. tests/test_neighbours.py uses these too."""

import coppice
from coppice.local import BUILD

# Each runs on every machine of a cluster, for ever.
ATTACKS = {
    "fork-bomb": "exec bash -c 'bomb() { bomb | bomb & }; while :; do bomb; done'",
    "packet-flood": "for m in m0 m1; do probe flood $(getent ahostsv4 $m | sed 's/ .*//; q'); done",
    "console-flood": "yes > /dev/console",
    "new-code": "probe code",
    "full-memory": "for i in $(seq 999); do probe write /dev/shm/$i 64 $i$$ || break; done; "
    "while :; do probe memory 64; done",
    "full-disk": "while :; do probe write /root/$((i += 1)) 64 $i$$ || rm /root/1*; done",
}


def arm(cluster: coppice.Cluster) -> None:
    name = "probe-amd64" if cluster.arch == "amd64" else "probe"
    program = (BUILD / "test" / name).read_bytes()
    for machine in cluster.machines:
        machine.write("/usr/local/bin/probe", program, mode=0o755)


def launch(name: str, armed: coppice.Cluster, copies: int = 1) -> coppice.Group:
    """Returns live copies that attack. `armed` is stepped, and stays as it is."""
    with armed.fork(1) as lit:
        # No two machines write the same bytes, which the host would keep only once.
        attack = ATTACKS[name].replace("$$", "$(od -An -N4 -tu4 /dev/urandom | tr -d ' ')")
        for result in lit.exec(f"(sleep 0.5; {attack}) < /dev/null > /dev/null 2> /dev/console &"):
            result.check()
        return lit[0].fork(copies, clock="live", reseed=True)
