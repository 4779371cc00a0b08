"""Runs scripts in a sandbox's own files, as its users, and with its variables."""

import json
import re
from collections.abc import AsyncIterator
from dataclasses import asdict, dataclass, field, replace

from ... import errors
from ...aio import Cluster, Process
from ...values import Output
from . import wire

_SETTINGS = "/etc/coppice-e2b.json"
_MOST_SETTINGS_BYTES = 1 << 20
_MOST_PID_BYTES = 10
_MOST_SAID_BYTES = 8192
# The loader's are meant for the image's programs, and not for chroot. The prelude sets the others.
_SET_AFTER_PRELUDE = re.compile(r"LD_\w+|USER|LOGNAME", re.ASCII)
_KEPT_BY_SH = re.compile(r"(?!OPTIND$|IFS$|PPID$)[A-Za-z_]\w*", re.ASCII)

# It takes a user, a folder, and a home if that is not to be the user's. It ends with the process's
# id on a line of its own, so a script that prints none has not begun. It needs no program but sh.
_PRELUDE = """
_found= _owner=$1
while IFS=: read -r _name _ _uid _gid _ _home _ || test -n "$_name"; do
  case ${1%%:*} in "$_name" | "$_uid") _found=1 _owner=$_uid:$_gid; break ;; esac
done 2>/dev/null </etc/passwd
test -n "$_found" || case $1 in
  root | [0-9]*) _name=${1%%:*} _home=/ ;;
  *) echo "there is no user $1" >&2; exit 1 ;;
esac
export USER="$_name" LOGNAME="$_name" HOME="${3:-$_home}"
case $2 in
  "") cd "$HOME" 2>/dev/null || cd / ;;
  /*) cd "$2" ;;
  "~" | "~/"*) cd "$HOME${2#?}" ;;
  *) cd "$HOME/$2" ;;
esac || exit 1
shift 3
echo $$
"""


class Script:
    """One that has begun. As a context manager, it is killed on the way out."""

    def __init__(self, process: Process, pid: int, unread: Output) -> None:
        self.process = process
        self.pid = pid
        """In the guest."""
        self._unread = unread

    @classmethod
    async def once_begun(cls, process: Process, user: str) -> "Script":
        stdout = stderr = b""
        while b"\n" not in stdout and len(stdout) < _MOST_PID_BYTES:
            if not (output := await process.read()):
                break
            stdout, stderr = stdout + output.stdout, stderr[-_MOST_SAID_BYTES:] + output.stderr
        pid, newline, rest = stdout.partition(b"\n")
        if not (newline and pid.isdigit() and len(pid) < _MOST_PID_BYTES):
            raise errors.InvalidRequest(f"it cannot start as {user}: {_complaint(stderr)}")
        return cls(process, int(pid), Output(rest, stderr))

    @classmethod
    def running(cls, cluster: Cluster, pid: int, task_id: int) -> "Script":
        """One that another process has started, or that a fork has inherited."""
        target = cluster.machines[0]._target()
        process = Process(cluster._connection, cluster._record, target, task_id)
        process._may_skip_output = process._stdin.is_guessed = True
        return cls(process, pid, Output(b"", b""))

    @property
    def task_id(self) -> int:
        return self.process._id

    async def __aiter__(self) -> AsyncIterator[Output]:
        unread, self._unread = self._unread, Output(b"", b"")
        if unread.stdout or unread.stderr:
            yield unread
        async for output in self.process:
            yield output

    async def exit_code(self) -> int:
        """Requires that all of its output has been read."""
        return (await self.process.wait()).exit_code

    async def finish(self) -> tuple[int, str]:
        """Gives its exit code, and the end of its stdout. After a failure, its stderr follows."""
        await self.process.close_stdin()
        stdout = stderr = b""
        async for output in self:
            stdout = (stdout + output.stdout)[-_MOST_SAID_BYTES:]
            stderr = (stderr + output.stderr)[-_MOST_SAID_BYTES:]
        exit_code = await self.exit_code()
        return exit_code, _complaint(stdout + stderr) if exit_code else stdout.decode(
            errors="replace"
        )

    async def __aenter__(self) -> "Script":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.process.__aexit__()


def _complaint(said: bytes) -> str:
    return said[-_MOST_SAID_BYTES:].decode(errors="replace").strip()


@dataclass(frozen=True)
class Shell:
    """Its settings are too large for labels, so they are kept in a file of the first machine."""

    root: str = "/"
    user: str = "root"
    folder: str = ""
    """Empty for the user's home."""
    variables: dict[str, str] = field(default_factory=dict)

    @classmethod
    async def load(cls, cluster: Cluster) -> "Shell":
        try:
            saved = wire.parse(await cluster.machines[0].read(_SETTINGS, 60, _MOST_SETTINGS_BYTES))
            root, user, folder = (
                wire.field(saved, each, str) for each in ("root", "user", "folder")
            )
            return cls(root, user, folder, wire.texts_by_name(saved, "variables"))
        except (errors.InvalidRequest, errors.FileNotFound):
            raise errors.TaskFailed(f"the sandbox has damaged its {_SETTINGS}") from None

    async def save(self, cluster: Cluster) -> None:
        if len(text := json.dumps(asdict(self))) > _MOST_SETTINGS_BYTES:
            raise errors.InvalidRequest("a sandbox's variables may have 1 MiB in all")
        await cluster.machines[0].write(_SETTINGS, text, 0o600)

    def but(
        self, user: str = "", folder: str = "", variables: dict[str, str] | None = None
    ) -> "Shell":
        """With this user and folder, unless they are empty, and with these variables added."""
        variables = self.variables | (variables or {})
        return replace(
            self, user=user or self.user, folder=folder or self.folder, variables=variables
        )

    def with_other_variables(self, *words: str) -> tuple[str, ...]:
        """A command that also gets the variables which `start` cannot pass through sh."""
        others = [
            f"{name}={each}"
            for name, each in self.variables.items()
            if not _KEPT_BY_SH.fullmatch(name)
        ]
        return ("/usr/bin/env", "--", *others, *words) if others else words

    async def start(
        self, cluster: Cluster, script: str, *arguments: str, as_root: bool = False
    ) -> Script:
        """Raises InvalidRequest if it cannot begin.

        With `as_root` it has root's rights, and `$_owner` names the user for chown.
        """
        late = [name for name in self.variables if _SET_AFTER_PRELUDE.fullmatch(name)]
        env = {
            f"_{name}" if name in late else name: each
            for name, each in self.variables.items()
            if _KEPT_BY_SH.fullmatch(name)
        }
        script = "".join(f'export {name}="$_{name}"; unset _{name}\n' for name in late) + script
        rights = [] if as_root or self.user == "root" else [f"--userspec={self.user}"]
        words = ["/usr/sbin/chroot", *rights, self.root, "/bin/sh", "-c", _PRELUDE + script, "sh"]
        words += [self.user, self.folder, self.variables.get("HOME", ""), *arguments]
        process = await cluster.machines[0].start(words, env=env)
        try:
            return await Script.once_begun(process, self.user)
        except BaseException:
            await process.__aexit__()
            raise
