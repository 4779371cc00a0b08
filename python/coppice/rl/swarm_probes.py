"""Probes of Docker and the mesh, inside the `swarm` environment's machines."""

from ..blocking import Cluster
from .handles import secret_random
from .installed_programs import programs
from .machine_probes import MACHINES, passes, run_everywhere, shell
from .task import Probe, all_of, succeeds

MANAGERS, WORKERS = MACHINES[:3], MACHINES[3:]
_FREE_PORTS = 10_000, 30_000  # Neither a task, Swarm nor Linux chooses these.

tools = programs("docker", "etcd", "etcdctl", "wg", "/usr/sbin/dockerd", "/usr/local/bin/etcdctl")


def mesh_address(machine: str) -> str:
    return f"10.99.0.{1 + MACHINES.index(machine)}"


def docker_runs_on(machine: str) -> Probe:
    """Waits for a boot to end. It leaves Docker's socket alone, as a connection could start it."""
    script = "systemctl is-system-running --wait || true; pidof dockerd"
    return succeeds(shell(script), machine)


def mesh_keys_match(cluster: Cluster) -> bool:
    """Whether every machine has a WireGuard link wg0, which knows the key of every other."""
    script = "wg show wg0 public-key && wg show wg0 peers || true"
    known = [keys.split() for keys in run_everywhere(cluster, script).values()]
    own_keys = {keys[0] for keys in known if keys}
    return len(own_keys) == len(MACHINES) and all(own_keys <= set(keys) for keys in known)


_mesh_carries_pings = passes(
    """for i in 0 1 2 3 4; do
         peer=10.99.0.$((i + 1))
         if test $(hostname) = m$i; then continue; fi
         ip route get $peer | grep ' dev wg0 '
         ping -qc1 -W1 -I wg0 m$i.wg | grep "($peer)"
       done"""
)


def _mesh_carries_data(cluster: Cluster) -> bool:
    """Whether each machine can send each other a few packets' worth, by TCP and by UDP, to a secret
    port, and can connect to etcd's."""
    name, port = (secret_random(cluster).randrange(*ends) for ends in ((0, 1 << 63), _FREE_PORTS))
    listen = f"""mkdir /run/{name}; cd /run/{name}; head -c 4000 /dev/zero >page
                 httpd -f -p {port} >&- 2>&- & echo $! >servers
                 /usr/bin/nc.openbsd -dknul {port} >heard 2>&- & echo $! >>servers
                 for kind in tcp udp; do
                   until grep -q ':{port:04X} ' /proc/net/$kind*; do usleep 2000; done
                 done"""
    send = f"""for peer in {" ".join(map(mesh_address, MACHINES))}; do
                 echo {name} >/dev/udp/$peer/{port}
               done
               for peer in {" ".join(map(mesh_address, MANAGERS))}; do
                 : </dev/tcp/$peer/2379
               done"""
    fetch = f"""for peer in {" ".join(map(mesh_address, MACHINES))}; do
                  wget -Y off -qO- $peer:{port}/page | cmp /run/{name}/page
                done
                exec /usr/bin/bash -ec '{send}'"""
    count = f"""for try in $(seq 20); do
                  test $(grep -c {name} /run/{name}/heard) -lt {len(MACHINES)} || exit 0
                  usleep 50000
                done
                exit 1"""
    try:
        return bool(all_of(passes(listen), passes(fetch), passes(count))(cluster))
    finally:
        cluster.exec(shell(f"kill $(cat /run/{name}/servers); rm -r /run/{name}"), timeout=1)


mesh_is_whole = all_of(mesh_keys_match, _mesh_carries_pings, _mesh_carries_data)
