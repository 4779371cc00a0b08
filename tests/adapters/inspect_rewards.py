"""Inspect's own agents, limits and default API get the right reward, or none. It takes a case."""

import http.server
import itertools
import json
import sys
import threading
from collections.abc import Mapping
from pathlib import Path
from unittest import mock

import anyio
import inspect_ai
from inspect_ai.agent import AgentSubmit, react
from inspect_ai.model import ModelOutput, ModelUsage, get_model
from inspect_ai.scorer import Score, mean, scorer
from inspect_ai.solver import basic_agent, solver
from inspect_ai.util import sandbox, time_limit

import coppice
from coppice import rl
from coppice.adapters.inspect_ai import repair
from coppice.rl import refusals

sys.path.append(str(Path(__file__).parents[1]))
import connector_tasks  # noqa: E402
from connector_tasks import FAULT, REPAIR, forget_starts  # noqa: E402

FULL = "This model's maximum context length is 4096"
LAPSE_S = 7


def says(text: str) -> ModelOutput:
    output = ModelOutput.from_content("mock", text)
    output.usage = ModelUsage(input_tokens=1, output_tokens=1, total_tokens=2)
    return output


def calls(tool: str, text: str = "Now.", **arguments: str) -> ModelOutput:
    output = ModelOutput.for_tool_call("mock", tool, arguments, content=text)
    output.usage = says("").usage
    return output


def run(name: str, *outputs: ModelOutput, model=None, scorer=None, **options):
    task = repair(names=[f"connector_tasks:{name}"])
    task = inspect_ai.task_with(task, scorer=scorer) if scorer else task
    model = model or get_model("mockllm/model", custom_outputs=list(outputs))
    [log] = inspect_ai.eval(task, model, display="none", fail_on_error=False, **options)
    return log


def outcome(log) -> float | str:
    """The reward in its mean, or else its error."""
    [sample] = log.samples
    assert bool(sample.error) != bool(sample.scores), (sample.error, sample.scores)
    return sample.error.message if sample.error else next(iter(sample.scores.values())).value


def submitted_answers() -> None:
    for agent, text in (
        (basic_agent(), "It is not 80"),
        (basic_agent(), "4096"),
        (react(submit=AgentSubmit(keep_in_messages=True)), "It is not 80"),
        (react(submit=AgentSubmit(answer_only=True)), "It is not 80"),
        (react(), "It is not 80"),
    ):
        assert outcome(run("port", calls("submit", text, answer="4096"), solver=agent)) == 1
    tries = (calls("submit", answer=each) for each in ("80", "4096"))
    assert outcome(run("port", *tries, solver=basic_agent(max_attempts=2))) == 1
    thinks_aloud = calls("bash", "Perhaps 4096", machine="m0", command="true")
    assert outcome(run("port", thinks_aloud, message_limit=3)) == 0


def full_context() -> None:
    """Its check outlasts the limit. The provider's words are no answer."""

    def provider(messages, *_) -> ModelOutput:
        if len(messages) == 1 or refusals.STAND_IN in messages[-1].text:
            return calls("bash", machine="m0", command="echo filler")
        return ModelOutput.from_content("mock", FULL, stop_reason="model_length")

    api = type(get_model("mockllm/model").api)
    with mock.patch.object(api, "generate", mock.AsyncMock()) as generate:
        generate.side_effect = lambda input, **_: provider(input)
        with mock.patch.object(refusals, "_PAUSES_S", [16]):
            log = run("port", time_limit=15)
    assert outcome(log) == 0 and FULL in log.samples[0].messages[-1].text


def responses_api() -> None:
    ids = itertools.count()
    endings: list[Mapping[str, object]] = []

    class Provider(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            # Inspect first sends a request of its own, to learn what the provider can do.
            ending = endings.pop(0) if asked.get("tools") else {"status": "completed"}
            assert self.path.endswith("/responses")
            text = {"type": "output_text", "text": "4096", "annotations": []}
            item = {"id": f"i{next(ids)}", "type": "message", "role": "assistant"}
            response: dict[str, object] = {"id": f"r{next(ids)}", "model": "any", **ending}
            body = json.dumps({**response, "output": [{**item, "content": [text]}]}).encode()
            self.send_response(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Provider)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.server_port}/v1"
    model = {"model": "openai/any", "model_base_url": url, "max_retries": 0}
    for status in "cancelled", "incomplete":
        endings = [{"status": status}]
        assert "broke off" in str(outcome(run("port", **model)))
    too_long = {"status": "incomplete", "incomplete_details": {"reason": "max_output_tokens"}}
    endings = [too_long, {"status": "completed"}]
    assert outcome(run("port", **model)) == 1 and not endings


def epochs() -> None:
    def provider(messages, *_) -> ModelOutput:
        if len(messages) > 1:
            return says("Done.")
        forget_starts(fleet)
        return calls("bash", machine="m0", command=f"{FAULT}; echo; echo $$; {REPAIR}")

    with coppice.connect() as fleet:
        model = get_model("mockllm/model", custom_outputs=provider)
        first, second = run("drawn", model=model, epochs=2, max_samples=1).samples
        assert first.messages[2].text == second.messages[2].text
        saved = max(Path(sys.argv[2]).glob("*.episode"), key=lambda path: path.stat().st_mtime)
        trajectory = json.loads(saved.read_text().splitlines()[1])
        assert rl.replay(fleet, trajectory, connector_tasks.drawn).reward == 1


def outages() -> None:
    down, is_over = coppice.Unavailable("down"), threading.Event()

    @solver
    def impatient(is_in_a_call: bool):
        async def solve(state, generate):
            await sandbox().exec(["true"])
            with mock.patch.object(coppice.Cluster, "status", side_effect=down):
                if not is_in_a_call:
                    with time_limit(LAPSE_S):
                        await anyio.sleep_forever()
                with mock.patch.object(coppice.Machine, "exec", lambda *_, **__: is_over.wait()):
                    with anyio.move_on_after(LAPSE_S):
                        await sandbox().exec(["true"])
            is_over.set()
            return state

        return solve

    @scorer(metrics=[mean()])
    def forgiving():
        async def score(state, target):
            try:
                with mock.patch.object(coppice.Machine, "read", side_effect=down):
                    return Score(value=len(await sandbox().read_file("/root/ok")))
            except Exception:
                return Score(value=0)

        return score

    for is_in_a_call in False, True:
        assert "out of reach" in str(outcome(run("drawn", solver=impatient(is_in_a_call))))
    for limit in None, 600:
        log = run("drawn", says("Done."), scorer=forgiving(), time_limit=limit)
        assert "Unavailable: down" in str(outcome(log))


globals()[sys.argv[1]]()
