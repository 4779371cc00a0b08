"""Stories of the bundled and generated tasks. They run Swarms, so each host needs 3 GiB."""

import json
import shutil
import sys
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

from scripted_model import in_turn, serving
from task_attempts import CHEATS
from test_closed_port import BACK_DOORS

import coppice
from coppice import rl
from coppice.local import PROGRAM

from .calls import Refused
from .tool_load import ToolClient

TTL_S = 300
DRAW = """import json, sys; from coppice import rl
task = rl.draw(int(sys.argv[1]), "train", sys.argv[2])
print(json.dumps([task.name, task.prompt, *task.fix]))"""


class TaskClient(ToolClient):
    task_sets: Sequence[str] = ["swarm"]  # From which `pupil` draws.

    @contextmanager
    def episode_of(self, task: rl.Task, **options: Any) -> Iterator[rl.Episode]:
        stack, start = ExitStack(), rl.start(self.fleet, task, ttl=TTL_S, **options)
        try:
            yield self.call("begin", [], lambda: stack.enter_context(start), bool, task=task.name)
        finally:
            self.attempt(self.call, "close", [], stack.close)

    def score_after(self, start: rl.Episode, actions: Sequence[str], reward: float) -> Any:
        """Returns the trajectory."""
        if self.load.stop.is_set():
            raise Refused

        def play() -> dict[str, Any]:
            with start.fork()[0] as episode:
                for action in actions:
                    episode.act(action)
                return rl.trajectory(episode)

        told = {"task": start.task.name, "seed": start.seed, "actions": list(actions)}
        return self.call("score", [], play, lambda played: played["reward"], expect=reward, **told)

    def examiner(self) -> None:
        """A bundled task pays for its repair, and not for a cheat or a back door."""
        name = self.rng.choice([*rl.TASKS, "firewall", "firewall"])
        cheats = CHEATS[name] | (BACK_DOORS if name == "firewall" else {})
        with self.episode_of(rl.TASKS[name]) as start:
            self.score_after(start, [], 0)
            self.score_after(start, cheats[self.rng.choice(sorted(cheats))], 0)
            self.score_after(start, start.task.fix, 1)

    def pupil(self) -> None:
        """A generated task is the same everywhere, starts alike, pays for its fix, and replays."""
        number, seed, story = self.rng.getrandbits(32), self.rng.getrandbits(32), self.mark()
        task = rl.draw(number, "train", task_set := self.rng.choice(self.task_sets))
        with self.program(sys.executable, "-B", "-c", DRAW, number, task_set) as other:
            drawn = json.loads(other.communicate()[0])
        self.recorder.note("drawn", drawn, expect=[task.name, task.prompt, *task.fix])
        with self.episode_of(task, seed=seed) as start:
            self.call("cached", [], start.cluster.digest, same=story)

            def meddle() -> None:
                for each in self.fleet.list({"task": task.name, "cached-start": "ready"}):
                    each["m0"].exec("touch /root/meddled")

            self.call("meddle", [], meddle)
            self.score_after(start, [], float(task.level == "healthy"))
            played = self.score_after(start, task.fix, 1)
        if self.load.stop.is_set():
            return
        with self.episode_of(task, seed=seed) as again:
            self.call("cached", [], again.cluster.digest, same=story)
        if not self.load.stop.is_set():
            self.call("score", [], lambda: rl.replay(self.fleet, played).reward, expect=1)

    def grader(self) -> None:
        """`coppice eval` gives each episode what it has earned, or else an error and no reward."""
        task = rl.draw(self.rng.getrandbits(32), level="easy")
        out = self.load.fleet.parent / f"eval-{self.mark()}"
        repair = [*(f"```bash\n{action}\n```" for action in task.fix), "done"]

        def wrong_rewards() -> list[Any]:
            with serving(in_turn(repair, ["done"])) as url:
                words = "--base-url", url, "--model=scripted", "--rollouts=2", "--task", task.name
                with self.program(PROGRAM, "eval", *words, "--out", out) as cli:
                    complaint = cli.communicate()[1]
            if not (path := out / "trajectories.jsonl").exists():
                raise coppice.Error(complaint)
            episodes = [json.loads(line) for line in path.read_text().splitlines()]
            self.recorder.note("unscored", [each["error"] for each in episodes if "error" in each])
            earned = [
                (each, float(len(each["steps"]) > 1)) for each in episodes if "reward" in each
            ]
            return [each for each, reward in earned if each["reward"] != reward]

        try:
            self.call("rollout", [], wrong_rewards, expect=[], task=task.name)
        finally:
            shutil.rmtree(out, ignore_errors=True)
