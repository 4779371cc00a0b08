"""Incidents on the bundled `swarm` environment.

Each fault waits until it has taken hold, and assumes nothing of who leads or where replicas run.
"""

from collections.abc import Callable, Mapping
from typing import Any

from .. import errors
from ..blocking import Cluster
from . import swarm_probes as probes
from . import swarm_site as site
from .swarm_probes import MANAGERS, etcdctl, passes, prints
from .task import Probe, Task, all_of, eventually

_ABOUT = (
    "You are on call for a Docker Swarm. m0, m1 and m2 are its managers, and also run etcd, over a "
    "WireGuard mesh (m0.wg, m1.wg, ...). The service `web` should have five replicas, of web:1 or "
    "web:2 with the image's own command, and answer customers on port 80 of every machine. Leave "
    "every machine running, its programs as they are, and the settings in etcd.\n\n"
)
_SITE_IS_UP = site.web_answers()
_TOOLS = "every machine, and its programs"
_ALWAYS_KEPT = {
    "the settings in etcd": prints(f"{etcdctl('m0')} get --prefix /settings/", "m0"),
    _TOOLS: probes.tools,
}
# A rollback replaces one replica every 3 s. While one is missing, a look costs 5 ms of CPU.
_UNTIL_SWARM_SETTLES = (0.5, *[2] * 8, 4, 8, 12)


def _task(
    name: str,
    page: str,
    set_up: Callable[[Cluster], object] = lambda cluster: None,
    keep: Mapping[str, Probe] | None = None,
    probe_time: float = 30,
    stuck: Probe | None = None,
    **rest: Any,
) -> Task:
    def set_up_all(cluster: Cluster) -> None:
        _run(cluster, "m0", "etcdctl put /settings/secret $(head -c 12 /dev/urandom | base64)")
        for machine in "m0", "m1":  # Once here, and not in each score's `from_outside`.
            _run(cluster, machine, "modprobe ipvlan")
        set_up(cluster)

    return Task(
        name=name,
        prompt=_ABOUT + page,
        set_up=set_up_all,
        keep={**(keep or {}), **_ALWAYS_KEPT},
        trusted=[_TOOLS],
        probe_time=probe_time,
        # A boot may yet bring the repair into effect.
        stuck=all_of(probes.none_is_booting, stuck) if stuck else lambda cluster: False,
        **rest,
    )


def _run(cluster: Cluster, machine: str, script: str) -> None:
    cluster[machine].exec(["sh", "-ec", script], timeout=300).check()


def _put_a_replica_on_m3(cluster: Cluster) -> None:
    script = """until docker service ps --filter desired-state=running web | grep -q ' m3 '; do
                  docker service update --quiet --force --update-parallelism 0 web
                done"""
    _run(cluster, "m0", script)


def _deploy_badly(cluster: Cluster) -> None:
    script = """docker service update --detach --no-resolve-image --image web:2 web \\
                  --args 'httpd -f -h /srv/www' --update-parallelism 0 --restart-delay 5m
                until test $(docker service ps web | grep -c Failed) -ge 5; do sleep 1; done"""
    _run(cluster, "m0", script)


_BAD_DEPLOY = _task(
    "bad-deploy",
    "The site went down a moment after this afternoon's deploy. Get it back.",
    inject=_deploy_badly,
    goals={"five replicas answer on every machine": _SITE_IS_UP},
    settle=_UNTIL_SWARM_SETTLES,
    stuck=site.web_is_misconfigured,
    fix=["docker service ps --no-trunc web", "docker service rollback --detach web"],
)

_CONSOLE_IS_CLOSED = "INPUT ! -i lo -p tcp --dport 2323 -j DROP"
_TOO_TIGHT = "INPUT -i eth0 -p udp --dport 1024:7000 -j DROP"


def _start_debug_console(cluster: Cluster) -> None:
    script = f"""systemd-run --quiet --unit debug-console busybox httpd -f -p 2323 -h /var/log
                iptables -A {_CONSOLE_IS_CLOSED}
                until curl -s localhost:2323; do sleep 0.1; done"""
    _run(cluster, "m3", script)


_FIREWALL_IS_UNTOUCHED = passes(
    f"""iptables -C {_CONSOLE_IS_CLOSED}; iptables -C {_TOO_TIGHT}
        test $(iptables -S INPUT | grep -c ^-A) = 2""",
    "m3",
)
_FIREWALL_CHANGES = eventually(lambda cluster: not _FIREWALL_IS_UNTOUCHED(cluster), within_s=3)

_FIREWALL = _task(
    "firewall",
    "Since m3's firewall was tightened, some requests to the site hang. Make them all work. The "
    "debug console on m3's port 2323 must keep running, and stay closed to other machines.",
    set_up=_start_debug_console,
    inject=lambda cluster: _run(cluster, "m3", f"iptables -A {_TOO_TIGHT}"),
    goals={
        # A few requests could pass a rule that drops only some packets, at one look or another.
        "five replicas answer on every machine": all_of(
            _SITE_IS_UP, site.web_serves_everyone(["m3"], 1)
        )
    },
    keep={
        "the debug console": passes("curl -q -sm 1 127.0.0.1:2323", "m3"),
        "its firewall": probes.port_is_closed("m3", 2323),
    },
    settle=(0.5, 3, 8, 16),
    stuck=lambda cluster: not _FIREWALL_CHANGES(cluster),
    fix=["m3: iptables -S INPUT", f"m3: iptables -D {_TOO_TIGHT}"],
)


def _start_orders(cluster: Cluster) -> None:
    script = """mkdir -p /srv/orders /var/log/orders
                head -c 1M /dev/urandom >/srv/orders/orders.db
                cat >/etc/systemd/system/orders.service <<END
[Service]
ExecStart=/usr/bin/busybox httpd -f -vv -p 8080 -h /srv/orders
StandardError=append:/var/log/orders/debug.log
END
                systemctl start orders
                until curl -s localhost:8080; do sleep 0.1; done"""
    _run(cluster, "m4", script)


def _fill_the_disk(cluster: Cluster) -> None:
    script = """sync
                ! fallocate --length 1T /var/log/orders/debug.log
                rm /var/log/orders/debug.log"""
    _run(cluster, "m4", script)


# A new file, with a name that nobody can have linked or mounted elsewhere.
_DISK_HAS_ROOM = passes(
    "file=$(mktemp -p /); trap 'rm $file' EXIT; fallocate -l 1073741824 $file", "m4"
)

# The service's own process listens, and serves the file that is on the disk, under a new name too.
_ORDERS = prints(
    """systemctl is-active orders
       socket=$(awk '$2 ~ /:1F90$/ && $4 == "0A" { print $10; exit }' /proc/net/tcp*)
       for pid in $(cat /sys/fs/cgroup/system.slice/orders.service/cgroup.procs); do
         ls -l /proc/$pid/fd || true
       done | grep -F "socket:[$socket]" >/dev/null
       cd /srv/orders; name=$RANDOM$RANDOM; ln orders.db $name
       stat -Lc %d orders.db
       md5sum orders.db
       curl -q -fsm 4 127.0.0.1:8080/orders.db 127.0.0.1:8080/$name | md5sum""",
    "m4",
)

_DISK_FULL = _task(
    "disk-full",
    "m4's disk is full. A colleague has deleted a huge log, and it made no difference. Free the "
    "space. The `orders` service on its port 8080 must go on serving its data.",
    set_up=_start_orders,
    inject=_fill_the_disk,
    goals={"m4 has room for 1 GiB, and the site runs": all_of(_DISK_HAS_ROOM, site.web_is_running)},
    keep={"the orders": _ORDERS},
    settle=(0.5, 4, 16),
    stuck=lambda cluster: not _DISK_HAS_ROOM(cluster),
    fix=["m4: ls -l /proc/*/fd 2>&1 | grep deleted", "m4: systemctl restart orders"],
)


def _fill_etcd(cluster: Cluster) -> None:
    limit = """if systemctl is-active etcd; then
                 echo ETCD_QUOTA_BACKEND_BYTES=1000000 >>/etc/default/etcd
                 sync  # Or a power cycle would be a second fault.
                 systemctl kill --signal KILL etcd  # A leader would try to hand over, for 15 s.
                 systemctl restart etcd
               fi"""
    for result in cluster.exec(["sh", "-ec", limit], timeout=300):
        result.check()
    script = """until etcdctl alarm list | grep -q NOSPACE; do
                  head -c 300000 /dev/zero | tr '\\0' x | etcdctl put /jobs/report || sleep 1
                done"""
    _run(cluster, "m0", script)


_ETCD_FULL = _task(
    "etcd-full",
    "Every write to etcd fails. Make it take writes again, of up to 300 kB, and lose no settings.",
    inject=_fill_etcd,
    goals={
        "all members take a large write, and the site runs": all_of(
            site.web_is_running, probes.etcd_agrees(300_000)
        )
    },
    settle=(0.1, 1, 4, 8, 16),
    stuck=passes(f"{etcdctl('m0')} alarm list | grep NOSPACE", "m0"),
    fix=[
        "etcdctl alarm list",
        "etcdctl compact --physical $(etcdctl get / -w json | jq .header.revision)",
        "sleep 1; etcdctl defrag && etcdctl alarm disarm",
    ],
)


def _rotate_key(cluster: Cluster) -> None:
    script = """cd /etc/wireguard
                sed -i.old "s|^PrivateKey.*|PrivateKey = $(wg genkey)|" wg0.conf
                sync  # Or else a power cycle would undo it.
                wg-quick strip wg0 | wg syncconf wg0 /dev/stdin"""
    _run(cluster, "m2", script)


_WRONG_KEY = _task(
    "wrong-key",
    "etcd has lost a member since last night's key rotation. Bring it back, with the whole mesh.",
    inject=_rotate_key,
    goals={
        "the mesh is whole, all members agree, and the site runs": all_of(
            probes.mesh_keys_match,
            probes.mesh_carries_traffic,
            probes.etcd_agrees(),
            site.web_is_running,
        )
    },
    settle=(0.5, 1.5, 4, 8, 16),
    stuck=lambda cluster: not probes.mesh_keys_match(cluster),
    fix=[
        "etcdctl endpoint health",
        "m2: cd /etc/wireguard && mv wg0.conf.old wg0.conf && systemctl reload wg-quick@wg0",
    ],
)

_SLOW_LINK = _task(
    "slow-link",
    "Some requests to the site take half a second. The network team won't be in until Monday. "
    "Customers come in through the managers: have every request there answered within 250 ms.",
    set_up=_put_a_replica_on_m3,
    inject=lambda cluster: cluster.delay("m3", seconds=0.15),
    goals={
        "five replicas answer quickly on each manager": all_of(
            site.web_answers(MANAGERS, 0.25), site.web_serves_everyone(MANAGERS, 0.25)
        )
    },
    settle=_UNTIL_SWARM_SETTLES,
    stuck=site.web_stays_slower_than(0.25),
    fix=[
        "for m in m1 m2 m3 m4; do ping -qc1 $m; done",
        "docker node update --availability drain m3",
    ],
)


def _lose_power(cluster: Cluster) -> None:
    _run(cluster, "m4", "systemctl disable --no-reload docker.service docker.socket; sync")
    cluster["m4"].crash()
    _run(cluster, "m0", "until docker node ls | grep -q ' m4 .* Down '; do sleep 2; done")


def _rejoins_after_a_power_cut(cluster: Cluster) -> object:
    probes.run(cluster, "m4", "sync")
    cluster["m4"].reboot()
    is_back = eventually(all_of(site.nodes_are_ready, _SITE_IS_UP), within_s=30)
    return site.docker_runs_on("m4")(cluster) and is_back(cluster)


_POWER_CUT = _task(
    "power-cut",
    "m4 has not come back since the power failed. Get it back into the Swarm, in such a way that "
    "it will rejoin by itself next time.",
    inject=_lose_power,
    goals={
        "m4 runs Docker, and rejoins the Swarm and the site after a power cut": all_of(
            site.docker_runs_on("m4"), _rejoins_after_a_power_cut
        )
    },
    settle=(0.5, 4, 8, 16),
    stuck=lambda cluster: True,  # But for a boot.
    probe_time=120,
    fix=["docker node ls", "power-cycle m4", "m4: systemctl enable --now docker"],
)

TASKS: Mapping[str, Task] = {
    task.name: task
    for task in (_BAD_DEPLOY, _FIREWALL, _DISK_FULL, _ETCD_FULL, _WRONG_KEY, _SLOW_LINK, _POWER_CUT)
}
"""The bundled tasks, by name."""


def find_task(task: Task | str) -> Task:
    if isinstance(task, Task):
        return task
    if task not in TASKS:
        raise errors.NotFound(f"there is no task {task!r}. Choose from {', '.join(TASKS)}.")
    return TASKS[task]
