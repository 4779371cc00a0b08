"""A Swarm service beside `web`, and what can go wrong with it.

It is created with its fault, so there is nothing to roll back to.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from ....blocking import Cluster
from ... import swarm_api
from ... import swarm_site as site
from ...machine_probes import MACHINES
from ..parts import Change, Draws, Kinds, Part, run

# Long enough for its replicas to start, fail or be refused.
_TAKES_HOLD_S = 2


class Service:
    """A fault changes `options`, and may confine it to a `machine`."""

    def __init__(self, draws: Draws) -> None:
        self.name, self.port = draws.name(), draws.port()
        self.version, self.replicas = draws.choice([1, 2]), draws.choice([1, 1, 2])
        variable = f"{draws.name().upper()}_KEY"
        self.secret, self.old_secret = (f"{variable}={draws.token()}" for _ in range(2))
        self.machine: str | None = None
        self.image, self.command = f"web:{self.version}", ""
        self.options = {
            "--replicas": str(self.replicas),
            "--publish": f"{self.port}:80",
            "--env": self.secret,
            # A replica that failed every 5 s would cost more CPU than all the rest of the cluster.
            # No episode lasts so long. A failure during a repair would pass the delay on.
            "--restart-delay": "8760h",
            "--update-parallelism": "0",
        }

    def confine(self, machine: str) -> str:
        self.machine, self.options["--constraint"] = machine, f"node.hostname=={machine}"
        return machine

    def update(self, options: str) -> str:
        options = f"{options} --env-add {self.secret}".lstrip()
        return f"docker service update --detach --no-resolve-image {options} {self.name}"

    def create(self, cluster: Cluster) -> None:
        options = " ".join(f"{name}='{value}'" for name, value in self.options.items())
        script = f"""docker service create --detach --no-resolve-image --name {self.name} \\
                       {options} {self.image} {self.command}"""
        cluster["m0"].exec(script).check()
        cluster.advance(_TAKES_HOLD_S)


class _Fault(NamedTuple):
    fix: list[str]
    prepare: Change = lambda cluster: None
    running: int = 0
    """How many replicas run in spite of it."""


KINDS: Kinds[Callable[[Service, Draws], _Fault]] = Kinds()


@KINDS.add
def _wrong_image(it: Service, draws: Draws) -> _Fault:
    right, version = it.image, it.version
    other = f"web:{3 - version}"
    it.image = draws.choice(["web:latest", f"web:{version}.1", f"wbe:{version}", other])
    return _Fault([it.update(f"--image {right}")], running=it.replicas if it.image == other else 0)


@KINDS.add
def _bad_command(it: Service, draws: Draws) -> _Fault:
    commands = [f"httpd -f -h /srv/{draws.name()}", f"{draws.name()}d --serve", "sh -c 'exit 0'"]
    it.command = draws.choice(commands)
    return _Fault([it.update("--args ''")])


@KINDS.add
def _unmet_constraint(it: Service, draws: Draws) -> _Fault:
    constraint = draws.choice(
        [f"node.hostname==m{draws.randrange(5, 10)}", "node.platform.os==windows"]
    )
    it.options["--constraint"] = constraint
    return _Fault([it.update(f"--constraint-rm {constraint}")])


@KINDS.add
def _wrong_target_port(it: Service, draws: Draws) -> _Fault:
    wrong = draws.choice([443, 8000, 8080, it.port])
    it.options["--publish"] = f"{it.port}:{wrong}"
    fix = it.update(f"--publish-rm {wrong} --publish-add {it.port}:80")
    return _Fault([fix], running=it.replicas)


@KINDS.add
def _wrongly_published(it: Service, draws: Draws) -> _Fault:
    other = draws.port()
    wrong = draws.choice(
        [
            f"published={other},target=80",
            f"published={it.port},target=80,protocol=udp",
            f"published={it.port},target=80,mode=host",
        ]
    )
    it.options["--publish"] = wrong
    remove = f"--publish-rm {wrong}"
    if str(other) in wrong:  # Docker removes by target, so a second run would take the right one.
        remove = f"$(docker service ls | grep -q :{other}- && echo {remove})"
    return _Fault([it.update(f"{remove} --publish-add {it.port}:80")], running=it.replicas)


@KINDS.add
def _too_few_replicas(it: Service, draws: Draws) -> _Fault:
    running = draws.randrange(it.replicas)
    it.options["--replicas"] = str(running)
    return _Fault([it.update(f"--replicas {it.replicas}")], running=running)


@KINDS.add
def _huge_reservation(it: Service, draws: Draws) -> _Fault:
    option, unit = draws.choice([("--reserve-memory", "G"), ("--reserve-cpu", "")])
    it.options[option] = f"{draws.choice([8, 16, 64, 128])}{unit}"
    return _Fault([it.update(f"{option} 0")])


@KINDS.add
def _one_replica_a_node(it: Service, draws: Draws) -> _Fault:
    it.confine(draws.machine())
    it.replicas, it.options["--replicas"], it.options["--replicas-max-per-node"] = 2, "2", "1"
    return _Fault([it.update("--replicas-max-per-node 2")], running=1)


@KINDS.add
def _missing_folder(it: Service, draws: Draws) -> _Fault:
    machine, folder = it.confine(draws.machine()), f"/var/cache/{draws.name()}"
    it.options["--mount"] = f"type=bind,source={folder},target=/cache"
    return _Fault([f"{machine}: mkdir {folder}", it.update("--force")])


@KINDS.add
def _failing_health_check(it: Service, draws: Draws) -> _Fault:
    url = draws.choice([f"127.0.0.1:{it.port}/", f"127.0.0.1/{draws.name()}/health"])
    it.options |= {"--health-cmd": f"wget -qO- {url}", "--health-interval": "500ms"}
    it.options |= {"--health-retries": "1"}
    return _Fault([it.update("--health-cmd 'test -s /www/index.html' --health-interval 5s")])


@KINDS.add
def _cannot_write(it: Service, draws: Draws) -> _Fault:
    user = str(draws.randrange(1000, 2000))
    option, value, fix = draws.choice(
        [("--read-only", "true", "--read-only=false"), ("--user", user, "--user 0")]
    )
    it.options[option] = value
    return _Fault([it.update(fix)])


@KINDS.add
def _wrong_variable(it: Service, draws: Draws) -> _Fault:
    name, value = draws.choice([("VERSION", "0"), ("VERSION", "dev"), ("PATH", "/opt/bin")])
    it.options["-e"] = f"{name}={value}"
    return _Fault([it.update(f"--env-rm {name}")], running=0 if name == "PATH" else it.replicas)


@KINDS.add
def _paused_node(it: Service, draws: Draws) -> _Fault:
    machine = it.confine(draws.machine())
    update = f"docker node update {machine} --availability"
    return _Fault([it.update(""), f"{update} active"], run("m0", f"{update} pause"))


@KINDS.add
def _missing_image(it: Service, draws: Draws) -> _Fault:
    """Only web:2 is in use nowhere."""
    machine, tag = it.confine(draws.machine()), f"{draws.name()}:{draws.randrange(2, 20)}"
    it.version, it.image = 2, "web:2"
    return _Fault(
        [f"{machine}: docker tag {tag} web:2", it.update("--force")],
        run(machine, f"docker tag web:2 {tag}; docker rmi web:2; sync"),
    )


def part(draws: Draws, kind: str | None) -> Part:
    it = Service(draws)
    fault = KINDS[kind](it, draws) if kind else _Fault([])
    if kind:
        it.options["--env"] = it.old_secret
    else:
        del it.options["--restart-delay"]
    wanted = site.Site(it.name, it.port, it.replicas, str(it.version), it.secret, it.machine)

    def inject(cluster: Cluster) -> None:
        fault.prepare(cluster)
        it.create(cluster)

    def still_runs(cluster: Cluster) -> bool:
        replicas = swarm_api.replicas(cluster, swarm_api.service(cluster, it.name))
        return sum(each.is_running for each in replicas) >= fault.running

    return Part(
        name=f"`{it.name}` answers on every machine",
        contract=f"The Swarm service `{it.name}` should have "
        f"{'one replica' if it.replicas == 1 else 'two replicas'} of web:{it.version}"
        f"{f', on {it.machine} only' if it.machine else ''}, with the image's own command and "
        f'{it.secret}. It should show customers "version {it.version}" on port '
        f"{it.port} of every machine.",
        symptom=f"`{it.name}` has not worked properly since it was deployed.",
        inject=inject,
        fix=fault.fix,
        works=site.reaches_every_replica(MACHINES, 1, wanted),
        is_faultless=site.reaches_every_replica(MACHINES, 1, replace(wanted, variable=None)),
        still_works=still_runs,
        watch={f"`{it.name}`": site.serves_a_page(MACHINES, 1, wanted, sample=1)},
        audits={
            f"`{it.name}`, for some": site.accepts_everyone(MACHINES, 1, wanted),
            f"the replicas of `{it.name}`": lambda cluster: site.has_its_replicas(cluster, wanted),
        },
    )
