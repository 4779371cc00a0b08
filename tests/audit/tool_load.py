"""Stories of what surrounds a fleet: environments' caches, `up` and `down`, logs and tools."""

import json
import shutil
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import outages

import coppice
from coppice.blocking.connection import Connection
from coppice.fleet_folder import FleetFolder
from coppice.local import LocalFleet

from .calls import ENVIRONMENT, PATIENCE_S, UNTRACKED
from .edge_load import TASK
from .guard_load import GuardClient
from .program_load import TALLY

WEB_SERVER = r"""$s = IO::Socket::INET->new(LocalPort => 80, Listen => 5); fork and exit;
    while ($c = $s->accept) { ($path) = <$c> =~ /(\/\S*)/; 1 while <$c> =~ /\S/;
                              print $c "HTTP/1.0 200 OK\r\n\r\n$path"; close $c }"""


class Through(Connection):
    """Sends everything to one host, unless that has just failed."""

    def __init__(self, fleet: Path, address: str) -> None:
        super().__init__(FleetFolder(fleet), patience_s=PATIENCE_S)
        self._address = address

    def _choose(self, *preferred: str | None) -> str:
        return super()._choose(self._address, *preferred)


class ToolClient(GuardClient):
    def builder(self) -> None:
        """One host sets up from a stage that it has cached, and another from the boot."""
        self.rest(40)
        story, (cached, fresh) = self.mark(), self.rng.sample(self.load.hosts, 2)
        (folder := self.load.fleet.parent / f"staged-{story}").mkdir()

        def digest_on(host: str, last_step: str) -> str:
            steps = [f"head -c 99 /dev/urandom >{story}", "ping -i 0.01 m1 >pings &", last_step]
            (folder / "environment.toml").write_text(
                f'machines = 2\nmemory = "256MiB"\ndisk = "1GiB"\nsetup = {json.dumps(steps)}'
            )
            lines: list[str] = []
            labels = {"by": UNTRACKED}
            with (
                coppice.Fleet(Through(self.load.fleet, host)) as fleet,
                fleet.create(folder, paused=True, labels=labels, progress=lines.append) as root,
            ):
                self.recorder.note("stages", [each for each in lines if "cached" in each])
                with suppress(coppice.NotFound):
                    self.fleet.remove_environment(folder.name)
                return root.digest()

        try:
            self.call("begin", [], lambda: digest_on(cached, "true"))
            for host in cached, fresh:
                self.call("begin", [], lambda: digest_on(host, "sleep 1"), same=story)
        finally:
            for host in cached, fresh:
                cache = folder.parent / f"host{self.load.hosts.index(host)}.cache"
                shutil.rmtree(cache / "environments", ignore_errors=True)

    def landlord(self) -> None:
        """A fleet of its own loses nothing, in whatever order it is killed, stopped and started."""
        self.rest(20)
        hosts = self.rng.randint(1, 2)
        with LocalFleet("1GiB", hosts, threads=1) as local, local.connect(PATIENCE_S) as fleet:
            cluster = self.call("begin", [], lambda: fleet.create(ENVIRONMENT, "stepped"), bool)
            for count in range(1, 9):
                if self.load.stop.is_set():
                    return
                self.call("local", [], lambda: int(cluster["m0"].exec(TALLY).stdout), expect=count)
                [cluster] = self.call("local", [], lambda: cluster.fork(1), len)
                self.interrupt(local, [*outages.ETCD, *(f"h{n}" for n in range(hosts))])
                self.call("up", [], lambda: local.run("up").returncode, expect=0)
                self.rest(5)

    def interrupt(self, local: LocalFleet, nodes: list[str]) -> None:
        way = self.rng.choice(["kill", "down", "down --force"])
        if way == "kill":
            outages.kill(local, *self.rng.sample(nodes, self.rng.randint(1, len(nodes))))
        else:

            def show(done: subprocess.CompletedProcess[str]) -> str:
                return done.stderr if done.returncode else ""

            self.call("down", [], lambda: local.run(*way.split()), show, expect="", way=way)

    def gymnast(self) -> None:
        """Gymnasium pays 1 for a repair and 0 for none, or else raises the fleet's failure."""
        import gymnasium

        self.rest(20)
        with ExitStack() as stack:
            env: Any = gymnasium.make(
                "coppice.rl.gym:coppice/Repair-v0", task=TASK, dir=self.load.fleet, ttl=300
            )
            stack.callback(self.attempt, self.call, "close", [], env.close)
            for action, reward in ("m0: touch /root/mended", 1), ("m1: touch /root/mended", 0):
                self.call("begin", [], env.reset, bool)
                self.call("act", [], lambda: env.step(action)[1], expect=0)
                self.call("score", [], lambda: env.step("done")[1], expect=reward)

    def surfer(self) -> None:
        """curl gets a guest's page through a forwarded port, or else says that it has failed."""
        cluster, _ = self.siblings(self.copy_of_any(), clock="live")
        self.run(cluster, f"perl -MIO::Socket::INET -e '{WEB_SERVER}' >/dev/null 2>&1")
        with cluster["m0"].forward(80) as forward:
            for path in (f"/{self.mark()}" for _ in range(5)):
                curl = ["curl", "-sS", "--noproxy", "*", f"http://127.0.0.1:{forward.port}{path}"]
                self.call(
                    "port", [cluster], lambda: subprocess.check_output(curl, text=True), expect=path
                )
                self.rest(4)

    def clerk(self) -> None:
        """A fork is in a host's log under the client's own id, unless that host has died since."""
        self.rest(10)
        mark = self.keep(self.fork(self.pick(), 1, named=True, paused=True))[0].labels["by"]

        def count() -> int:
            self.rest(1)
            logs: list[Path] = list(self.load.fleet.parent.glob("host*.log"))
            words = f'"request_id":"{mark}","method":"Fork","result":"OK"'.encode()
            lines = (line for log in logs for line in log.read_bytes().splitlines())
            return sum(words in line and b'"forwarded":true' not in line for line in lines)

        self.call("logged", [], count, fork=mark)
