"""Stories at the edges: large outputs, late requests, leases, rewards and hostile guests."""

import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any

import probe
from error_names import reason_name

import coppice
from coppice import rl

from .calls import ENVIRONMENT, UNTRACKED, Refused
from .load import Client

LEASE_S = 30
SPLICE_S = 40
# The result is over 1 MiB, which a host keeps for less long than a small one.
PROBE = "test -e /root/mended && head -c 2M /dev/zero && head -c 20M /dev/zero | md5sum"
TASK = rl.Task(
    name="audit",
    prompt="",
    environment=str(ENVIRONMENT),
    inject=lambda cluster: None,
    goals={"mended": rl.succeeds(PROBE, on="m0")},
)
ATTACKS = [
    "bomb() { bomb | bomb & }; bomb; sleep 9",
    "yes >/dev/console",
    "ping -f -s 60000 m0 >/dev/null",
    "while :; do head -c 1 /dev/zero; head -c 1 /dev/zero >&2; done",
    "cat /dev/zero >/root/filler",
    "echo c >/proc/sysrq-trigger",
    "kill -STOP $PPID; sleep 9",
    "/root/probe code; sleep 9",
    "/root/probe memory 64; sleep 9",
]


def counted(result: coppice.Result) -> Any:
    """How often the command has run, and how many zeros it wrote."""
    if result.error:
        return {"error": reason_name(result.error), "message": str(result.error)}
    count, _, rest = result.stdout_bytes.partition(b"\n")
    return [result.exit_code, count[:20].decode(errors="replace"), len(rest), rest.count(0)]


class EdgeClient(Client):
    def meanwhile(self, delay_s: float, call: Callable[..., Any], *args: Any) -> threading.Timer:
        timer = threading.Timer(delay_s, self.attempt, [call, *args])
        timer.name, timer.daemon = threading.current_thread().name, True
        timer.start()
        return timer

    def talker(self) -> None:
        """Members write megabytes and end far apart, while they are checkpointed and moved."""
        hosts = self.rng.sample(self.load.hosts, self.rng.randint(1, 2))
        group = self.keep(self.fork(self.copy_of_any(), 3, clock="live", hosts=hosts))
        self.run(group[0], "echo 14 >/root/nap")
        self.load.restless |= {each.id for each in group[:2]}
        for count in range(1, 4):
            if self.load.stop.is_set():
                return
            size = self.rng.choice([1 << 10, 2 << 20, 2 << 20, 6 << 20, 24 << 20])
            command = "echo >>/root/runs; wc -l </root/runs; "
            command += f"head -c {size} /dev/zero; sleep $(cat /root/nap || echo 0)"
            timer = self.meanwhile(self.rng.uniform(0, 9), self.update, group, "protected", True)
            try:
                results = self.call(
                    "shout",
                    group,
                    lambda: group.exec(command, "m0", max_output=2 * size),
                    lambda results: [counted(each) for each in results],
                    each=[0, str(count), size, size],
                )
            finally:
                timer.join()
            if any(each.error for each in results):
                return
            self.update(group, "protected", False)

    def guardian(self) -> None:
        """Its prunes are refused, and none may take effect after the protection is lifted.

        Its handles are never refreshed, so its requests go to hosts that only pass them on.
        """
        group = self.keep(self.fork(self.pick(), 2, paused=True))
        for each in group:
            self.move(self.get(each.id))
        for _ in range(10):
            self.update(group, "protected", True)
            end = time.monotonic() + 10
            while (began := time.monotonic()) < end and not self.load.stop.is_set():
                self.attempt(self.prune, [self.rng.choice(group)], False, False)
                self.rest(0.02)
            self.update(group, "protected", False)
            self.rest(20 if began > end + 2 else 4)
            for each in group:
                self.get(each.id)

    def lessee(self) -> None:
        """A lease keeps its clusters while it is open, and leaves alone one that was saved."""
        parent = self.copy_of_any()
        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=LEASE_S)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            group = self.call(
                "lease", [parent], lambda: lease.fork(parent, 3, labels={"by": UNTRACKED}), len
            )

            def save() -> None:
                group[0].protect()
                group[0].expire(None)

            def count_later() -> int:
                self.load.stop.wait(1.5 * LEASE_S)
                return sum(map(self.exists, group))

            self.call("save", [], save)
            self.call("leased", [], count_later, expect=3, ttl=LEASE_S)

        def unprotect() -> list[bool]:
            group[0].unprotect()
            self.load.stop.wait(1.2 * LEASE_S)
            return [self.exists(each) for each in group]

        self.call("saved", [], unprotect, expect=[True, False, False])
        self.call("close", [], lambda: group.prune(force=True))

    def exists(self, cluster: coppice.Cluster) -> bool:
        with suppress(coppice.NotFound):
            return bool(self.fleet.get(cluster.id))
        return False

    def trainer(self) -> None:
        """A repair scores 1 and no repair 0, or else the fleet's failure is raised."""

        def policy(episode: rl.Episode) -> str:
            return "m0: touch /root/mended" if episode.cluster.id[-1] in "01234567" else "done"

        def play() -> list[bool]:
            with rl.rollout(start, policy, n=3, max_steps=1) as group:
                earned = [float("mended" in each.steps[0].action) for each in group]
                right = group.rewards == earned
                return [right, *(self.exists(each.cluster) for each in group.keep(2))]

        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=300)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            start = self.call("begin", [], lambda: rl.Episode.begin(lease, TASK), bool)
            self.call("score", [], lambda: start.score().reward, expect=0)
            self.call("rollout", [], play, expect=[True] * 3)
            action = "m0: sleep 2; echo >>/root/mended; wc -l </root/mended"
            for count in range(1, 8):
                if self.load.stop.is_set():
                    return
                self.call("act", [], lambda: start.act(action).observation, expect=str(count))
                self.call("score", [], lambda: start.score().reward, expect=1)
                self.rest(1)

    def contest(self) -> None:
        """Only the two best of a group are left, and they are protected."""
        self.rest(10)
        parent, scores = self.pick(), self.rng.sample(range(5), 5)
        group = self.call(
            "lease",
            [parent],
            lambda: parent.fork(5, paused=True, labels={"by": UNTRACKED}),
            len,
        )

        def compete() -> list[bool | None]:
            with group.best(2) as best:
                for each, score in zip(group, scores):
                    best.offer(each, score)
            return [self.fleet.get(c.id).protected if self.exists(c) else None for c in group]

        try:
            self.call("best", [], compete, expect=[score >= 3 or None for score in scores])
        finally:
            self.call("close", [], lambda: group.prune(force=True))

    def feller(self) -> None:
        """A recursive prune takes the descendants of an ancestor that was pruned long ago."""
        line = [self.copy_of_any()]
        for _ in range(5):
            line += self.keep(self.fork(line[-1], 1, paused=True))
        self.prune(line[1:5])
        self.rest(self.rng.choice([1, 2 * SPLICE_S]))
        self.call(
            "prune",
            line[5:],
            lambda: self.fleet.group([line[2]]).prune(recursive=True),
            force=False,
            missing_ok=False,
            recursive=True,
        )
        self.get(line[0].id)

    def vandal(self) -> None:
        """Hostile siblings stay identical, across a checkpoint, a move and a power cycle."""
        self.rest(10)
        story, attack = self.mark(), self.rng.choice(ATTACKS)
        hosts = self.rng.sample(self.load.hosts, 2)
        parent = self.copy_of_any()
        if "probe" in attack:
            program = probe.PROGRAMS[parent.arch].read_bytes()
            self.call(
                "install",
                [parent],
                lambda: parent["m1"].write("/root/probe", program, 0o755),
                size=len(program),
            )
        group = self.keep(self.fork(parent, 2, hosts=hosts))
        self.load.restless.add(group[0].id)

        def strike(cluster: coppice.Cluster) -> Any:
            try:
                result = cluster["m1"].exec(attack, timeout=0.5)
            except (coppice.AgentDown, coppice.MachineDown) as error:
                return reason_name(error)
            return [result.exit_code, result.timed_out, len(result.stdout_bytes), result.ended_ns]

        for each in group:
            self.call("attack", [each], lambda: strike(each), same=f"{story}/end", attack=attack)
        self.update(group[:1], "protected", True)
        self.digests(group, story)
        if self.load.stop.is_set():
            raise Refused
        for each in group:
            self.call("reboot", [each], each["m1"].reboot)
            self.call(
                "run",
                [each],
                lambda: each["m1"].exec("date +%s%N").stdout,
                same=f"{story}/clock",
            )
        self.digests(group, f"{story}/rebooted")
