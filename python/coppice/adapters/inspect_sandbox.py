"""Inspect's sandbox `coppice`. Each of a cluster's machines is one, and the first is the default.

A sample whose metadata names a `task` gets a fork of its start. Any other gets a cluster of the
environment that the sandbox's config names. Its clock is live, since an agent may sleep on the host
while it waits for a guest, unless the metadata has `clock="stepped"`. Its `allow` and `serve` are
as a cluster's: a list of names, and a server's address for each origin.
"""

import errno
import os
import secrets
import shlex
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any, TypeVar
from weakref import WeakSet

import anyio
from inspect_ai.log import transcript
from inspect_ai.tool import ToolError
from inspect_ai.util import (
    ExecResult,
    OutputLimitExceededError,
    SandboxEnvironment,
    SandboxEnvironmentLimits,
    SandboxUnavailableError,
    background,
    sample_limits,
    sandboxenv,
)
from inspect_ai.util._limit import time_limit_tree
from inspect_ai.util._sandbox.environment import RootAccess

from .. import errors, rl
from ..blocking import Cluster, Machine
from ..rl.endings import FleetFailure
from ..rl.source import EpisodeSource
from ..values import Result
from . import seeds
from .failures import Attempt, call

Value = TypeVar("Value")

_ROOT = (None, "root", "0")
_LONGEST_COMMAND = 200_000  # Of the 256 KiB that one request takes.
_CANNOT_START = 126
# runuser takes only a name, and would look for `id` and itself in a PATH that others can write to.
_AS_USER = 'user=$(/usr/bin/id -nu -- "$0") && exec /usr/sbin/runuser -u "$user" -- "$@"'
_FILE_ERRORS = (errno.ENOENT, errno.EACCES, errno.EISDIR)
_TIMER_SLACK_S = 0.01
_RUN_SEED = seeds.draw_for_run()

_watched: WeakSet[Attempt] = WeakSet()  # Those that will be checked when their solvers end.
_unscored: WeakSet[Attempt] = WeakSet()  # Those whose failure has stopped their scorers.


@sandboxenv(name="coppice")
class CoppiceSandbox(SandboxEnvironment):
    def __init__(
        self, machine: Machine, resources: ExitStack, attempt: Attempt, episode: rl.Episode | None
    ) -> None:
        super().__init__()
        self.machine = machine
        self.attempt = attempt
        self.episode = episode
        self._resources = resources
        if episode:  # Inspect would find this out by a command, which no replay would repeat.
            user = episode.task.access.user
            state = "usable" if user in _ROOT else "unusable"
            self._root_access = RootAccess(state, f"the task's user is {user}")

    @classmethod
    async def sample_init(
        cls, task_name: str, config: Any, metadata: dict[str, Any]
    ) -> dict[str, SandboxEnvironment]:
        source = await call(lambda: EpisodeSource(looks=bool(metadata.get("looks"))))
        clock = metadata.get("clock", "live")

        def create() -> tuple[Cluster, rl.Episode | None]:
            if "task" not in metadata:
                return source.lease.create(config or "minimal", clock=clock), None
            name = metadata["task"]
            with source.open(name, seeds.of_task(name, _RUN_SEED)) as start:
                [episode] = start.fork(clock=clock, idle=None)
            return episode.cluster, episode

        resources = ExitStack()
        resources.callback(source.close)
        try:
            cluster, episode = await call(create)
            await call(lambda: _connect_to_outside(cluster, metadata, resources))
        except BaseException:
            resources.close()
            raise
        attempt = Attempt(cluster, lambda: episode._at_work if episode else cluster)
        names = (episode.task.access if episode else rl.Access())._machines_of(cluster)
        return {name: cls(cluster[name], resources, attempt, episode) for name in names}

    @classmethod
    async def sample_cleanup(
        cls, task_name: str, config: Any, environments: dict[str, Any], interrupted: bool
    ) -> None:
        first = next(iter(environments.values())).as_type(cls)
        first.attempt.close()
        try:
            await call(first._resources.close)
        finally:
            if first.attempt in _unscored:
                first.attempt.check()

    async def call(self, function: Callable[[], Value]) -> Value:
        """Makes a blocking call, whose failure fails the sample even if its agent ignores it."""
        if self.attempt not in _watched:
            with suppress(RuntimeError):  # The solvers have yet to begin, or have ended.
                background(self._check_at_the_end)
                _watched.add(self.attempt)
        try:
            return await self.attempt.call(function)
        except FleetFailure:
            if self.attempt not in _watched:
                await self._stop_scorers()
            raise

    async def _stop_scorers(self) -> None:
        """A scorer may take any exception for a wrong answer, so it is cancelled instead."""
        if not (limit := time_limit_tree.get()):  # The sample is still being set up.
            return
        while limit.parent:
            limit = limit.parent
        _unscored.add(self.attempt)
        limit._cancel_scope.cancel()
        await anyio.lowlevel.checkpoint()

    def check(self) -> None:
        """Raises if the fleet has failed the agent, or used up the time that it ran out of."""
        self.attempt.check()
        limits = sample_limits()
        for each in limits.time, limits.working:
            if each.limit is not None and each.usage + _TIMER_SLACK_S >= each.limit:
                self.attempt.check_timeout(each.limit)
        for event in transcript().events:  # One of its agents may have had a limit of its own.
            if event.event == "sample_limit" and event.type in ("time", "working"):
                self.attempt.check_timeout(max(event.limit or 0, limits.time.usage))

    async def _check_at_the_end(self) -> None:
        """Inspect cancels this as the solvers end. If it then raises, no scorer is called."""
        try:
            await anyio.sleep_forever()
        finally:
            _watched.discard(self.attempt)
            self.check()

    async def exec(
        self,
        cmd: list[str],
        input: str | bytes | None = None,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        user: str | None = None,
        timeout: int | None = None,
        timeout_retry: bool = True,
        concurrency: bool = True,
    ) -> ExecResult[str]:
        limits = SandboxEnvironmentLimits
        limit = limits.MAX_EXEC_OUTPUT_SIZE, limits.MAX_EXEC_OUTPUT_SIZE_STR
        result = await self._run(cmd, user, limit, timeout=timeout, stdin=input, env=env, cwd=cwd)
        if result.exit_code == _CANNOT_START and "Permission denied" in result.stderr:
            raise PermissionError(errno.EACCES, result.stderr.strip())
        return ExecResult(result.ok, result.exit_code, result.stdout, result.stderr)

    async def write_file(
        self, file: str, contents: str | bytes, *, user: str | None = None
    ) -> None:
        if self._allowed(user) in _ROOT:
            return await self._in_guest(lambda: self.machine.write(file, contents), file)
        script = '/usr/bin/mkdir -p -- "$(/usr/bin/dirname -- "$0")" && /usr/bin/cat >"$0"'
        _check(await self._run(["/bin/sh", "-c", script, file], user, stdin=contents), file)

    async def read_file(self, file: str, text: bool = True, *, user: str | None = None) -> Any:
        limits = SandboxEnvironmentLimits
        most, said = limit = limits.MAX_READ_FILE_SIZE, limits.MAX_READ_FILE_SIZE_STR
        if self._allowed(user) in _ROOT:
            data = await self._in_guest(lambda: self.machine.read(file, max_bytes=most), file, said)
        else:
            data = _check(await self._run(["/usr/bin/cat", "--", file], user, limit), file)
        return data.decode() if text else data

    def _allowed(self, user: str | None) -> str | None:
        """A task that limits its agent to one user allows no other."""
        only = self.episode.task.access.user if self.episode else None
        if only in _ROOT:
            return user
        if user not in (None, only):
            raise PermissionError(errno.EACCES, f"this task allows only the user {only}")
        return only

    async def _run(
        self,
        cmd: list[str],
        user: str | None,
        limit: tuple[int | None, str] = (None, ""),
        **options: Any,
    ) -> Result:
        if (user := self._allowed(user)) not in _ROOT:
            cmd = ["/bin/sh", "-c", _AS_USER, str(user), *cmd]

        def run() -> Result:
            words = cmd
            if len((script := shlex.join(cmd)).encode()) > _LONGEST_COMMAND:
                words = ["/bin/sh", f"/run/command-{secrets.token_hex(8)}"]
                self.machine.write(words[1], f'/usr/bin/rm "$0"; exec {script}', 0o600)
            return self.machine.exec(words, max_output=limit[0], **options)

        result = await self._in_guest(run, cmd[0], limit[1])
        if result.timed_out:
            raise TimeoutError(f"the command was killed after {options['timeout']} s")
        return result

    async def _in_guest(self, function: Callable[[], Value], path: str, limit: str = "") -> Value:
        try:
            return await self.call(function)
        except (errors.InvalidRequest, UnicodeEncodeError) as error:  # Such as a NUL in a command.
            raise ToolError(str(error)) from error
        except errors.OutputLimit as error:
            raise OutputLimitExceededError(limit, None) from error
        except errors.Error as error:
            if (number := getattr(error, "errno", None)) in _FILE_ERRORS:
                raise OSError(number, os.strerror(number), path) from error
            # The agent can bring this about, so the model hears of it, and the sample is scored.
            reason = os.strerror(number) if number else "it is down, or does not answer"
            raise SandboxUnavailableError(f"{self.machine} failed: {reason}") from error


def _connect_to_outside(cluster: Cluster, metadata: dict[str, Any], resources: ExitStack) -> None:
    if "allow" in metadata:
        cluster.allow(metadata["allow"])
    cluster.set_agent_acts()
    # A server's failure has ended a command, and so the sample, before its block ends.
    resources.enter_context(suppress(errors.OutsideUnavailable))
    for origin, to in metadata.get("serve", {}).items():
        # Inspect logs the metadata, so that names the variables that hold the keys.
        variables = metadata.get("serve_keys", {}).get(origin, {})
        if unset := [each for each in variables.values() if each not in os.environ]:
            raise errors.InvalidRequest(f"`serve_keys` names {unset[0]}, which is not set")
        headers = {name: os.environ[variable] for name, variable in variables.items()}
        resources.enter_context(cluster.serve(origin, to, headers=headers, repeatable=True))


def _check(result: Result, path: str) -> bytes:
    """The output of a command that stood in for a transfer."""
    if result.ok:
        return result.stdout_bytes
    for number in _FILE_ERRORS:
        if os.strerror(number) in result.stderr:
            raise OSError(number, os.strerror(number), path)
    raise SandboxUnavailableError(result.stderr.strip())
