"""Whose time a framework's limit on wall time has used up, and what that limit may stop."""

import asyncio
import queue
import threading
from unittest import mock

import pytest
from test_adapters import MACHINE, TASK
from test_endings import run_inspect, serving_after_an_outage

from coppice import rl
from coppice.rl import endings

SLOW_JUDGE = """if True:
    import sys, time
    from inspect_ai import Task, eval
    from inspect_ai.dataset import Sample
    from inspect_ai.scorer import includes
    from coppice import rl
    from coppice.adapters.inspect_ai import judge

    score = rl.Episode.score
    rl.Episode.score = lambda episode: time.sleep(11) or score(episode)
    sample = Sample("Wait.", metadata={"task": sys.argv[1], "clock": "stepped"})
    task = Task([sample], solver=[], scorer=[judge(), includes()], sandbox="coppice")
    [log] = eval(task, model="mockllm/model", time_limit=20, display="none", log_dir="logs")
    assert list(log.samples[0].scores) == ["judge", "includes"], log.samples[0].error"""


def test_inspects_time_limit_does_not_stop_the_judge(extra, fleet):
    extra("inspect", "openai", "pytest").run("python", "-c", SLOW_JUDGE, TASK.name)


def test_a_call_that_is_cancelled_twice_ends_quietly(monkeypatch):
    """anyio cancels a task again at each of its waits."""
    raised: list[object] = []
    monkeypatch.setattr(threading, "excepthook", raised.append)
    may_end, threads = threading.Event(), queue.Queue[threading.Thread]()

    def work() -> None:
        threads.put(threading.current_thread())
        may_end.wait()

    async def cancel_until_it_ends() -> None:
        call = asyncio.ensure_future(rl.aio.in_thread(work))
        await asyncio.sleep(0)
        while call.cancel():
            await asyncio.sleep(0)

    asyncio.run(cancel_until_it_ends())
    may_end.set()
    threads.get().join()
    assert raised == []


def test_inspect_does_not_score_an_outage_that_has_ended(extra, fleet, tmp_path):
    with serving_after_an_outage(("bash", {"machine": MACHINE, "command": "true"})) as url:
        [sample] = run_inspect(extra, url, tmp_path, "--time-limit=50")
    assert not sample["scores"] and "had been silent" in sample["error"]["message"]


@pytest.mark.parametrize(
    "waits_s, is_providers",
    [([3, 52, 3], True), ([52, 3, 3], True), ([3, 20, 20, 3, 3], True)]
    + [([3, 20, 3], False), ([20, 20, 19], False), ([4, 12, 10, 25], False), ([], False)]
    + [([(52, 4000), 3, 3], False), ([(52, 60), 3, 3], True), ([48, (12, None)], False)],
)
def test_who_used_up_the_time(monkeypatch, waits_s, is_providers):
    """A pair also has the reply's tokens, which are None if the limit cut its request off."""
    clock = mock.Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr(endings, "time", clock)
    times = endings.ReplyTimes()
    for wait_s, tokens in (each if isinstance(each, tuple) else (each, 50) for each in waits_s):
        with times.timing():
            clock.monotonic.return_value += wait_s
        if tokens:
            times.note_reply(tokens)
    clock.monotonic.return_value = 60
    if is_providers:
        with pytest.raises(endings.ModelFailed):
            times.require_time_was_policys()
    else:
        times.require_time_was_policys()
