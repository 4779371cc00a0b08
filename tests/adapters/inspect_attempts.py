"""What becomes of a sample in Inspect when its agent or the fleet misbehaves."""

import sys
from pathlib import Path
from unittest import mock

import anyio
import inspect_ai
from inspect_ai.model import ChatMessageAssistant, ModelOutput, ModelUsage, get_model
from inspect_ai.scorer import includes
from inspect_ai.solver import generate, solver, use_tools
from inspect_ai.tool import ToolCall, bash, python
from inspect_ai.util import sandbox

import coppice
from coppice import rl
from coppice.adapters.inspect_ai import repair

sys.path.append(str(Path(__file__).parents[1]))
from lock_task import LOCK, dial  # noqa: E402

mock.patch.dict(rl.TASKS, lock=LOCK).start()


def run(*replies: list[tuple[str, dict]], scorer=None, name="lock", last="Now.", **options):
    """Each reply is a list of tool calls."""
    outputs = [ModelOutput.from_content("mock", "Done.") for _ in range(len(replies) + 1)]
    for output, calls in zip(outputs, list(replies) + [[]]):
        made = [ToolCall(f"{id(calls)}-{number}", *call) for number, call in enumerate(calls)]
        output.choices[0].message = ChatMessageAssistant(
            content="Now." if calls else last, tool_calls=made
        )
        output.usage = ModelUsage(input_tokens=1, output_tokens=1, total_tokens=2)
    model = get_model("mockllm/model", custom_outputs=outputs)
    task = repair(names=[name], max_steps=2)
    task = inspect_ai.task_with(task, scorer=scorer) if scorer else task
    [log] = inspect_ai.eval(task, model, display="none", **options)
    return log.samples[0]


def outcome(sample) -> float | str:
    return sample.error.message if sample.error else sample.scores["judge"].value


def on_m0(command: str) -> tuple[str, dict]:
    return "bash", {"machine": "m0", "command": command}


@solver
def careless():
    async def solve(state, generate):
        with mock.patch.object(coppice.Machine, "exec", side_effect=coppice.DiskFull("no room")):
            try:
                await sandbox().exec(["sh", "-c", dial(312)])
            except Exception:
                return state

    return solve


@solver
def out_of_reach(looks_first=False):
    async def solve(state, generate):
        if looks_first:
            await sandbox().exec(["true"])
        with mock.patch.object(coppice.Cluster, "status", side_effect=coppice.Unavailable("down")):
            await anyio.sleep_forever()

    return solve


assert outcome(run([on_m0(dial(digit)) for digit in "312"])) == 2 / 3

busy = run([on_m0(f"timeout 1 md5sum /dev/zero; {dial(312)}")])
[call] = [event for event in busy.events if event.event == "tool"]
assert call.working_time < (call.completed - call.timestamp).total_seconds() / 2
assert outcome(busy) == 1

odd_calls = [("bash", {"command": "echo a\0b"}), ("python", {"code": "'\ud800'"})]
assert outcome(run(odd_calls, solver=[use_tools(bash(), python()), generate()])) == 0
assert "no room" in str(outcome(run(solver=careless())))
assert "out of reach" in str(outcome(run(solver=out_of_reach(), time_limit=8)))

# A scorer of the user's own, which knows nothing of Coppice.
for agent, error in (careless(), "no room"), (out_of_reach(looks_first=True), "out of reach"):
    sample = run(solver=agent, scorer=includes(), time_limit=8)
    assert not sample.scores and error in sample.error.message, (sample.scores, sample.error)
assert run([on_m0("true")], scorer=includes()).scores

# A user's own task, with an answer, and with limits that hold for Inspect's own tools too.
for last, reward in ("m2", 1), ("m1", 0):
    sample = run([on_m0("true")], name="own_tasks:limited", last=last)
    assert outcome(sample) == reward and "only on m1, m2" in sample.messages[-2].text
look = [("bash", {"command": "hostname; whoami"})]
sample = run(look, name="own_tasks:limited", last="m2", solver=[use_tools(bash()), generate()])
assert outcome(sample) == 1 and sample.messages[-2].text.split() == [
    "m1",
    "nobody",
], sample.messages
