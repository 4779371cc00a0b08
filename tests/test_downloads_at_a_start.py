"""What becomes of a task's start when a server fails, or a recording is removed."""

import pytest
from test_downloads import FILES, GET, STATUS, local, mirror, server  # noqa: F401
from web_server import write_environment

import coppice
from coppice import rl


def fetches(cluster: coppice.Cluster) -> str:
    """It runs no later command, which would be told of the failure."""
    with cluster["m0"].start(f"{STATUS} {FILES}/a") as process:
        return process.wait().stdout


def is_answered(cluster: coppice.Cluster) -> bool:
    return fetches(cluster) == "200"


@pytest.mark.parametrize(
    "probes",
    [
        {"keep": {"a": fetches}, "goals": {"a": rl.succeeds("false", "m0")}},
        {"goals": {"a": is_answered}},
    ],
    ids=["keep", "goal"],
)
def test_no_start_is_made_while_a_server_fails_its_probes(
    fleet,
    server,  # noqa: F811
    tmp_path,
    probes,
):
    environment = write_environment(tmp_path, 'allow = ["files.test"]')
    task = rl.Task(name="a", prompt="b", environment=environment, inject=lambda _: None, **probes)
    server.answer = lambda call: None  # It hangs up.
    with pytest.raises(coppice.OutsideUnavailable, match="files.test"), rl.start(fleet, task):
        pass
    assert not fleet.list()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its key lacks the recording")
def test_a_cached_start_does_not_outlive_its_recording(fleet, server, tmp_path):  # noqa: F811
    task = rl.Task(
        name="a",
        prompt="b",
        environment=write_environment(tmp_path, 'allow = ["files.test"]'),
        inject=lambda cluster: cluster["m0"].exec(f"{GET} {FILES}/tool >/tool").check(),
        goals={"a": rl.succeeds("false", "m0")},
    )
    for version in "old", "new":
        server.answer = lambda call, version=version: call.reply(version.encode())
        with rl.start(fleet, task, cache=True) as episode:
            assert episode.act("cat /tool").observation == version
        fleet.remove_recording("default")
