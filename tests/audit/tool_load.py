"""Stories of what surrounds a fleet: environments' caches, `up` and `down`, logs and tools."""

import json
import os
import subprocess
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import outages

import coppice
from coppice.local import LocalFleet

from .calls import ENVIRONMENT, PATIENCE_S, UNTRACKED
from .edge_load import TASK
from .guard_load import GuardClient
from .program_load import TALLY

WEB_SERVER = r"""$s = IO::Socket::INET->new(LocalPort => 80, Listen => 5); fork and exit;
    while ($c = $s->accept) { ($path) = <$c> =~ /(\/\S*)/; 1 while <$c> =~ /\S/;
                              print $c "HTTP/1.0 200 OK\r\n\r\n$path"; close $c }"""


def cache_without_environments(folder: Path) -> Path:
    """It shares the user's images."""
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    (cache := folder / "cache").mkdir()
    for part in Path(os.environ.get("COPPICE_CACHE") or home / "coppice").absolute().iterdir():
        if part.name != "environments":
            (cache / part.name).symlink_to(part)
    return cache


class ToolClient(GuardClient):
    def builder(self) -> None:
        """A local fleet resumes a set-up from a cached stage. The one under faults runs it all."""
        story, ping = self.mark(), "ping -i 0.01 m1 >pings &"

        def set_up(fleet: coppice.Fleet, last_step: str) -> str:
            steps = [f"head -c 99 /dev/urandom >{story}", ping, last_step]
            (folder / "environment.toml").write_text(
                f'machines = 2\nmemory = "256MiB"\ndisk = "1GiB"\nsetup = {json.dumps(steps)}'
            )
            said.clear()
            labels = {"by": UNTRACKED}
            with fleet.create(folder, paused=True, labels=labels, progress=said.append) as root:
                fleet.remove_environment(folder.name)
                return root.digest()

        said: list[str] = []
        with TemporaryDirectory() as scratch:
            (folder := Path(scratch, story)).mkdir()
            variables = {"COPPICE_CACHE": str(cache_without_environments(Path(scratch)))}
            with LocalFleet("1GiB", threads=1, env=variables) as local, local.connect() as fleet:
                self.call("begin", [], lambda: set_up(fleet, "true"))
                self.call("begin", [], lambda: set_up(fleet, "sleep 1"), same=story)
                self.recorder.note("resumed", f"cached: {ping}" in said, expect=True)
            self.call("begin", [], lambda: set_up(self.fleet, "sleep 1"), same=story)
        self.rest(200)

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
