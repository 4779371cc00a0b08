"""Gives 0 to a trial in Harbor whose agent has left its container unable to run the tests.

Harbor would give it no reward and leave it out of the mean, so a policy could void a bad trial. It
takes a reward only from a file that it downloads, so the 0 is put in that file.
"""

import shlex
import shutil
from collections.abc import Awaitable
from logging import Logger
from pathlib import Path

from harbor.environments.base import ExecResult
from harbor.models.trial.paths import EnvironmentPaths

from .. import errors
from ..rl.endings import FleetFailure, ModelFailed

_PATHS = EnvironmentPaths()
_REWARD_FILES = _PATHS.reward_text_path, _PATHS.reward_json_path
_KILLED = 128  # Plus the signal.

FIRST_COMMAND = shlex.join(["rm", "-f", "--", *map(str, _REWARD_FILES)])
"""Harbor's verifier begins with this."""
_PREPARATIONS = FIRST_COMMAND, "chmod +x "


class Verification:
    """Takes each of the verifier's calls, from that command on."""

    def __init__(self, logger: Logger) -> None:
        self._logger = logger
        self._is_spoilt = False
        self._was_killed = False

    async def exec(self, command: str, running: Awaitable[ExecResult]) -> ExecResult:
        try:
            result = await running
        except errors.Error as error:
            if not errors.is_guests_doing(error):
                raise
            self._spoil(error)
            return ExecResult(stdout="", stderr="", return_code=0)
        if command.startswith(_PREPARATIONS) and result.return_code:
            self._spoil(result.stderr or result.stdout)
            return ExecResult(stdout="", stderr="", return_code=0)
        self._was_killed = result.return_code > _KILLED
        return result

    async def transfer(self, running: Awaitable[None]) -> None:
        """A failure alone shows no fault of the agent's. The task's own files can cause one."""
        try:
            await running
        except (FleetFailure, ModelFailed):
            raise
        except (errors.Error, RuntimeError):
            if not self._is_spoilt:
                raise

    async def download(self, running: Awaitable[None], source: str, target: Path) -> None:
        """A reward file in a container that ran no tests is the agent's own, and is not taken."""
        await self.transfer(running)
        if source != str(_PATHS.verifier_dir):
            return
        text, json = (target / each.name for each in _REWARD_FILES)
        if self._was_killed and not (text.exists() or json.exists()):
            self._spoil("the tests were killed")
        if self._is_spoilt:
            for each in text, json:
                shutil.rmtree(each, ignore_errors=True)
                each.unlink(missing_ok=True)
            text.write_text("0\n")

    def _spoil(self, reason: object) -> None:
        self._is_spoilt = True
        self._logger.warning("the reward is 0, since the container cannot be tested: %s", reason)
