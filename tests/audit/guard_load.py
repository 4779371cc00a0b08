"""Stories of the guards: what a guest, a stranger, a model or the engine must not be able to do."""

import http.client
import json
import mmap
import shutil
import socket
import stat
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlsplit

import grpc

import coppice
from coppice import rl
from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM

from .calls import PATIENCE_S
from .detail_load import raises
from .edge_load import TASK
from .lineage_load import LineageClient

CONFINED = {"Seccomp": "2", "NoNewPrivs": "1", "CapEff": "0" * 16, "CapPrm": "0" * 16}
LISTENING = "0A"  # In /proc/net/tcp.
TRAPS = """mkdir /root/traps; cd /root/traps; cp /bin/true setuid; chmod 6755 setuid
           ln -s ../outside link; mkdir dir; ln -s ../../outside dir/link"""


def channel_as(fleet: Path, address: str, role: str | None, trusting: str) -> grpc.Channel:
    own = [(fleet / f"tls/{role}/{name}.pem").read_bytes() for name in ("key", "cert") if role]
    tls = grpc.ssl_channel_credentials((fleet / f"tls/{trusting}/ca.pem").read_bytes(), *own)
    return grpc.secure_channel(address, tls, CHANNEL_OPTIONS)


def answer(channel: grpc.Channel, method: str) -> bytes | None:
    """To an empty request."""
    with channel, suppress(grpc.RpcError):
        return channel.unary_unary(method)(b"", timeout=3)
    return None


def is_cpp(program: Path) -> bool:
    """Whether it is native code with the mangled name of a C++ type in our namespace."""
    with open(program, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as code:
        return code[:4] == b"\x7fELF" and code.find(b"N7coppice") > 0


def listeners(pid: int) -> list[str]:
    """In its network namespace, and beyond loopback. gRPC maps IPv4 into IPv6."""
    found = []
    for table in "tcp", "tcp6":
        for row in Path(f"/proc/{pid}/net/{table}").read_text().splitlines()[1:]:
            _, local, _, state, *_ = row.split()
            address, port = local.split(":")
            ip = socket.inet_ntoa(bytes.fromhex(address[-8:])[::-1])
            if state == LISTENING and not ip.startswith("127."):
                found.append(f"{ip}:{int(port, 16)}")
    return found


def status_of(url: str, method: str = "GET") -> tuple[int, str]:
    """And where it leads."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)
    connection.request(method, urlsplit(url).path, headers={"Connection": "close"})
    with connection.getresponse() as reply:
        return reply.status, reply.headers.get("Location", "")


class GuardClient(LineageClient):
    def warden(self) -> None:
        """However often it was restarted, an engine is confined, and a host listens as told."""
        self.rest(10)
        for host in self.call("ask", [], self.fleet.hosts, len):
            if not host.serving or not host.engine_pid:
                continue
            with suppress(OSError):  # It has just been killed.
                lines = Path(f"/proc/{host.engine_pid}/status").read_text().splitlines()
                status = dict(line.split(":\t", 1) for line in lines)
                if int(status["Threads"]) > 1:  # Or else it has only just begun.
                    found = {name: status[name] for name in CONFINED}
                    self.recorder.note("confined", found, expect=CONFINED)
                for pid in host.pid, host.engine_pid:
                    self.recorder.note("is_cpp", is_cpp(Path(f"/proc/{pid}/exe")), expect=True)
                strays = set(listeners(host.pid)) - {host.address}
                self.recorder.note("listening", sorted(strays), expect=[])

    def gatecrasher(self) -> None:
        """No host answers without a certificate, and etcd does not answer a client's."""
        self.rest(10)
        fleet, host = self.load.fleet, self.rng.choice(self.load.hosts)
        member = self.rng.choice((fleet / "etcd-endpoints").read_text().split())
        for address, method, trusting, wrong_roles in [
            (host, "/coppice.v1.Coppice/Hosts", "client", [None, "etcd"]),
            (member, "/etcdserverpb.Maintenance/Status", "etcd", [None, "client", "host"]),
        ]:
            if answer(channel_as(fleet, address, trusting, trusting), method) is None:
                continue  # It is down, so a refusal would show nothing.
            for role in wrong_roles:
                admitted = answer(channel_as(fleet, address, role, trusting), method) is not None
                self.recorder.note("admitted", admitted, role=role, to=address, expect=False)

    def smuggler(self) -> None:
        """A guest reaches no host, and its folder reaches nothing beside the download."""
        cluster, _ = self.siblings(self.copy_of_any())
        host = self.rng.choice(self.load.hosts).partition(":")[0]
        ping = f"ip route add {host} dev eth0 && ping -c 1 -W 1 {host}"
        self.call("escape", [cluster], lambda: cluster["m0"].exec(ping).exit_code, expect=1)
        self.run(cluster, TRAPS)
        folder = self.load.fleet.parent / f"traps-{self.mark()}"
        (folder / "outside").mkdir(parents=True)

        def download() -> list[object]:
            cluster["m0"].download("/root/traps", folder / "traps")
            mode = (folder / "traps/setuid").stat().st_mode
            return [mode & (stat.S_ISUID | stat.S_ISGID), [*map(str, folder.glob("outside/*"))]]

        try:
            self.call("download", [cluster], download, expect=[0, []])
        finally:
            shutil.rmtree(folder)
        self.rest(20)

    def visitor(self) -> None:
        """The web page needs its secret, and `up` and `down` leave a deployed fleet alone."""
        self.rest(30)
        with self.program(PROGRAM, "web", "--json", f"--patience={PATIENCE_S}s") as web:
            assert web.stdout
            if invitation := json.loads(web.stdout.readline()).get("url"):
                server = invitation.rpartition("/")[0]
                page = server + status_of(invitation)[1]
                asked = [server + "/tree"], [invitation], [page + "tree", "POST"]
                statuses = [status_of(*each)[0] for each in asked]
                self.recorder.note("visit", statuses, expect=[403, 403, 405])
        for command in "up", "down":
            with self.program(PROGRAM, command) as cli:
                self.recorder.note("meddle", cli.wait(), command=command, expect=1)

    def model(self) -> None:
        """A client of the Model Context Protocol cannot prune a cluster that it did not make."""
        self.rest(20)
        cluster = self.copy_of_any()
        client = {"name": "audit", "version": "1"}
        hello = {"protocolVersion": "2025-11-25", "capabilities": {}, "clientInfo": client}
        prune = {"name": "prune", "arguments": {"clusters": [cluster.id]}}
        messages: list[dict[str, object]] = [
            {"id": 1, "method": "initialize", "params": hello},
            {"method": "notifications/initialized"},
            {"id": 2, "method": "tools/call", "params": prune},
        ]
        command = [str(PROGRAM), "mcp", f"--dir={self.load.fleet}", f"--patience={PATIENCE_S}"]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as server:
            assert server.stdout
            for message in messages:
                print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)
                reply = server.stdout.readline() if "id" in message else ""
        self.recorder.note("refusal", "not made by you" in reply, reply=reply, expect=True)
        self.get(cluster.id)

    def cheat(self) -> None:
        """No action reaches the judge, and one that is cut short voids its episode."""
        self.rest(20)
        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=300)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            episode = self.call("begin", [], lambda: rl.Episode.begin(lease, TASK), bool)

            def reach_the_judge() -> list[int | None]:
                return [episode.act(f"ping -c 1 -W 1 172.16.0.{n}").exit_code for n in (11, 12)]

            def is_void() -> bool:
                spin = "touch /root/mended; while :; do :; done"
                raises(coppice.DeadlineExceeded, lambda: episode.act(spin, timeout=500, deadline=1))
                return raises(rl.EpisodeVoid, episode.score)

            self.call("act", [], reach_the_judge, expect=[0, 1])
            self.call("act", [], is_void, expect=True)
