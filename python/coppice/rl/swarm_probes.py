"""Probes of Docker and the mesh, inside the `swarm` environment's machines."""

from ..blocking import Cluster
from .installed_programs import programs
from .machine_probes import MACHINES, passes, run_everywhere, shell
from .task import Probe, all_of, any_of, succeeds

MANAGERS, WORKERS = MACHINES[:3], MACHINES[3:]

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
    """read own </proc/sys/kernel/hostname
       for i in 0 1 2 3 4; do
         peer=10.99.0.$((i + 1))
         if test $own = m$i; then continue; fi
         route=$(ip route get $peer)
         pinged=$(ping -qc1 -s1300 -W1 -I wg0 m$i.wg)
         case $route in *' dev wg0 '*) ;; *) exit 1; esac
         case $pinged in *"($peer)"*) ;; *) exit 1; esac
       done"""
)

# Two peers that begin a handshake at the same instant both fail, and WireGuard's retries, 5 s
# apart, often meet again. So here only one of each pair calls, and just before its timer would.
_mesh_shakes_hands = succeeds(
    shell(
        """for i in $(seq $(($(hostname | tr -d m) + 2)) 5); do
             /usr/bin/ping -qc1 -i0.05 -w11 -I wg0 10.99.0.$i &
           done
           wait"""
    )
)

# etcd is all that listens on the mesh, and a sound firewall may close the other ports. It hangs up
# on what is not TLS, which shows that data got through.
_mesh_carries_tcp = passes(
    f"""exec /usr/bin/bash -ec 'for peer in {" ".join(map(mesh_address, MANAGERS))}; do
          {{ printf "%1300s" >&0; read || true; }} <>/dev/tcp/$peer/2379
        done'"""
)

mesh_is_whole = all_of(
    mesh_keys_match,
    any_of(_mesh_carries_pings, all_of(_mesh_shakes_hands, _mesh_carries_pings)),
    _mesh_carries_tcp,
)
