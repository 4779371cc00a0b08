"""A Swarm service beside `web`, and what can go wrong with it.

It is created with its fault, so there is nothing to roll back to.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from ...blocking import Cluster
from .. import swarm_api
from .. import swarm_site as site
from ..judge_machine import JUDGE
from ..swarm_probes import MACHINES, passes
from ..task import Probe, all_of
from .parts import Change, Draws, Part, run

_CREATED_ID = "/run/service-id"
# Long enough for its replicas to start, fail or be refused.
_TAKES_HOLD_S = 2


class Service:
    """A fault changes `options`, and may confine it to a `machine`."""

    def __init__(self, draws: Draws) -> None:
        self.name, self.port = draws.name(), draws.port()
        self.version, self.replicas = draws.choice([1, 2]), draws.choice([1, 1, 2])
        self.secret = f"{draws.name().upper()}_KEY={draws.token()}"
        self.machine: str | None = None
        self.image, self.command = f"web:{self.version}", ""
        self.options = {
            "--replicas": str(self.replicas),
            "--publish": f"{self.port}:80",
            "--env": self.secret,
            # A replica that failed every 5 s would cost more CPU than all the rest of the cluster.
            "--restart-delay": "1h",
            "--update-parallelism": "0",
        }

    def confine(self, machine: str) -> str:
        self.machine, self.options["--constraint"] = machine, f"node.hostname=={machine}"
        return machine

    def update(self, options: str) -> str:
        return f"docker service update --detach --no-resolve-image {options} {self.name}"

    def create(self, cluster: Cluster) -> None:
        options = " ".join(f"{name}='{value}'" for name, value in self.options.items())
        script = f"""docker service create --detach --no-resolve-image --name {self.name} \\
                       {options} {self.image} {self.command}"""
        cluster[JUDGE].write(_CREATED_ID, cluster["m0"].exec(script).check().stdout.strip())
        cluster.advance(_TAKES_HOLD_S)

    def is_as_created(self, cluster: Cluster) -> bool:
        found = swarm_api.service(cluster, self.name)
        return not found.was_updated and found.id == cluster[JUDGE].read(_CREATED_ID)


class _Fault(NamedTuple):
    fix: list[str]
    prepare: Change = lambda cluster: None
    remains: Probe = lambda cluster: True
    """For a fault that can be mended without a change to the service."""


def _wrong_image(it: Service, draws: Draws) -> _Fault:
    right, version = it.image, it.version
    it.image = draws.choice(
        ["web:latest", f"web:{version}.1", f"wbe:{version}", f"web:{3 - version}"]
    )
    return _Fault([it.update(f"--image {right}")])


def _bad_command(it: Service, draws: Draws) -> _Fault:
    commands = [f"httpd -f -h /srv/{draws.name()}", f"{draws.name()}d --serve", "sh -c 'exit 0'"]
    it.command = draws.choice(commands)
    return _Fault([it.update("--args ''")])


def _unmet_constraint(it: Service, draws: Draws) -> _Fault:
    constraint = draws.choice(
        [f"node.hostname==m{draws.randrange(5, 10)}", "node.platform.os==windows"]
    )
    it.options["--constraint"] = constraint
    return _Fault([it.update(f"--constraint-rm {constraint}")])


def _wrong_target_port(it: Service, draws: Draws) -> _Fault:
    wrong = draws.choice([443, 8000, 8080, it.port])
    it.options["--publish"] = f"{it.port}:{wrong}"
    return _Fault([it.update(f"--publish-rm {wrong} --publish-add {it.port}:80")])


def _wrongly_published(it: Service, draws: Draws) -> _Fault:
    wrong = draws.choice(
        [
            f"published={draws.port()},target=80",
            f"published={it.port},target=80,protocol=udp",
            f"published={it.port},target=80,mode=host",
        ]
    )
    it.options["--publish"] = wrong
    return _Fault([it.update(f"--publish-rm {wrong} --publish-add {it.port}:80")])


def _too_few_replicas(it: Service, draws: Draws) -> _Fault:
    it.options["--replicas"] = str(draws.randrange(it.replicas))
    return _Fault([f"docker service scale --detach {it.name}={it.replicas}"])


def _huge_reservation(it: Service, draws: Draws) -> _Fault:
    option, unit = draws.choice([("--reserve-memory", "G"), ("--reserve-cpu", "")])
    it.options[option] = f"{draws.choice([8, 16, 64, 128])}{unit}"
    return _Fault([it.update(f"{option} 0")])


def _one_replica_a_node(it: Service, draws: Draws) -> _Fault:
    it.confine(draws.machine())
    it.replicas, it.options["--replicas"], it.options["--replicas-max-per-node"] = 2, "2", "1"
    return _Fault([it.update("--replicas-max-per-node 2")])


def _missing_folder(it: Service, draws: Draws) -> _Fault:
    machine, folder = it.confine(draws.machine()), f"/var/cache/{draws.name()}"
    it.options["--mount"] = f"type=bind,source={folder},target=/cache"
    return _Fault(
        [f"{machine}: mkdir {folder}", it.update("--force")],
        remains=passes(f"test ! -e {folder}", machine),
    )


def _failing_health_check(it: Service, draws: Draws) -> _Fault:
    url = draws.choice([f"127.0.0.1:{it.port}/", f"127.0.0.1/{draws.name()}/health"])
    it.options |= {"--health-cmd": f"wget -qO- {url}", "--health-interval": "500ms"}
    it.options |= {"--health-retries": "1"}
    return _Fault([it.update("--health-cmd 'test -s /www/index.html' --health-interval 5s")])


def _cannot_write(it: Service, draws: Draws) -> _Fault:
    user = str(draws.randrange(1000, 2000))
    option, value, fix = draws.choice(
        [("--read-only", "true", "--read-only=false"), ("--user", user, "--user 0")]
    )
    it.options[option] = value
    return _Fault([it.update(fix)])


def _wrong_variable(it: Service, draws: Draws) -> _Fault:
    name, value = draws.choice([("VERSION", "0"), ("VERSION", "dev"), ("PATH", "/opt/bin")])
    it.options["-e"] = f"{name}={value}"
    return _Fault([it.update(f"--env-rm {name}")])


def _paused_node(it: Service, draws: Draws) -> _Fault:
    machine = it.confine(draws.machine())

    def remains(cluster: Cluster) -> bool:
        return any(n.name == machine and n.is_paused for n in swarm_api.nodes(cluster).values())

    update = f"docker node update {machine} --availability"
    return _Fault([f"{update} active"], run("m0", f"{update} pause"), remains)


def _missing_image(it: Service, draws: Draws) -> _Fault:
    """Only web:2 is in use nowhere."""
    machine, tag = it.confine(draws.machine()), f"{draws.name()}:{draws.randrange(2, 20)}"
    it.version, it.image = 2, "web:2"
    return _Fault(
        [f"{machine}: docker tag {tag} web:2", it.update("--force")],
        run(machine, f"docker tag web:2 {tag}; docker rmi web:2; sync"),
        passes("! docker image inspect web:2", machine),
    )


KINDS: Mapping[str, Callable[[Service, Draws], _Fault]] = {
    "wrong-image": _wrong_image,
    "bad-command": _bad_command,
    "unmet-constraint": _unmet_constraint,
    "wrong-target-port": _wrong_target_port,
    "wrongly-published": _wrongly_published,
    "too-few-replicas": _too_few_replicas,
    "huge-reservation": _huge_reservation,
    "one-replica-a-node": _one_replica_a_node,
    "missing-folder": _missing_folder,
    "failing-health-check": _failing_health_check,
    "cannot-write": _cannot_write,
    "wrong-variable": _wrong_variable,
    "paused-node": _paused_node,
    "missing-image": _missing_image,
}


def part(draws: Draws, kind: str | None) -> Part:
    it = Service(draws)
    fault = KINDS[kind](it, draws) if kind else _Fault([])
    if not kind:
        del it.options["--restart-delay"]
    wanted = site.Site(it.name, it.port, it.replicas, str(it.version), it.secret, it.machine)
    variable = it.secret.partition("=")[0]

    def inject(cluster: Cluster) -> None:
        fault.prepare(cluster)
        it.create(cluster)

    return Part(
        name=f"`{it.name}` answers on every machine",
        contract=f"The Swarm service `{it.name}` should have "
        f"{'one replica' if it.replicas == 1 else 'two replicas'} of web:{it.version}"
        f"{f', on {it.machine} only' if it.machine else ''}, with the image's own command and the "
        f'{variable} that it has now. It should show customers "version {it.version}" on port '
        f"{it.port} of every machine.",
        symptom=f"`{it.name}` has not worked properly since it was deployed.",
        inject=inject,
        fix=fault.fix,
        works=site.reaches_every_replica(MACHINES, 1, wanted),
        stuck=all_of(it.is_as_created, fault.remains),
        watch={f"`{it.name}`": site.serves_a_page(MACHINES, 1, wanted, sample=1)},
        audits={f"`{it.name}`, for some": site.accepts_everyone(MACHINES, 1, wanted)},
    )
