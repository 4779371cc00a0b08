"""What an operator does to the `swarm` environment, with the right answer to every command."""

import random
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace

MANAGERS = "m0", "m1", "m2"
WORKERS = "m3", "m4"
MACHINES = MANAGERS + WORKERS


@dataclass(frozen=True)
class Command:
    machine: str
    script: str
    expected: str
    """A regular expression for all of its standard output."""
    remember: Callable[[str], None] = lambda stdout: None
    """Is given the output, if later commands' answers depend on it."""

    def accepts(self, stdout: str) -> bool:
        return re.fullmatch(self.expected, stdout.strip(), re.DOTALL) is not None


@dataclass
class SwarmState:
    """What commands have made of a cluster. A fork inherits it."""

    replicas: int = 5
    version: int = 1
    drained: str | None = None
    keys: dict[str, str] = field(default_factory=dict)
    files: dict[tuple[str, str], str] = field(default_factory=dict)
    checksums: dict[str, str] = field(default_factory=dict)
    """Of the large file on each machine that has one."""


class Operator:
    """Chooses commands at random, and keeps `state` in step with them."""

    def __init__(self, state: SwarmState, rng: random.Random) -> None:
        self._state = state
        self._rng = rng

    def commands(self, count: int) -> Iterator[Command]:
        weights = self._weights()
        for action in self._rng.choices(list(weights), list(weights.values()), k=count):
            yield action()

    def probes(self) -> list[Command]:
        """What a judge would run at the end: it looks at the Swarm, etcd and the site."""
        pages = [replace(self._fetch_page(), machine=machine) for machine in MACHINES]
        return [self.list_nodes(), self._list_services(), self._get_key(), *pages]

    def _weights(self) -> dict[Callable[[], Command], int]:
        return {
            self.list_nodes: 8,
            self._list_services: 10,
            self._list_tasks: 6,
            self._inspect_service: 6,
            self._list_containers: 6,
            self._look_at_machine: 12,
            self._read_logs: 8,
            self._fetch_page: 8,
            self._put_key: 8,
            self._get_key: 6,
            self._write_file: 5,
            self._read_file: 4,
            self._scale: 4,
            self._update: 2,
            self._kill_container: 3,
            self._drain_or_activate: 2,
            self._run_container: 2,
        }

    def _on_manager(self, script: str, expected: str) -> Command:
        return Command(self._rng.choice(MANAGERS), script, expected)

    def _anywhere(self, script: str, expected: str) -> Command:
        return Command(self._rng.choice(MACHINES), script, expected)

    def _fresh_word(self) -> str:
        return f"{self._rng.getrandbits(96):024x}"

    def list_nodes(self) -> Command:
        lines = [f"{m} Ready {'Drain' if m == self._state.drained else 'Active'}" for m in MACHINES]
        columns = "{{.Hostname}} {{.Status}} {{.Availability}}"
        return self._on_manager(f"docker node ls --format '{columns}'", "\n".join(lines))

    def _list_services(self) -> Command:
        expected = rf".* web +replicated +\d+/{self._state.replicas} +web:{self._state.version} .*"
        return self._on_manager("docker service ls", expected)

    def _list_tasks(self) -> Command:
        return self._on_manager("docker service ps web", r"ID .* web\.\d+ .*")

    def _inspect_service(self) -> Command:
        script = "docker service inspect web --format '{{.Spec.Mode.Replicated.Replicas}}'"
        return self._on_manager(script, str(self._state.replicas))

    def _list_containers(self) -> Command:
        return self._anywhere("docker ps", "CONTAINER ID .*")

    def _look_at_machine(self) -> Command:
        looks = {
            "systemctl is-active docker": "active",
            "wg show wg0 peers | wc -l": "4",
            "ss -Htln 'sport = 7946' | wc -l": "1",
            "df --output=target /": r"Mounted on\n/",
            "ps -C dockerd -o comm=": "dockerd",
            f"ping -c 1 {self._rng.choice(MACHINES)}.wg": ".* 1 received.*",
        }
        return self._anywhere(*self._rng.choice(list(looks.items())))

    def _read_logs(self) -> Command:
        return self._anywhere("journalctl -u docker -n 30", ".*dockerd.*")

    def _fetch_page(self) -> Command:
        # Replicas may be starting, or have just been killed.
        script = "curl -fsS -m 2 --retry 30 --retry-delay 1 --retry-all-errors localhost"
        return self._anywhere(script, "version [12]")

    def _put_key(self) -> Command:
        key, value = f"/config/{self._rng.randrange(20)}", self._fresh_word()
        self._state.keys[key] = value
        return self._anywhere(f"etcdctl put {key} {value}", "OK")

    def _get_key(self) -> Command:
        key = self._rng.choice([*self._state.keys, "/config/unset"])
        return self._anywhere(
            f"etcdctl get {key} --print-value-only", self._state.keys.get(key, "")
        )

    def _write_file(self) -> Command:
        machine, path = self._rng.choice(MACHINES), f"/etc/app{self._rng.randrange(5)}.conf"
        word = self._state.files[machine, path] = self._fresh_word()
        return Command(machine, f"echo {word} > {path}", "")

    def _read_file(self) -> Command:
        if not self._state.files:
            return self._write_file()
        (machine, path), word = self._rng.choice(list(self._state.files.items()))
        return Command(machine, f"cat {path}", word)

    def _change(self, script: str, expected: str) -> Command:
        # Swarm refuses a change that races with one of its own ("update out of sequence").
        return self._on_manager(f"for _ in 1 2 3; do {script} && exit; done; exit 1", expected)

    def _scale(self) -> Command:
        count = self._state.replicas = self._rng.randint(3, 8)
        return self._change(f"docker service scale --detach web={count}", f"web scaled to {count}")

    def _update(self) -> Command:
        version = self._state.version = 3 - self._state.version
        options = f"--detach --no-resolve-image --image web:{version}"
        return self._change(f"docker service update {options} web", "web")

    def _kill_container(self) -> Command:
        # The container may end by itself between the two commands.
        script = "docker ps -qf name=web | head -1 | xargs -r docker kill || true"
        return self._anywhere(script, "[0-9a-f]*")

    def _drain_or_activate(self) -> Command:
        if node := self._state.drained:
            self._state.drained, availability = None, "active"
        else:
            node = self._state.drained = self._rng.choice(WORKERS)
            availability = "drain"
        return self._change(f"docker node update --availability {availability} {node}", node)

    def _run_container(self) -> Command:
        word = self._fresh_word()
        return self._anywhere(f"docker run --rm busybox echo {word}", word)


if __name__ == "__main__":  # A script for bench-crowd.
    for command in Operator(SwarmState(), random.Random(1)).commands(1000):
        print(MACHINES.index(command.machine), command.script)
