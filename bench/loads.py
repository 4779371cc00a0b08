"""The two loads of training.py: which clusters its steps fork, and what its rollouts do there.

  light   one idle Swarm, and an operator's commands
  mixed   five kinds of parent in three environments, most of them with work of their own. One
          group in twenty inherits a crash-looping service. Each rollout also reads back a large
          file that it inherited, and writes a new one, whose size is heavy-tailed up to 1 GiB.
"""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from rollout import MACHINES, Command, Operator, SwarmState

SERVICE = "docker service create --detach --no-resolve-image"
HEALTH_CHECKS = f"""{SERVICE} --name api --replicas 5 \
    --health-cmd 'wget -qO /dev/null 127.0.0.1' --health-interval 10s web:1"""
CRASH_LOOP = f"{SERVICE} --name crashing --replicas 5 busybox false"
WEB_TRAFFIC = """systemd-run python3 -c '
import contextlib, time, urllib.request
while True:
    with contextlib.suppress(Exception):
        urllib.request.urlopen("http://m3/", timeout=1).read()
    time.sleep(0.125)'"""
DATABASE_TRAFFIC = "systemd-run pgbench -h m0 -U postgres --rate 8 --time 10000000 postgres"
DATABASE = str(Path(__file__).parent / "environments/database")

# A Pareto distribution. Half of the files are under 5 MiB, 4% over 100 MiB, and the mean is 27.
SMALLEST_FILE_BYTES, LARGEST_FILE_BYTES, FILE_SIZE_EXPONENT = 2 << 20, 1 << 30, 0.8


class ShellOperator(Operator):
    """For machines that run no service."""

    def probes(self) -> list[Command]:
        return list(self.commands(len(MACHINES)))

    def _weights(self) -> dict[Callable[[], Command], int]:
        return {self._look_around: 6, self._write_file: 2, self._read_file: 2}

    def _look_around(self) -> Command:
        looks = {
            "systemctl is-active systemd-journald": "active",
            "df --output=target /": r"Mounted on\n/",
            "ps -p 1 -o pid=": "1",
            f"ping -c 1 {self._rng.choice(MACHINES)}": ".* 1 received.*",
        }
        return self._anywhere(*self._rng.choice(list(looks.items())))


class DatabaseOperator(ShellOperator):
    """For environments/database."""

    def _weights(self) -> dict[Callable[[], Command], int]:
        return super()._weights() | {self._put_row: 5, self._get_row: 5, self._count_accounts: 2}

    def _query(self, sql: str, expected: str) -> Command:
        return self._anywhere(f'psql -h m0 -U postgres -qAtc "{sql}"', expected)

    def _put_row(self) -> Command:
        key, value = str(self._rng.randrange(20)), self._fresh_word()
        self._state.keys[key] = value
        upsert = "on conflict (key) do update set value = excluded.value"
        return self._query(f"insert into config values ('{key}', '{value}') {upsert}", "")

    def _get_row(self) -> Command:
        key = self._rng.choice([*self._state.keys, "unset"])
        expected = self._state.keys.get(key, "")
        return self._query(f"select value from config where key = '{key}'", expected)

    def _count_accounts(self) -> Command:
        return self._query("select count(*) from pgbench_accounts", "200000")


@dataclass(frozen=True)
class Family:
    """A root cluster and its descendants."""

    name: str
    environment: str
    popularity: float = 1
    operator: type[Operator] = Operator
    work: str = "true"
    """Run once on the root's m1, to start what the family does when nobody gives it commands."""

    @property
    def is_swarm(self) -> bool:
        return self.operator is Operator


MIXED_FAMILIES = [
    Family("web_traffic", "swarm", 1, work=WEB_TRAFFIC),
    Family("health_checks", "swarm", 1 / 2, work=HEALTH_CHECKS),
    Family("database", DATABASE, 1 / 3, DatabaseOperator, DATABASE_TRAFFIC),
    Family("idle", "swarm", 1 / 4),
    Family("bare", "minimal", 1 / 5, ShellOperator),
]


def with_large_files(
    commands: Iterator[Command], count: int, state: SwarmState, rng: random.Random
) -> Iterator[Command]:
    """Adds one read of an inherited file, and later one write, at random places among `count`."""
    read_at, write_at = sorted(rng.randrange(count) for _ in range(2))
    for index, command in enumerate(commands):
        if index == read_at and state.checksums:
            machine, checksum = rng.choice(list(state.checksums.items()))
            yield Command(machine, "cksum </var/large", checksum)
        if index == write_at:
            yield write_large_file(state, rng)
        yield command


def write_large_file(state: SwarmState, rng: random.Random) -> Command:
    machine = rng.choice(MACHINES)
    size = min(int(SMALLEST_FILE_BYTES * rng.paretovariate(FILE_SIZE_EXPONENT)), LARGEST_FILE_BYTES)
    # Siblings may draw the same random bytes. Shifted by different amounts, they share no page.
    shift = rng.randrange(1, 4096)
    source = f"{{ printf %{shift}s; head -c {size - shift} /dev/urandom; }}"
    remember = partial(state.checksums.__setitem__, machine)
    return Command(machine, f"{source} | tee /var/large | cksum", rf"\d+ {size}", remember)
