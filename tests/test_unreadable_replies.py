"""A reply that a framework's own parser trips over does not void its episode."""

import json
from collections.abc import Callable

from scripted_model import Ended, Reply, Request, serving
from test_adapters import COMMAND, MACHINE
from test_endings import REPAIR, run_inspect, run_verifiers

UNREADABLE_ARGUMENTS = [
    '{"seconds": %s}' % ("9" * 5000),
    '{"seconds": %s}' % ("9" * 400),
    '{"seconds": %s}' % ("[" * 5000 + "]" * 5000),
    '{"seconds": "\ud83d"}',
    *("2020-13-45", "2020-01-01", "!!binary /w=="),  # Inspect reads these as YAML.
]
CALL: Request = {"index": 0, "id": "c", "type": "function"}
WAITS = [{**CALL, "function": {"name": "wait", "arguments": '{"seconds": 1}'}}]
HALF_A_CHARACTER: list[Request] = [
    {"content": "\ud83d", "tool_calls": WAITS},
    {"content": "Hm", "tool_calls": WAITS, "reasoning_content": "\ud83d"},
    {"tool_calls": [{**CALL, "function": {"name": "\ud83d", "arguments": "{}"}}]},
]
THOUGHT = {"reasoning_details": [{"type": "reasoning.text", "text": "\ud83d"}]}
UNREADABLE: list[Reply] = [("wait", each) for each in UNREADABLE_ARGUMENTS]
UNREADABLE += [
    Ended(("wait", {}), dict.fromkeys(["message", "delta"], {"role": "assistant", **each}))
    for each in HALF_A_CHARACTER
]


def with_an_unreadable_call_first(repair: Reply) -> Callable[[Request], Reply]:
    unused = list(UNREADABLE)

    def reply(request: Request) -> Reply:
        turns = sum(each["role"] == "assistant" for each in request["messages"])
        return unused.pop() if turns == 0 else repair if turns == 1 else "done"

    return reply


def test_verifiers_goes_on_after_arguments_that_it_cannot_read(extra, fleet, tmp_path):
    repair = Ended(REPAIR, {"delta": {"role": "assistant", "content": REPAIR, **THOUGHT}})
    with serving(with_an_unreadable_call_first(repair)) as url:
        run_verifiers(extra, url, "-r", len(UNREADABLE))
    [log] = tmp_path.glob("out/**/traces.jsonl")
    traces = [t for each in log.read_text().splitlines() for t in json.loads(each)["traces"]]
    assert [t["rewards"]["repair"]["score"] for t in traces] == [1] * len(UNREADABLE)


def test_inspect_goes_on_after_arguments_that_it_cannot_read(extra, fleet, tmp_path):
    repair = "bash", {"machine": MACHINE, "command": COMMAND}
    with serving(with_an_unreadable_call_first(repair)) as url:
        samples = run_inspect(extra, url, tmp_path, f"--epochs={len(UNREADABLE)}")
    assert [each.get("error") for each in samples] == [None] * len(UNREADABLE)
    assert {each["scores"]["judge"]["value"] for each in samples} == {1}
