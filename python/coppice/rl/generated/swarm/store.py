"""etcd, with a setting of the task's own, and what can go wrong with either."""

import hashlib
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from ....blocking import Cluster
from ... import swarm_etcd as etcd
from ...swarm_ports import is_open_to_monitoring
from ...swarm_probes import mesh_is_whole
from ...task import all_of
from ..parts import Change, Draws, Kinds, Part, run

# m0 is left alone, since the judge reads the settings from it.
_SPARE_MEMBERS = ["m1", "m2"]
_ASK_M0 = "etcdctl --endpoints https://m0.wg:2379"
_KILL = "systemctl kill --signal KILL etcd; systemctl stop etcd"  # A leader would linger for 15 s.


class Setting:
    def __init__(self, draws: Draws) -> None:
        self.key, self.value = f"/{draws.name()}/{draws.name()}-key", draws.token()
        self.checksum = hashlib.md5(self.value.encode()).hexdigest()
        self.is_in_use = False

    def history(self, draws: Draws, last: str) -> Change:
        """Other values come before and after the right one, so that only its checksum tells."""
        values = [draws.token() for _ in range(draws.randrange(3))] + [self.value]
        values += [draws.token() for _ in range(draws.randrange(2))]
        writes = [(f"{self.key}.md5", self.checksum), *((self.key, value) for value in values)]
        self.is_in_use = True
        return run("m0", "".join(f"etcdctl put {key} {value}\n" for key, value in writes) + last)

    def restore(self) -> str:
        """It reads this key's history alone, however much else has been written since."""
        first = f"$(etcdctl get {self.key}.md5 -w json | jq '.kvs[0].create_revision')"
        return (
            f"timeout 2 etcdctl watch --rev {first} {self.key} | while read -r v; do"
            f' test $(printf %s "$v" | md5sum | cut -c-32) = {self.checksum}'
            f" && etcdctl put {self.key} $v && break; done"
        )

    def is_right(self, cluster: Cluster) -> bool:
        wanted = {self.key: self.value, f"{self.key}.md5": self.checksum}
        return all(etcd.value(cluster, key.encode()) == wanted[key].encode() for key in wanted)


class _Fault(NamedTuple):
    inject: Change
    fix: list[str]
    symptom: str = "etcd has lost a member."


KINDS: Kinds[Callable[[Setting, Draws], _Fault]] = Kinds()


@KINDS.add
def _wrong_setting(it: Setting, draws: Draws) -> _Fault:
    last = draws.choice([f"etcdctl del {it.key}", f"etcdctl put {it.key} {draws.token()}"])
    return _Fault(
        it.history(draws, last),
        [it.restore()],
        f"A script has spoiled {it.key}. No one has compacted etcd since.",
    )


def _member_wont_start(machine: str, spoil: str, mend: str) -> _Fault:
    # It may say that it has started, and fail a moment later.
    script = f"""{_KILL}; {spoil}; sync; systemctl start etcd || true
                 timeout 5 sh -c 'until systemctl is-failed etcd; do sleep 0.2; done'"""
    return _Fault(
        _and_await_a_leader(run(machine, script)),
        [f"{machine}: {mend}; systemctl restart etcd"],
    )


@KINDS.add
def _member_misconfigured(it: Setting, draws: Draws) -> _Fault:
    line = draws.choice(
        [
            f"ETCD_CERT_FILE=/etc/etcd/tls/{draws.name()}.pem",
            f"ETCD_HEARTBEAT_INTERVAL={draws.randrange(2, 9)}000",
            f"ETCD_LISTEN_PEER_URLS=https://10.{draws.randrange(10, 98)}.0.2:2380",
        ]
    )
    file = "/etc/default/etcd"
    return _member_wont_start(
        draws.choice(_SPARE_MEMBERS), f"echo {line} >>{file}", f"sed -i '\\|{line}|d' {file}"
    )


@KINDS.add
def _member_locked_out(it: Setting, draws: Draws) -> _Fault:
    path = draws.choice(["/etc/etcd/tls/key.pem", "/var/lib/etcd/default/member"])
    return _member_wont_start(
        draws.choice(_SPARE_MEMBERS), f"chown root: {path}; chmod go= {path}", f"chown etcd {path}"
    )


@KINDS.add
def _mesh_misrouted(it: Setting, draws: Draws) -> _Fault:
    machine, wrong = draws.choice(_SPARE_MEMBERS), f"10.{draws.randrange(10, 98)}.0."
    edit = "sed -i '/^AllowedIPs/s/{}/{}/' /etc/wireguard/wg0.conf; systemctl reload wg-quick@wg0"
    return _Fault(
        _and_await_a_leader(run(machine, f"{edit.format('10.99.0.', wrong)}; sync")),
        [f"{machine}: {edit.format(wrong, '10.99.0.')}"],
    )


def _and_await_a_leader(inject: Change) -> Change:
    def both(cluster: Cluster) -> None:
        inject(cluster)
        get = f"{_ASK_M0} --command-timeout 15s get /"
        run("m0", f"{get} || {get}")(cluster)

    return both


def part(draws: Draws, kind: str | None) -> Part:
    key, release = f"/{draws.name()}/release", draws.token()[:7]
    put = f"{_ASK_M0} put {key} {release}"

    def has_release(cluster: Cluster) -> bool:
        return etcd.value(cluster, key.encode()).strip() == release.encode()

    works = all_of(has_release, etcd.takes_a_write_of(16))
    healthy = Part(
        name="etcd takes writes on all three members, and has its keys",
        contract="The mesh should be whole, and all three of etcd's members should take writes. "
        f"Its key {key} should be {release}.",
        inject=run("m0", put),
        works=works,
        is_faultless=etcd.takes_a_write_of(16),
        watch={"etcd": etcd.takes_a_small_write},
        audits={
            "the mesh": mesh_is_whole,
            "etcd's members and keys": works,
            "etcd's port, for monitoring": is_open_to_monitoring(2379),
        },
    )
    if not kind:
        return healthy
    it = Setting(draws)
    fault = KINDS[kind](it, draws)
    broken = replace(
        healthy,
        symptom=fault.symptom,
        inject=fault.inject,
        fix=[put, *fault.fix],
    )
    if not it.is_in_use:
        return broken
    return replace(
        broken,
        contract=f"{healthy.contract} The value of its key {it.key} should have the MD5 that is "
        f"now in {it.key}.md5.",
        works=all_of(it.is_right, healthy.works),
        is_faultless=it.is_right,
        audits={**healthy.audits, it.key: it.is_right},
    )
