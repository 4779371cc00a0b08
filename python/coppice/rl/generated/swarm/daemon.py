"""A systemd service that serves one file from one machine, and what can go wrong with it."""

import hashlib
import random
from collections.abc import Callable
from typing import NamedTuple

from ....blocking import Cluster
from ... import machine_probes as probes
from ... import visitor
from ...handles import secret_random
from ...swarm_probes import mesh_address
from ...task import all_of, fails
from ..parts import Draws, Kinds, Part, run

_USER, _USER_ID = "www-data", 33


class Daemon:
    def __init__(self, draws: Draws) -> None:
        self.name, self.machine, self.port = draws.name(), draws.machine(), draws.port()
        draws.claim(("server", self.machine))
        self.folder = f"/srv/{self.name}"
        self.file = f"{draws.name()}.{draws.choice(['csv', 'json', 'txt'])}"
        self.path = f"{self.folder}/{self.file}"
        self.alias = self._draw_alias(draws)
        self.add_alias = f"ln -sf {self.file} {self.folder}/{self.alias}"
        self.content = draws.token()
        self.checksum = hashlib.md5(f"{self.content}\n".encode()).hexdigest()
        self.settings = f"/etc/default/{self.name}"
        self.restart = f"systemctl restart {self.name}"

    def _draw_alias(self, draws: random.Random) -> str:
        return f"{draws.randrange(10**7, 10**8)}-{self.file}"

    def install(self) -> str:
        unit = f"/usr/lib/systemd/system/{self.name}.service"
        return f"""mkdir -p {self.folder} /etc/systemd/system/{self.name}.service.d
                   echo {self.content} >{self.path}
                   echo '{self.checksum}  {self.file}' >{self.folder}/MD5SUMS
                   printf 'LISTEN={self.port}\\nROOT={self.folder}\\n' >{self.settings}
                   echo 'A:*' >/etc/{self.name}.conf
                   cat >{unit} <<'END'
[Service]
User={_USER}
EnvironmentFile={self.settings}
ExecStart=/usr/bin/busybox httpd -f -v -p $LISTEN -h $ROOT -c /etc/{self.name}.conf
[Install]
WantedBy=multi-user.target
END
                   ln -s {unit} /etc/systemd/system/multi-user.target.wants/
                   """

    def gives(self, cluster: Cluster, *files: str) -> bool:
        urls = [(probes.address(self.machine), self.port, f"/{file}") for file in files]
        return all(page == self.content for page, _ in visitor.ask(cluster, "fetch", urls, 1))

    def gives_its_file(self, cluster: Cluster) -> bool:
        return self.gives(cluster, self.file)

    def gives_both_names(self, cluster: Cluster) -> bool:
        return self.gives(cluster, self.file, self.alias)

    def gives_any_alias(self, cluster: Cluster) -> bool:
        return self.gives(cluster, self._draw_alias(secret_random(cluster)))

    def is_the_server(self, cluster: Cluster) -> bool:
        """Whether the unit listens, as its user, and serves the file that is on the disk."""
        secret = f"{secret_random(cluster).getrandbits(64):x}"
        script = f"""socket=$(awk '$2 ~ /:{self.port:04X}$/ && $4 == "0A" {{ print $10; exit }}' \\
                       /proc/net/tcp*)
                     for pid in $(cat /sys/fs/cgroup/system.slice/{self.name}.service/cgroup.procs)
                     do
                       ! grep -q '^Uid:.{_USER_ID}.{_USER_ID}.' /proc/$pid/status ||
                         ls -l /proc/$pid/fd || true
                     done | grep -F "socket:[$socket]" >/dev/null
                     test $(stat -Lc %d {self.path}) = $(stat -c %d /)
                     grep -q {self.checksum} {self.folder}/MD5SUMS
                     ln $(realpath {self.path}) {self.folder}/{secret}"""
        probes.run(cluster, self.machine, script)
        return self.gives(cluster, secret)

    def accepts_everyone(self, cluster: Cluster) -> object:
        return visitor.ask(cluster, "accepts_everyone", probes.address(self.machine), self.port, 1)

    def serves_everyone(self, cluster: Cluster) -> object:
        url = probes.address(self.machine), self.port, f"/{self.file}"
        return visitor.ask(cluster, "serves_everyone", *url, 1, self.content)

    def _has_unread_settings(self, cluster: Cluster) -> bool:
        started = f"/run/systemd/units/invocation:{self.name}.service"
        folders = "etc", "etc/default", "etc/systemd/system", "usr/lib/systemd/system"
        files = " ".join(f"/{folder}/{self.name}*" for folder in folders)
        script = f"/usr/bin/find {files} -cnewer {started} 2>&1 || true"
        return bool(probes.run(cluster, self.machine, script))

    def survives_a_restart(self, cluster: Cluster) -> bool:
        """Stopping it makes systemd read its files afresh."""
        may_change = self._has_unread_settings(cluster)
        script = f"""test $(systemctl is-enabled {self.name}) = enabled
                     systemctl stop {self.name}
                     systemctl start {self.name}"""
        probes.run(cluster, self.machine, script)
        cluster.advance(0.2)
        if may_change and not self.serves_everyone(cluster):
            return False
        return self.gives(cluster, *[self.file, self.alias] * 4) and self.is_the_server(cluster)


class _Fault(NamedTuple):
    fix: str
    before_start: str = ""
    after_start: str = ""


KINDS: Kinds[Callable[[Daemon, Draws], _Fault]] = Kinds()


@KINDS.add
def _masked_unit(it: Daemon, draws: Draws) -> _Fault:
    return _Fault(
        f"systemctl unmask {it.name}; {it.restart}",
        f"ln -s /dev/null /etc/systemd/system/{it.name}.service",
    )


def _override(it: Daemon, draws: Draws, setting: str) -> _Fault:
    file = f"/etc/systemd/system/{it.name}.service.d/{draws.randrange(10, 99)}-{draws.name()}.conf"
    return _Fault(
        f"rm {file}; systemctl daemon-reload; {it.restart}",
        f"printf '[Service]\\n{setting}\\n' >{file}",
    )


@KINDS.add
def _bad_override(it: Daemon, draws: Draws) -> _Fault:
    other = draws.name()
    settings = [
        f"User={other}",
        f"WorkingDirectory=/opt/{other}",
        f"ExecStartPre=/opt/{other}/init",
    ]
    return _override(it, draws, draws.choice(settings))


@KINDS.add
def _tight_sandbox(it: Daemon, draws: Draws) -> _Fault:
    settings = ["PrivateNetwork=yes", "TasksMax=1", f"InaccessiblePaths={it.folder}"]
    return _override(it, draws, draws.choice(settings))


@KINDS.add
def _unreadable_data(it: Daemon, draws: Draws) -> _Fault:
    path = draws.choice([it.folder, it.path])
    return _Fault(f"chmod o+rX {path}; {it.restart}", f"chmod go= {path}")


@KINDS.add
def _port_taken(it: Daemon, draws: Draws) -> _Fault:
    other = f"{draws.name()}-test"
    return _Fault(
        f"systemctl stop {other}; {it.restart}",
        f"""systemd-run --quiet --unit {other} busybox httpd -f -p {it.port} -h /tmp
            until busybox nc 127.0.0.1 {it.port} </dev/null; do sleep 0.05; done""",
    )


@KINDS.add
def _wrong_address(it: Daemon, draws: Draws) -> _Fault:
    hosts = "127.0.0.1", mesh_address(it.machine)
    wrong = draws.choice([*(f"{host}:{it.port}" for host in hosts), draws.port()])
    edit = f"sed -i 's/^LISTEN=.*/LISTEN={{}}/' {it.settings}"
    return _Fault(f"{edit.format(it.port)}; {it.restart}", edit.format(wrong))


@KINDS.add
def _stale_copy(it: Daemon, draws: Draws) -> _Fault:
    stale = f"{it.folder}-{draws.choice(['old', 'staging', 'v1'])}"
    edit = f"sed -i 's|^ROOT=.*|ROOT={{}}|' {it.settings}"
    return _Fault(
        f"{edit.format(it.folder)}; {it.restart}",
        f"mkdir {stale}; echo {draws.token()} >{stale}/{it.file}; {edit.format(stale)}",
    )


@KINDS.add
def _lost_data(it: Daemon, draws: Draws) -> _Fault:
    days = draws.sample(range(10, 32), 4)
    good, *others = (f"/var/backups/{it.name}/{it.file}.2026-12-{day}" for day in days)
    copies = {good: it.content} | {each: draws.token() for each in others}
    spoil = draws.choice([f"rm {it.path}", f": >{it.path}", f"echo {draws.token()} >{it.path}"])
    writes = [f"echo {content} >{path}" for path, content in sorted(copies.items())]
    return _Fault(
        f"cp {good} {it.path}", "\n".join([f"mkdir -p /var/backups/{it.name}", *writes, spoil])
    )


@KINDS.add
def _frozen_process(it: Daemon, draws: Draws) -> _Fault:
    freeze, thaw = draws.choice([("freeze", "thaw"), ("kill -s STOP", "kill -s CONT")])
    return _Fault(f"systemctl {thaw} {it.name}", after_start=f"systemctl {freeze} {it.name}")


@KINDS.add
def _hidden_by_a_mount(it: Daemon, draws: Draws) -> _Fault:
    source = draws.choice([f"-t tmpfs {draws.name()}", "--bind /var/tmp", "--bind /mnt"])
    return _Fault(f"umount -l {it.folder}; {it.restart}", f"mount {source} {it.folder}")


@KINDS.add
def _access_denied(it: Daemon, draws: Draws) -> _Fault:
    allowed = draws.choice(["10.99.0.0/24", "127.0.0.1", "172.16.0.10/31", "172.17.0.0/16"])
    return _Fault(
        f"echo 'A:*' >/etc/{it.name}.conf; {it.restart}",
        f"printf 'A:{allowed}\\nD:*\\n' >/etc/{it.name}.conf",
    )


@KINDS.add
def _port_blocked(it: Daemon, draws: Draws) -> _Fault:
    table, chain = draws.choice([("filter", "INPUT"), ("mangle", "INPUT"), ("raw", "PREROUTING")])
    rule = f"{chain} -i eth0 -p tcp --dport {it.port} -j DROP"
    return _Fault(f"iptables -t {table} -D {rule}", f"iptables -t {table} -A {rule}")


def part(draws: Draws, kind: str | None) -> Part:
    it = Daemon(draws)
    fault = KINDS[kind](it, draws) if kind else _Fault("")
    script = f"""{it.install()}
                 {fault.before_start if kind else it.add_alias}
                 systemctl start {it.name} {"|| true" if kind else ""}
                 sleep 0.2
                 {fault.after_start}
                 sync"""
    works = all_of(
        it.gives_both_names, fails(it.gives_any_alias), it.is_the_server, it.accepts_everyone
    )
    return Part(
        name=f"`{it.name}` serves its file",
        contract=f"On {it.machine}, the enabled systemd service `{it.name}` should serve "
        f"{it.path}, as its MD5SUMS gives it, to customers on port {it.port}, as /{it.file} and "
        f"as /{it.alias}. It runs as {_USER}, and must still work when it is restarted.",
        symptom=f"Customers cannot get their file from `{it.name}`.",
        inject=run(it.machine, script),
        fix=[f"{it.machine}: {fault.fix}; {it.add_alias}"] if kind else [],
        works=works,
        is_faultless=all_of(it.gives_its_file, it.is_the_server, it.accepts_everyone),
        watch={f"`{it.name}`": it.gives_its_file},
        audits={
            f"`{it.name}`, for some": it.serves_everyone,
            f"`{it.name}`, after a restart": it.survives_a_restart,
        },
    )
