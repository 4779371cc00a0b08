"""An environment for Harbor's own tasks: `harbor run -e coppice.adapters.harbor:Environment`.

A task's containers are started once, in one machine, as `coppice init --from` would start them.
Each trial is a fork of that start.
"""

import asyncio
import json
import math
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, contextmanager, nullcontext
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal, TypeVar
from weakref import WeakValueDictionary

from harbor.environments import definition
from harbor.environments.base import BaseEnvironment, ExecResult, SandboxBuildFailedError
from harbor.environments.capabilities import EnvironmentCapabilities
from harbor.environments.compose_service_ops import ComposeServiceOpsMixin
from harbor.environments.dind_compose import DinDComposeOps
from harbor.environments.docker import self_bind_mount
from harbor.environments.docker.compose_env import ComposeInfraEnvVars, legacy_log_mount_env_vars
from harbor.environments.options import EnvironmentOptions
from harbor.models.task.config import NetworkMode, NetworkPolicy
from pydantic import Field

from .. import errors
from ..blocking import Cluster, Exposure, Machine
from ..lease import Lease
from ..program import PROGRAM
from ..rl import endings
from ..rl.handles import with_timeout
from ..rl.source import EpisodeSource
from . import harbor_network, harbor_verification
from .failures import Attempt, call
from .harbor_network import Model, ModelServer

Value = TypeVar("Value")

_MOST_CPUS = 8
_MOST_OUTPUT = 192 << 20  # All that a host allows.
_IMAGE = "harbor-task"
_CANNOT_START = 126
# Not `docker-compose start`, which would also run the services that it depends on again.
_START_IF_STOPPED = (
    "docker ps -q -f status=exited -f label=com.docker.compose.service=main | xargs -r docker start"
)
_MOST_STARTING_S = 600
_MOST_FETCHING_S = 3600
_KEEP_ALIVE = ["sh", "-c", "sleep infinity"]


class Options(EnvironmentOptions):
    clock: Literal["live", "stepped"] = Field(
        "live", description="Stepped trials stay exact, but stand still while an agent sleeps."
    )
    offline: bool = Field(False, description="Give tasks only what `recording` has, if anything.")
    recording: str | None = Field(None, description="The name under which downloads are kept.")
    serve: str | None = Field(
        None,
        pattern=r"^https?://[^=]+=https?://",
        description="ORIGIN=URL: a server that the agent's container reaches under that origin.",
    )
    expose: str | None = Field(
        None,
        pattern=r".:\d+$",
        description="A HOST:PORT that the agent's container reaches as host.docker.internal:PORT.",
    )


@dataclass(frozen=True)
class _Project:
    """A task's Compose project. Equal ones share a start."""

    content_hash: str
    folder: Path
    """Where relative paths begin, in all of its files."""
    defaults: dict[str, Any]
    """Of the service in which the agent works. The files override them."""
    files: list[Path]
    main: dict[str, Any]
    """What Harbor adds to that service."""
    variables: dict[str, str]
    cpus: int
    memory_mb: int
    """The machine has at least what these two ask for, as far as one can."""
    outside: str
    """The environment's [outside] table, if it needs one."""

    def start(self, lease: Lease, warn: Callable[[str], object]) -> Cluster:
        with tempfile.TemporaryDirectory(prefix="coppice-harbor-") as scratch:
            folder = Path(scratch, "harbor-task")
            first = _write_main(Path(scratch, "compose.yaml"), self.defaults)
            last = _write_main(Path(scratch, "added.yaml"), self.main)
            options = [word for file in (*self.files, last) for word in ("-f", str(file))]
            options += ["--project-directory", str(self.folder)]
            converted = subprocess.run(
                [str(PROGRAM), "init", str(folder), "--from", str(first), *options],
                env={**os.environ, **self.variables},
                capture_output=True,
                text=True,
            )
            if converted.returncode != 0:
                raise SandboxBuildFailedError(converted.stderr.strip())
            if converted.stderr:
                warn(converted.stderr.strip())
            self._enlarge(folder / "environment.toml")
            with open(folder / "environment.toml", "a", encoding="utf-8") as file:
                file.write(self.outside)
            try:
                return lease.create(str(folder), clock="stepped")
            except errors.BadEnvironment as error:
                raise SandboxBuildFailedError(str(error)) from error

    def _enlarge(self, file: Path) -> None:
        """A further GiB is for Linux and Docker."""
        least = {"cpus = ": self.cpus, 'memory = "': min(math.ceil(self.memory_mb / 1024) + 1, 64)}
        file.write_text(
            re.sub(
                r'^(cpus = |memory = ")(\d+)',
                lambda line: f"{line[1]}{max(int(line[2]), least[line[1]])}",
                file.read_text("utf-8"),
                count=2,
                flags=re.MULTILINE,
            ),
            "utf-8",
        )


def _write_main(file: Path, settings: dict[str, Any]) -> Path:
    model = {"name": "task", "services": {"main": settings}}
    file.write_text(json.dumps(model, ensure_ascii=False).replace("$", "$$"), "utf-8")
    return file


class _SharedStart:
    """Made by the first trial that needs it, and pruned when no trial does."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._trials = 0
        self._resources = ExitStack()
        self._cluster: Cluster | None = None

    @asynccontextmanager
    async def held(self, make: Callable[[Lease], Cluster]) -> AsyncIterator[Cluster]:
        self._trials += 1
        try:
            async with self._lock:
                if self._cluster is None:
                    source = self._resources.enter_context(await call(EpisodeSource))
                    self._cluster = await call(lambda: make(source.lease))
            yield self._cluster
        finally:
            self._trials -= 1
            if self._trials == 0:
                self._cluster = None
                await call(self._resources.pop_all().close)


_starts: defaultdict[str, _SharedStart] = defaultdict(_SharedStart)
# The agent's attempt, by its trial. A separate verifier has an Environment of its own.
_attempts: WeakValueDictionary[object, Attempt] = WeakValueDictionary()


class _Containers(DinDComposeOps):
    """Harbor's operations on containers, given ours on the machine that has them."""

    _MAIN_LOGIN_SHELL = False  # As with Harbor's Docker: a login would reset the image's PATH.

    def __init__(self, environment: BaseEnvironment, cluster: Cluster) -> None:
        self._env = environment
        self._cluster = cluster
        self.attempt = Attempt(cluster)
        self.exposure: Exposure | None = None
        self.models: list[Model] = []  # Those that are being served.

    async def allow(self, names: list[str]) -> None:
        await self._call(lambda _: self._cluster.allow(names))

    async def hand_to_agent(self) -> None:
        await self._call(lambda _: self._cluster.set_agent_acts())

    @asynccontextmanager
    async def serving(self, model: Model) -> AsyncIterator[None]:
        server, entered = ModelServer(model), ExitStack()
        await self._call(lambda _: entered.enter_context(self._cluster.serve(model.origin, server)))
        self.models.append(model)
        try:
            yield
        finally:
            self.models.remove(model)
            server.is_wanted = False
            try:
                await call(entered.close)
            except endings.FleetFailure as failure:
                self.attempt.failure = failure
                raise

    def _for_guest(self, text: str) -> str:
        for model in self.models:
            text = model.for_guest(text)
        return text

    async def keep(self) -> None:
        await self._call(lambda _: self._cluster.pause())
        await self._call(lambda _: self._cluster.expire(None))

    async def start_if_stopped(self) -> None:
        await self._host_exec(_START_IF_STOPPED, _MOST_STARTING_S)

    @contextmanager
    def phase(self) -> Iterator[None]:
        """Raises a failure that is not the agent's, in place of whatever the agent made of it."""
        began, lost_before = time.monotonic(), self.attempt.lost_time()
        try:
            yield
        except Exception as error:
            self._check()
            if isinstance(error, asyncio.TimeoutError):
                self.attempt.check_timeout(time.monotonic() - began, lost_before)
            raise
        self._check()

    def _check(self) -> None:
        if self.exposure and (refusal := self.exposure._refusal):
            self.attempt.failure = endings.ModelFailed(f"cannot reach the model: {refusal}")
        self.attempt.check()

    async def _call(self, function: Callable[[Machine], Value]) -> Value:
        if self.exposure:
            await self.attempt.call(self.exposure.check)
        return await self.attempt.call(lambda: function(self._cluster.machines[0]))

    async def _host_exec(
        self, command: str, timeout_sec: int | None = None, env: dict[str, str] | None = None
    ) -> ExecResult:
        timeout = timeout_sec or None
        try:
            result = await self._call(
                lambda machine: machine.exec(command, timeout, env=env, max_output=_MOST_OUTPUT)
            )
        except errors.InvalidRequest as error:  # Such as a NUL in the command.
            return ExecResult(stdout="", stderr=str(error), return_code=_CANNOT_START)
        if result.timed_out:
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds")
        return ExecResult(stdout=result.stdout, stderr=result.stderr, return_code=result.exit_code)

    async def _compose_exec(
        self, subcommand: list[str], timeout_sec: int | None = None
    ) -> ExecResult:
        """Variables hold agents' keys, so they stay out of the command, which a history shows."""
        words, env = ["exec docker-compose"], {}
        for index, word in enumerate(map(self._for_guest, subcommand)):
            if words[-1] == "-e":
                env[f"V{index}"] = word
            words.append(f'"$V{index}"' if f"V{index}" in env else shlex.quote(word))
        return await self._host_exec(" ".join(words), timeout_sec, env)

    async def _stage_file_to_host(self, source_path: Path | str, host_path: str) -> None:
        await self._call(lambda machine: machine.upload(source_path, host_path))

    async def _fetch_file_from_host(self, host_path: str, target_path: Path | str) -> None:
        """Takes only a file or a folder, of what `docker compose cp` has put in the machine.

        A link would be followed there, outside the agent's container. A pipe or a device might
        never end, and Harbor sets no limit on this.
        """
        path = shlex.quote(host_path)
        plain = await self._host_exec(f"[ ! -L {path} ] && {{ [ -f {path} ] || [ -d {path} ]; }}")
        if plain.return_code != 0:
            raise errors.TaskFailed(f"{Path(target_path).name} is neither a file nor a folder")
        await self._call(
            lambda machine: with_timeout(machine, _MOST_FETCHING_S).download(host_path, target_path)
        )

    _stage_dir_to_host = _stage_file_to_host
    _fetch_dir_from_host = _fetch_file_from_host


class Environment(ComposeServiceOpsMixin, BaseEnvironment):
    options_model = Options
    options: Options
    _started: _Containers | None = None

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._resources = AsyncExitStack()

    @staticmethod
    def type() -> str:
        return "coppice"

    @property
    def capabilities(self) -> EnvironmentCapabilities:
        return EnvironmentCapabilities(
            disable_internet=True,
            docker_compose=True,
            dynamic_network_policy=True,
            network_allowlist=True,
            network_allowlist_hostnames=True,
            network_allowlist_wildcard_hostnames=True,
            # Harbor adds the model's address, which is served. `allowed_by` refuses any other.
            network_allowlist_ipv4_addresses=True,
            network_allowlist_ipv6_addresses=True,
        )

    def _validate_definition(self) -> None:
        definition.require_agent_environment_definition(
            self.environment_dir,
            docker_image=self.task_env_config.docker_image,
            extra_docker_compose_paths=self.extra_docker_compose_paths,
        )
        if not shutil.which(PROGRAM):
            raise FileNotFoundError("a task's images need the `coppice` program on PATH")
        if self._host_mounts:
            raise ValueError("a Coppice machine cannot mount this one's folders")

    async def start(self, force_build: bool) -> None:
        if agents := _attempts.get(self._trial):
            agents.check()
        project = self._project(force_build)
        start = await self._resources.enter_async_context(
            _starts[repr(project)].held(lambda lease: project.start(lease, self.logger.warning))
        )
        source = await call(EpisodeSource)
        self._resources.push_async_callback(lambda: call(source.close))
        clock, labels = self.options.clock, {"harbor-trial": self.session_id}
        wait = self.task_env_config.build_timeout_sec
        [cluster] = await call(
            lambda: source.lease.fork(start, clock=clock, labels=labels, wait=wait)
        )
        self._started = _Containers(self, cluster)
        self._resources.callback(self._started.attempt.close)
        _attempts.setdefault(self._trial, self._started.attempt)
        with self._explaining_reach():
            await self._started.hand_to_agent()
        if to := self.options.expose:
            exposure, entered = cluster.machines[0].expose(int(to.split(":")[-1]), to), ExitStack()
            self._resources.push_async_callback(lambda: call(entered.close))
            self._containers.exposure = await call(lambda: entered.enter_context(exposure))
        await self._upload_environment_dir_after_start()
        await self.ensure_dirs(self._mount_targets(writable_only=True))

    @property
    def _has_gateway(self) -> bool:
        policies = self._network_policy, *self._phase_network_policies
        is_closed = all(each.network_mode == NetworkMode.NO_NETWORK for each in policies)
        return bool(self.options.serve) or not is_closed

    def _allowed_by(self, policy: NetworkPolicy) -> list[str]:
        if self.options.offline and not self.options.recording:
            return []
        return harbor_network.allowed_by(policy, self._started.models if self._started else [])

    def _outside_table(self) -> str:
        if not self._has_gateway:
            return ""
        allowed, recording = self._allowed_by(self._network_policy), self.options.recording
        return harbor_network.outside_table(allowed, recording or "default", self.options.offline)

    @contextmanager
    def _explaining_reach(self) -> Iterator[None]:
        """Tests that download their tools would otherwise give every trial 0."""
        try:
            yield
        except errors.InvalidRequest as error:
            raise ValueError(
                f"{self.environment_name} asks for the internet, and {error}. If its tests need "
                'none, set network_mode = "no-network", or pass --ek offline=true'
            ) from error

    async def _apply_network_policy(self, network_policy: NetworkPolicy) -> None:
        # A trial whose tests have failed may have been stopped, and an agent's may have failed.
        if self._started and not self._started.attempt.failure:
            with self._explaining_reach():
                await self._started.allow(self._allowed_by(network_policy))

    @asynccontextmanager
    async def serving(self, models: list[Model]) -> AsyncIterator[None]:
        """For the agent's phase. A model that is exposed or served by an option is left to that."""
        if self.options.serve:
            origin, _, to = self.options.serve.partition("=")
            given = Model(origin.rstrip("/"), to, origin.rstrip("/"))
            keys = [each.key for each in models if each.told == given.told]
            models = [each for each in models if each.told != given.told]
            models.append(replace(given, key=keys[0] if keys else ""))
        if self.options.expose:
            models = [each for each in models if "//host.docker.internal:" not in each.told]
        async with AsyncExitStack() as served:
            for model in models if self._has_gateway else []:
                await served.enter_async_context(self._containers.serving(model))
            yield

    def _project(self, force_build: bool) -> _Project:
        folder, image = self.environment_dir.resolve(), self.task_env_config.docker_image
        files = [*folder.glob(definition.COMPOSE_FILE_NAME), *self.extra_docker_compose_paths]
        defaults: dict[str, Any] = {"command": _KEEP_ALIVE}
        if definition.should_use_prebuilt_docker_image(
            folder, docker_image=image, force_build=force_build
        ):
            defaults["image"] = image
        elif (folder / definition.DOCKERFILE_NAME).exists():
            defaults.update(image=_IMAGE, build=str(folder))
        hosts = ["host.docker.internal:host-gateway"] if self.options.expose else []
        mounts = [self_bind_mount(mount) for mount in self._mounts]
        memory, variables = self._effective_memory_mb, self._startup_env()
        cpus = min(math.ceil(self._effective_cpus or 1), _MOST_CPUS)
        harbors = ComposeInfraEnvVars(
            main_image_name=_IMAGE,
            context_dir=str(folder),
            prebuilt_image_name=image,
            cpus=cpus,
            memory=memory and f"{memory}M",
        )
        logs = legacy_log_mount_env_vars(mounts, host_value="target")
        return _Project(
            self.environment_id,
            folder,
            defaults,
            files,
            main={"environment": variables, "volumes": mounts, "extra_hosts": hosts},
            variables={**variables, **harbors.to_env_dict(), **logs},
            cpus=cpus,
            memory_mb=memory or 0,
            outside=self._outside_table(),
        )

    @contextmanager
    def with_default_user(self, user: str | int | None) -> Iterator[None]:
        """Harbor runs each phase of a trial within this, so it sees how the agent's has ended."""
        phase = self._started.phase() if self._started else nullcontext()
        with phase, super().with_default_user(user):
            yield

    async def stop(self, delete: bool) -> None:
        started, self._started = self._started, None
        async with self._resources:
            if not delete and started:
                await started.keep()

    @property
    def _trial(self) -> object:
        return self.context_id or self.session_id

    @property
    def _containers(self) -> _Containers:
        if self._started is None:
            raise RuntimeError("the environment has not started")
        return self._started

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        cwd, env = cwd or self.task_env_config.workdir, self._merge_env(env)
        return await self._containers.exec(command, cwd, env, timeout_sec, self._resolve_user(user))

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        await self._containers.upload_file(source_path, target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        await self._containers.upload_dir(source_dir, target_dir)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        await self._containers.download_file(source_path, target_path)

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        await self._containers.download_dir(source_dir, target_dir)

    def _compose_service_transport(self, service: str | None) -> _Containers:
        return self._containers


harbor_network.install(Environment)
harbor_verification.install(Environment)
