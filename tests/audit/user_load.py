"""A story of two users, who share a cluster and race for the last places in a quota."""

import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import coppice
from coppice.local import PROGRAM

from .calls import ENVIRONMENT, PATIENCE_S
from .cold_load import ColdClient
from .detail_load import raises

QUOTA = 6
RIVALS = 10
COUNT = "echo >>/root/count; wc -l </root/count"


class UserClient(ColdClient):
    def administer(self, *words: object) -> None:
        def run() -> None:
            with self.program(PROGRAM, "user", *words, f"--patience={PATIENCE_S}s") as cli:
                complaint = cli.communicate()[1]
            if cli.returncode:
                raise coppice.Error(complaint)

        self.call("user", [], run, words=list(map(str, words[:2])))

    @contextmanager
    def new_user(self, *options: str) -> Iterator[tuple[str, coppice.Fleet]]:
        name = self.mark()
        folder = self.load.fleet.parent / f"user-{name}"

        def prune_all() -> None:
            self.fleet.group(c for c in self.fleet.list() if c.user == name).prune(force=True)

        self.administer("add", name, f"--out={folder}", *options)
        try:
            with coppice.connect(folder, patience=PATIENCE_S) as fleet:
                yield name, fleet
        finally:
            self.attempt(self.call, "close", [], prune_all)
            shutil.rmtree(folder)

    def expect_denial(self, what: str, call: Callable[[], object]) -> None:
        self.call(
            "denied", [], lambda: raises(coppice.PermissionDenied, call), expect=True, of=what
        )

    def colleague(self) -> None:
        """No fault opens a wall, or moves a quota by one."""
        self.rest(3)
        with ExitStack() as stack:
            _, ada = stack.enter_context(self.new_user())
            name, bob = stack.enter_context(self.new_user(f"--clusters={QUOTA}"))
            host = self.rng.choice(self.load.hosts)
            hers = self.call("begin", [], lambda: ada.create(ENVIRONMENT, "stepped"), bool)
            self.call("counted", [], lambda: hers["m0"].exec(COUNT).stdout, expect="1\n")
            self.expect_denial("get", lambda: bob.get(hers.id))
            self.call("share", [], hers.share)
            shared = self.call("shared", [], lambda: bob.get(hers.id), bool)
            self.expect_denial("exec", lambda: shared["m0"].exec(COUNT))
            self.expect_denial("prune", shared.prune)

            [first] = self.call("lease", [], lambda: shared.fork(1, hosts=[host]), bool)
            for _ in range(3):
                self.fill_quota(bob, [shared, first])
            self.call("share", [], hers.unshare)
            self.expect_denial("fork", lambda: shared.fork(1, paused=True))
            self.call("counted", [], lambda: hers["m0"].exec(COUNT).stdout, expect="2\n")
            self.call("listed", [], lambda: [c.id for c in ada.list()], expect=[hers.id])
            self.call("close", [], lambda: hers.prune(recursive=True), expect=[hers.id])
            self.call("counted", [], lambda: first["m0"].exec(COUNT).stdout, expect="2\n")
            self.administer("revoke", name)
            self.expect_denial("list", bob.list)

    def fill_quota(self, user: coppice.Fleet, parents: list[coppice.Cluster]) -> None:
        """The user has only the last of the parents, before and after."""

        def fork(parent: coppice.Cluster) -> list[str]:
            try:
                return [parent.fork(1, paused=True)[0].id]
            except coppice.QuotaExceeded:
                return []

        def race() -> list[str]:
            with ThreadPoolExecutor(RIVALS) as threads:
                return sum(threads.map(fork, self.rng.choices(parents, k=RIVALS)), [])

        made = self.call("lease", [], race, len, expect=QUOTA - 1)
        own = sorted([*made, parents[-1].id])
        listed = self.call(
            "listed", [], user.list, lambda all: sorted(c.id for c in all), expect=own
        )
        self.call("close", [], user.group(c for c in listed if c.id in made).prune, bool)
        self.rest(2)
