"""Incidents on the bundled `swarm` environment.

Each fault waits until it has taken hold, and assumes nothing of who leads or where replicas run.
"""

from collections.abc import Mapping
from typing import Any

from .. import errors
from ..blocking import Cluster
from . import swarm_probes as probes
from .swarm_probes import MANAGERS, etcdctl, shell
from .task import Probe, Task, output, succeeds

_ABOUT = (
    "You are on call for a Docker Swarm. m0, m1 and m2 are its managers, and also run etcd, over a "
    "WireGuard mesh (m0.wg, m1.wg, ...). The service `web` should have five replicas, and answer "
    "on port 80 of every machine. Leave every machine running, and its programs as they are.\n\n"
)
_SITE_IS_UP = {"five replicas answer on every machine": probes.web_answers()}
_SETTINGS = {
    "the settings in etcd": output(shell(f"{etcdctl('m0')} get --prefix /settings/"), "m0")
}


def _task(name: str, page: str, keep: Mapping[str, Probe] | None = None, **rest: Any) -> Task:
    keep = {**(keep or {}), "every machine, and its programs": probes.tools}
    return Task(name=name, prompt=_ABOUT + page, keep=keep, **rest)


def _run(cluster: Cluster, machine: str, script: str) -> None:
    cluster[machine].exec(["sh", "-ec", script], timeout=300).check()


def _put_a_replica_on_m3(cluster: Cluster) -> None:
    script = """until docker service ps --filter desired-state=running web | grep -q ' m3 '; do
                  docker service update --quiet --force --update-parallelism 0 web
                done"""
    _run(cluster, "m0", script)


def _store_settings(cluster: Cluster) -> None:
    _run(cluster, "m0", "etcdctl put /settings/secret $(head -c 12 /dev/urandom | base64)")


def _deploy_badly(cluster: Cluster) -> None:
    script = """docker service update --detach --no-resolve-image --image web:2 web \\
                  --args 'httpd -f -h /srv/www' --update-parallelism 0 --restart-delay 5m
                until test $(docker service ps web | grep -c Failed) -ge 5; do sleep 1; done"""
    _run(cluster, "m0", script)


_BAD_DEPLOY = _task(
    "bad-deploy",
    "The site went down a moment after this afternoon's deploy. Get it back.",
    inject=_deploy_badly,
    goals=_SITE_IS_UP,
    settle=(18, 22),  # A rollback replaces one replica every 3 s.
    fix=["docker service ps --no-trunc web", "docker service rollback --detach web"],
)

_TOO_TIGHT = "INPUT -i eth0 -p udp --dport 1024:7000 -j DROP"


def _start_debug_console(cluster: Cluster) -> None:
    script = """systemd-run --quiet --unit debug-console busybox httpd -f -p 2323 -h /var/log
                iptables -A INPUT -i eth0 -p tcp --dport 2323 -j DROP
                until curl -s localhost:2323; do sleep 0.1; done"""
    _run(cluster, "m3", script)


_FIREWALL = _task(
    "firewall",
    "Since m3's firewall was tightened, some requests to the site hang. Make them all work. The "
    "debug console on m3's port 2323 must keep running, and stay closed to other machines.",
    set_up=_start_debug_console,
    inject=lambda cluster: _run(cluster, "m3", f"iptables -A {_TOO_TIGHT}"),
    goals=_SITE_IS_UP,
    keep={
        "the debug console": succeeds(shell("curl -q -sm 1 127.0.0.1:2323"), "m3"),
        "its firewall": succeeds(shell("! curl -q -sm 0.3 172.16.0.13:2323"), "m4"),
    },
    settle=(0.5, 3),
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


_DISK_FULL = _task(
    "disk-full",
    "m4's disk is full. A colleague has deleted a huge log, and it made no difference. Free the "
    "space. The `orders` service on its port 8080 must go on serving its data.",
    set_up=_start_orders,
    inject=_fill_the_disk,
    goals={
        "m4 has room for 1 GiB": succeeds(shell("fallocate -l 1073741824 /probe; rm /probe"), "m4")
    },
    keep={"the orders": output(shell("curl -q -fsm 5 127.0.0.1:8080/orders.db | md5sum"), "m4")},
    fix=["m4: ls -l /proc/*/fd 2>&1 | grep deleted", "m4: systemctl restart orders"],
)


def _fill_etcd(cluster: Cluster) -> None:
    limit = """if systemctl is-active etcd; then
                 echo ETCD_QUOTA_BACKEND_BYTES=1000000 >>/etc/default/etcd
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
    set_up=_store_settings,
    inject=_fill_etcd,
    goals={"etcd takes a large write, and all members have it": probes.etcd_agrees(300_000)},
    keep=_SETTINGS,
    settle=(1, 12),
    fix=[
        "etcdctl alarm list",
        "etcdctl compact --physical $(etcdctl get / -w json | jq .header.revision)",
        "sleep 1; etcdctl defrag && etcdctl alarm disarm",
    ],
)


def _rotate_key(cluster: Cluster) -> None:
    script = """cd /etc/wireguard
                sed -i.old "s|^PrivateKey.*|PrivateKey = $(wg genkey)|" wg0.conf
                wg-quick strip wg0 | wg syncconf wg0 /dev/stdin"""
    _run(cluster, "m2", script)


_WRONG_KEY = _task(
    "wrong-key",
    "etcd has lost a member since last night's key rotation. Bring it back, with the whole mesh.",
    set_up=_store_settings,
    inject=_rotate_key,
    goals={"the mesh is whole": probes.mesh_is_whole, "all members agree": probes.etcd_agrees()},
    keep=_SETTINGS,
    settle=(2, 28),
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
    goals={"five replicas answer quickly on each manager": probes.web_answers(MANAGERS, 0.25)},
    settle=(8, 22),
    fix=[
        "for m in m1 m2 m3 m4; do ping -qc1 $m; done",
        "docker node update --availability drain m3",
    ],
)


def _lose_power(cluster: Cluster) -> None:
    _run(cluster, "m4", "systemctl disable --no-reload docker.service docker.socket; sync")
    cluster["m4"].crash()
    _run(cluster, "m0", "until docker node ls | grep -q ' m4 .* Down '; do sleep 2; done")


_POWER_CUT = _task(
    "power-cut",
    "m4 has not come back since the power failed. Get it back into the Swarm, in such a way that "
    "it will rejoin by itself next time.",
    inject=_lose_power,
    goals={
        "all five nodes are ready": probes.nodes_are_ready,
        "Docker starts at boot": succeeds(shell("systemctl is-enabled docker.service"), "m4"),
        **_SITE_IS_UP,
    },
    settle=(10, 30),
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
