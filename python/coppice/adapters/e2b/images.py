"""Makes a cluster whose shell is in the files of a container image, and runs a template's steps."""

import json
import posixpath
import re
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from ... import errors
from ...aio import Cluster, Fleet
from . import wire
from .shell import Shell

_ROOT = "/sandbox"
_IMAGE = re.compile(r"\w[\w.:/@-]{0,511}", re.ASCII)
_MOST_SET_UP_S = 600
_READY = 'n=0; until /bin/sh -c "$1"; do test $((n += 1)) -lt 600 || exit 1; sleep 1; done'
_STARTED = '/bin/sh -c "$1" >/dev/null 2>&1 </dev/null &'

# These are as for a Compose project, so that both share a cached boot.
_ENVIRONMENT = """\
arch = "amd64"
machines = 1
cpus = {cpus}
memory = "{memory_mib}MiB"
disk = "64GiB"
cpu_speed = "4GHz"
packages = ["curl", "docker-cli", "docker-compose", "docker.io", "jq"]
images = {{pull = "{image}", name = "sandbox"}}
"""

# As in E2B, the image is a machine's root, and no container. Docker only mounts its layers.
_MOUNT = f"""
docker image inspect --format '{{{{json .Config}}}}' sandbox
exec >&2
docker run --detach --interactive --name sandbox --network none --user 0 --no-healthcheck \\
  --entrypoint /bin/sh sandbox
mkdir {_ROOT}
mount --bind "$(docker inspect --format '{{{{.GraphDriver.Data.MergedDir}}}}' sandbox)" {_ROOT}
docker kill sandbox
systemctl stop docker.socket docker containerd
for each in proc sys dev; do mount --rbind /$each {_ROOT}/$each; done
for each in /etc/hostname /etc/hosts /etc/resolv.conf ${{SSL_CERT_FILE-}}; do
  test ! -e $each || install -D -m 644 $each {_ROOT}$each
done
"""

# E2B's templates all have this user.
_ADD_USER = """
mkdir -p -m 1777 /tmp
grep -qs ^user: /etc/passwd && exit
id=1000; while grep -qs "^[^:]*:[^:]*:$id:" /etc/passwd /etc/group; do id=$((id + 1)); done
echo user:x:$id:$id::/home/user:/bin/bash >>/etc/passwd
echo user:x:$id: >>/etc/group
mkdir -p /home/user && chown $id:$id /home/user
"""
_MAKE_FOLDER = 'test -d "$1" || { mkdir -p "$1" && chown "$_owner" "$1"; }'


@dataclass(frozen=True)
class Size:
    cpus: int = 1
    memory_mib: int = 8192


@dataclass(frozen=True)
class Recipe:
    image: str
    size: Size = Size()
    steps: tuple[tuple[str, ...], ...] = ()
    """Each has its kind, and then its arguments."""

    def __post_init__(self) -> None:
        if not _IMAGE.fullmatch(self.image):
            raise errors.InvalidRequest(f"{self.image[:200]!r} is not the name of an image")

    @classmethod
    def parse(cls, body: wire.Json, size: Size) -> "Recipe":
        wire.require_only(body, ["fromImage", "steps", "force", "startCmd", "readyCmd"])
        steps = [_parse_step(each) for each in wire.field(body, "steps", list, [])]
        for kind, name in ("START", "startCmd"), ("READY", "readyCmd"):
            if command := wire.field(body, name, str, ""):
                steps.append((kind, command))
        return cls(wire.field(body, "fromImage", str), size, tuple(steps))


def _parse_step(step: object) -> tuple[str, ...]:
    if not isinstance(step, dict):
        raise errors.InvalidRequest("each step must be an object")
    kind, arguments = wire.field(step, "type", str), wire.texts(step, "args")
    if kind not in ("RUN", "ENV", "USER", "WORKDIR"):
        raise wire.unsupported(f"{kind} in a template. Do that in its image")
    if not arguments or (kind == "ENV" and len(arguments) % 2):
        raise errors.InvalidRequest(f"a step {kind} lacks an argument")
    return kind, *arguments


async def create(
    fleet: Fleet,
    image: str,
    size: Size,
    allowed: Sequence[str],
    ttl_s: float,
    log: Callable[[str], object],
) -> Cluster:
    """Its guests may download from the `allowed` hosts. `prepare` must follow."""
    settings = _ENVIRONMENT.format(image=image, cpus=size.cpus, memory_mib=size.memory_mib)
    if allowed:
        settings += f"[outside]\nallow = {json.dumps(list(allowed))}\n"
    with tempfile.TemporaryDirectory(prefix="coppice-e2b-") as scratch:
        (folder := Path(scratch, "e2b-image")).mkdir()
        (folder / "environment.toml").write_text(settings)
        return await fleet.create(folder, "stepped", ttl=ttl_s, progress=log)


async def prepare(cluster: Cluster, recipe: Recipe, log: Callable[[str], object]) -> Shell:
    mounted = await cluster.machines[0].exec(["sh", "-ec", _MOUNT], _MOST_SET_UP_S)
    if not mounted.ok:
        raise errors.BadEnvironment(f"{recipe.image} cannot run /bin/sh: {mounted.stderr[-1000:]}")
    config = wire.parse(mounted.stdout_bytes)
    variables = dict(each.partition("=")[::2] for each in wire.texts(config, "Env"))
    await _run(cluster, Shell(_ROOT), "adding a user", _ADD_USER)
    shell = Shell(_ROOT).but(config.get("User", ""), config.get("WorkingDir", ""), variables)
    for step in recipe.steps:
        log(" ".join(step[:2]))
        shell = await _take_step(cluster, shell, *step)
    return shell


async def _take_step(cluster: Cluster, shell: Shell, kind: str, first: str, *rest: str) -> Shell:
    name = f"{kind} {first}"
    if kind == "USER":
        await _run(cluster, shell := shell.but(user=first), name, ":")
    elif kind == "WORKDIR":
        folder = posixpath.join(shell.folder or "/", first)
        await _run(cluster, shell.but(folder="/"), name, _MAKE_FOLDER, folder, as_root=True)
        shell = shell.but(folder=folder)
    elif kind == "ENV":
        for variable, value in zip([first, *rest[1::2]], rest[::2]):
            shell = shell.but(variables={variable: _expand(value, shell.variables)})
    elif kind == "RUN":
        text = 'exec "$(command -v bash || echo sh)" -c "$1"'
        await _run(cluster, shell.but(user=rest[0] if rest else ""), name, text, first)
    else:
        await _run(cluster, shell, name, _STARTED if kind == "START" else _READY, first)
    return shell


def _expand(value: str, variables: dict[str, str]) -> str:
    """As in PATH=/opt/bin:$PATH."""
    return re.sub(r"\$(\w+)|\$\{(\w+)\}", lambda name: variables.get(name[1] or name[2], ""), value)


async def _run(
    cluster: Cluster, shell: Shell, name: str, text: str, *words: str, as_root: bool = False
) -> None:
    async with await shell.start(cluster, text, *words, as_root=as_root) as script:
        exit_code, said = await script.finish()
    if exit_code:
        raise errors.BadEnvironment(f"{name} failed with exit code {exit_code}: {said}")
