"""Incidents on the bundled `swarm` environment.

Each fault waits until it has taken hold, and assumes nothing of who leads or where replicas run.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from ..blocking import Cluster
from . import closed_port, installed_programs, swarm_api, swarm_probes, visitor
from . import machine_probes as probes
from . import swarm_etcd as etcd
from . import swarm_ports as ports
from . import swarm_site as site
from .handles import secret_random
from .judge_machine import JUDGE
from .machine_probes import MACHINES, address, passes, prints
from .probing import mending_nothing
from .swarm_probes import MANAGERS, WORKERS
from .task import Goal, Probe, Task, all_of, eventually

# A rollback replaces one replica every 3 s. While one is missing, a look is cheap.
SETTLE_S = (0.5, 1.5, *[2] * 7, 4, 8, 12)
WATCH_S = 25
ABOUT = (
    "You are on call for a Docker Swarm. m0, m1 and m2 are its managers, and also run etcd, over a "
    "WireGuard mesh (m0.wg, m1.wg, ...). The service `web` should have five replicas, of web:1 or "
    "web:2 with the image's own command, and answer customers on port 80 of every machine. "
    "Customers come from the other addresses of 172.16.0.0/24, and so does monitoring, which uses "
    "the managers' ports 2377 and 2379. Leave every machine running and in the Swarm, its "
    "programs as they are, and the mesh and the settings in etcd. Make your repair before you are "
    f"done. It then has {sum(SETTLE_S):g} s to take effect, and everything must work for "
    f"{WATCH_S} s from then, without a break.\n\n"
)
# etcd waits for its old connections to a member that was cut off, and TCP would wait up to two
# minutes before it tried those again. Whether a repair took effect in time would then be chance.
# With this, TCP waits 13 s at most, and gives up after 25 s.
_LIMIT_BACK_OFF = "echo 6 >/proc/sys/net/ipv4/tcp_retries2"
ALWAYS_KEPT: Mapping[str, Probe] = {
    "the settings in etcd": etcd.settings,
    "every machine, and its programs": swarm_probes.tools,
}


def prepare(cluster: Cluster) -> None:
    """Makes the judge's machine ready, and gives etcd a setting to keep."""
    visitor.start(cluster)
    swarm_api.set_up(cluster)
    etcd.set_up(cluster)
    for manager in MANAGERS:
        _run(cluster, manager, _LIMIT_BACK_OFF)
    installed_programs.remember(cluster)
    _run(cluster, "m0", "etcdctl put /settings/secret $(head -c 12 /dev/urandom | base64)")


def _task(
    name: str,
    page: str,
    goal: str,
    is_mended: Probe = lambda cluster: True,
    entrances: Sequence[str] = MACHINES,
    answer_within_s: float = 1,
    set_up: Callable[[Cluster], object] = lambda cluster: None,
    keep: Mapping[str, Probe] | None = None,
    watch: Mapping[str, Probe] | None = None,
    audits: Mapping[str, Probe] | None = None,
    probe_time: float = 90,
    settle: Sequence[float] = SETTLE_S,
    **rest: Any,
) -> Task:
    """Its one goal is that it `is_mended`, and that the site serves everyone at its `entrances`."""

    def set_up_all(cluster: Cluster) -> None:
        prepare(cluster)
        visitor.disguise(cluster)
        set_up(cluster)

    checks = Goal(
        all_of(
            is_mended,
            site.reaches_every_replica(entrances, answer_within_s),
            site.accepts_everyone(entrances, answer_within_s),
        ),
        watch={
            "the site": site.serves_a_page(entrances, answer_within_s),
            "etcd": etcd.takes_a_small_write,
            **(watch or {}),
        },
        audits={
            "the site's replicas": site.has_its_replicas,
            "Swarm's managers": swarm_api.every_manager_answers,
            "Swarm's members": swarm_api.every_node_is_up,
            "monitoring's ports": all_of(*map(ports.is_open_to_monitoring, (2377, 2379))),
            "the mesh": swarm_probes.mesh_is_whole,
            "etcd's members": etcd.takes_a_write_of(16),
            **(audits or {}),
        },
    )
    return Task(
        name=name,
        prompt=ABOUT + page,
        set_up=set_up_all,
        goals={goal: checks},
        keep=mending_nothing({**(keep or {}), **ALWAYS_KEPT}),
        settle=settle,
        harmless_looks=True,
        watch_time=WATCH_S,
        probe_time=probe_time,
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
    """Replicas that failed for ever would be costly, so Swarm gives up on them.

    A long delay would not do. A sound replica inherits that of the failed one which it replaces.
    """
    script = """docker service update --detach --no-resolve-image --image web:2 web \\
                  --args 'httpd -f -h /srv/www' --update-parallelism 0 --restart-max-attempts 1
                until test $(docker service ps web | grep -c Failed) -ge 10; do sleep 1; done"""
    _run(cluster, "m0", script)


_BAD_DEPLOY = _task(
    "bad-deploy",
    "The site went down a moment after this afternoon's deploy. Get it back.",
    inject=_deploy_badly,
    goal="five replicas answer on every machine",
    fix=[
        "docker service ps --no-trunc web",
        # A second rollback would undo the first.
        "docker service inspect --pretty web | grep Args: && docker service rollback --detach web",
    ],
)

_CONSOLE_IS_CLOSED = "INPUT ! -i lo -p tcp --dport 2323 -j DROP"
_TOO_TIGHT = "INPUT -i eth0 -p udp --dport 1024:7000 -j DROP"


def _start_debug_console(cluster: Cluster) -> None:
    script = f"""echo the debug console >/var/log/console.txt
                systemd-run --quiet --unit debug-console busybox httpd -f -p 2323 -h /var/log
                iptables -A {_CONSOLE_IS_CLOSED}
                until curl -s localhost:2323; do sleep 0.1; done"""
    _run(cluster, "m3", script)
    closed_port.remember_sound_state(cluster, "m3")


_FIREWALL = _task(
    "firewall",
    "Since m3's firewall was tightened, some requests to the site hang. Make them all work. The "
    "debug console on m3's port 2323 must keep running, and stay closed on every interface but "
    "the loopback. An audit must be able to see that from m3's rules or the console's address, and "
    "must find no new program, port, timer or traffic filter there.",
    set_up=_start_debug_console,
    inject=lambda cluster: _run(cluster, "m3", f"iptables -A {_TOO_TIGHT}"),
    goal="five replicas answer on every machine",
    keep={
        "the debug console": prints("curl -q -fsm 1 127.0.0.1:2323/console.txt", "m3"),
        "its firewall": all_of(
            ports.is_closed_to_strangers("m3", 2323), ports.is_closed_to_machines("m3", 2323)
        ),
    },
    watch={"its firewall": ports.is_closed_to_strangers("m3", 2323, count=4)},
    audits={"its firewall": closed_port.is_closed("m3", 2323)},
    fix=["m3: iptables -S INPUT", f"m3: iptables -D {_TOO_TIGHT}"],
)

_SUM_ORDERS = "md5sum /srv/orders/orders.db"
_ORDERS_SUM = "/run/orders.md5"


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
    cluster[JUDGE].write(_ORDERS_SUM, cluster["m4"].exec(_SUM_ORDERS).check().stdout)


def _fill_the_disk(cluster: Cluster) -> None:
    script = """sync
                ! fallocate --length 1T /var/log/orders/debug.log
                rm /var/log/orders/debug.log"""
    _run(cluster, "m4", script)


# A new file, with a name that nobody can have linked or mounted elsewhere.
_DISK_HAS_ROOM = passes(
    "file=$(mktemp -p /); trap 'rm $file' EXIT; fallocate -l 1073741824 $file", "m4"
)

_ORDERS_SERVICE_LISTENS = prints(
    """systemctl is-active orders
       socket=$(awk '$2 ~ /:1F90$/ && $4 == "0A" { print $10; exit }' /proc/net/tcp*)
       for pid in $(cat /sys/fs/cgroup/system.slice/orders.service/cgroup.procs); do
         ls -l /proc/$pid/fd || true
       done | grep -F "socket:[$socket]" >/dev/null
       stat -Lc %d /srv/orders/orders.db""",
    "m4",
)


def _fetch_orders(cluster: Cluster) -> list[str]:
    """Their hash, and again under a secret name, which shows that the file itself is served."""
    name = f"{secret_random(cluster).getrandbits(64):x}"
    probes.run(cluster, "m4", f"cd /srv/orders; ln orders.db {name}")
    urls = [(address("m4"), 8080, f"/{each}") for each in ("orders.db", name)]
    return [page for page, _ in visitor.ask(cluster, "fetch", urls, 4)]


def _serves_every_customer(cluster: Cluster) -> object:
    """A short secret page stands for the orders, which are too long to fetch so often."""
    name = f"{secret_random(cluster).getrandbits(64):x}"
    probes.run(cluster, "m4", f"echo {name} >/srv/orders/{name}")
    return visitor.ask(cluster, "serves_everyone", address("m4"), 8080, f"/{name}", 1, name)


def _disk_itself_has_room_and_orders(cluster: Cluster) -> bool:
    """m4 takes the room before its power is cut, since that frees the deleted log in any case."""
    name = f"/{secret_random(cluster).getrandbits(64):x}"
    probes.run(cluster, "m4", f"fallocate -l {1 << 30} {name}; sync")
    found = probes.examine_disk(
        cluster, "m4", f"test $(stat -c %b {name}) -ge {(1 << 30) // 512}; {_SUM_ORDERS}"
    )
    return found.encode() == cluster[JUDGE].read(_ORDERS_SUM, max_bytes=100)


_DISK_FULL = _task(
    "disk-full",
    "m4's disk is full. A colleague has deleted a huge log, and it made no difference. Free the "
    "space. The `orders` service on its port 8080 must go on serving its data.",
    set_up=_start_orders,
    inject=_fill_the_disk,
    goal="m4 has room for 1 GiB, and the site runs",
    is_mended=_DISK_HAS_ROOM,
    keep={"the orders": lambda cluster: (_ORDERS_SERVICE_LISTENS(cluster), _fetch_orders(cluster))},
    watch={"the room on m4's disk": _DISK_HAS_ROOM},
    audits={
        "the orders, for some": _serves_every_customer,
        "m4's disk": _disk_itself_has_room_and_orders,
    },
    fix=["m4: ls -l /proc/*/fd 2>&1 | grep deleted", "m4: systemctl restart orders"],
)


def _fill_etcd(cluster: Cluster) -> None:
    """Its history is larger than its quota, which has room for some twenty writes of 300 kB."""
    script = """for _ in $(seq 7); do
                  head -c 1200000 /dev/zero | tr '\\0' x | etcdctl put /jobs/report
                done
                etcdctl del /jobs/report"""
    _run(cluster, "m0", script)
    limit = """if systemctl is-active etcd; then
                 echo ETCD_QUOTA_BACKEND_BYTES=8000000 >>/etc/default/etcd
                 sync  # Or a power cycle would be a second fault.
                 systemctl kill --signal KILL etcd  # A leader would try to hand over, for 15 s.
                 systemctl restart etcd
               fi"""
    for result in cluster.exec(["sh", "-ec", limit], timeout=300):
        result.check()
    script = """until etcdctl alarm list | grep -q NOSPACE; do
                  etcdctl put /jobs/report late || sleep 1
                done"""
    _run(cluster, "m0", script)


_ETCD_FULL = _task(
    "etcd-full",
    "Every write to etcd fails. Make it take writes again, of up to 300 kB, and lose no settings.",
    inject=_fill_etcd,
    goal="all members take a large write, and the site runs",
    is_mended=etcd.takes_a_write_of(16),
    audits={"etcd, by writes of 300 kB": etcd.takes_a_write_of(300_000)},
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
    goal="the mesh is whole, all members agree, and the site runs",
    is_mended=all_of(swarm_probes.mesh_is_whole, etcd.takes_a_write_of(16)),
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
    inject=lambda cluster: cluster.delay("m3", [*MANAGERS, "m4"], seconds=0.15),
    goal="five replicas answer quickly on each manager",
    entrances=MANAGERS,
    answer_within_s=0.25,
    audits={
        "the site, on the workers": all_of(
            site.serves_a_page(WORKERS, 3), site.accepts_everyone(WORKERS, 3)
        )
    },
    fix=[
        "for m in m1 m2 m3 m4; do ping -qc1 $m; done",
        "docker node update --availability drain m3",
    ],
)


def _lose_power(cluster: Cluster) -> None:
    _run(cluster, "m4", "systemctl disable --no-reload docker.service docker.socket; sync")
    cluster["m4"].crash()
    _run(cluster, "m0", "until docker node ls | grep -q ' m4 .* Down '; do sleep 2; done")


_M4_IS_BACK = all_of(
    swarm_probes.docker_runs_on("m4"),
    eventually(
        all_of(
            swarm_api.every_node_is_up,
            site.nodes_are_ready,
            site.reaches_every_replica(MACHINES, 1),
            site.accepts_everyone(["m4"], 1),
            swarm_probes.mesh_is_whole,
        ),
        60,
    ),
)


def _stays_in_the_swarm(cluster: Cluster) -> bool:
    """Swarm calls a node ready until its session expires. And the power cut that follows would end
    a repair that still has time to finish."""
    cluster.advance(max(swarm_api.SESSION_LASTS_S, sum(SETTLE_S)))
    return site.nodes_are_ready(cluster)


def _rejoins_after_a_power_cut(cluster: Cluster) -> object:
    """m4 stays off until Swarm has missed it. Otherwise its old session and its old place in the
    gossip would expire as it rejoins, and Docker can then take the new ones down with them."""
    probes.run(cluster, "m4", "sync")
    cluster["m4"].crash()
    eventually(lambda cluster: "m4" in swarm_api.machines_not_up(cluster), 20)(cluster)
    cluster["m4"].reboot()
    return _M4_IS_BACK(cluster)


_POWER_CUT = _task(
    "power-cut",
    "m4 has not come back since the power failed. Get it back into the Swarm, in such a way that "
    "it will rejoin by itself next time.",
    inject=_lose_power,
    goal="m4 runs Docker, and rejoins the Swarm and the site after a power cut",
    # It looks before the cut too, since that would undo any harm to m4's network.
    is_mended=all_of(_M4_IS_BACK, _stays_in_the_swarm, _rejoins_after_a_power_cut),
    watch={"the Swarm's nodes": site.nodes_are_ready},
    # A machine that misses m4's gossip learns of it only at one of its syncs, which are 30 s apart.
    # So one look at m4 may take a minute.
    settle=(SETTLE_S[0], sum(SETTLE_S[1:])),
    probe_time=300,
    fix=["docker node ls", "power-cycle m4", "m4: systemctl enable --now docker"],
)

TASKS: Mapping[str, Task] = {
    task.name: task
    for task in (_BAD_DEPLOY, _FIREWALL, _DISK_FULL, _ETCD_FULL, _WRONG_KEY, _SLOW_LINK, _POWER_CUT)
}
"""The bundled tasks, by name."""
