"""A server's outage is never taken for its answer, and stays known until the reward is given."""

import asyncio
import uuid
from collections.abc import Iterator
from contextlib import closing

import pytest
from outages import kill
from test_downloads import FILES, GET, STATUS, echo, local, mirror, server  # noqa: F401
from web_server import MODEL, Handler, write_environment

import coppice
from coppice import rl
from coppice.adapters.failures import Attempt
from coppice.rl.endings import FleetFailure


@pytest.fixture
def parent(fleet, server, tmp_path) -> Iterator[coppice.Cluster]:  # noqa: F811
    with fleet.create(write_environment(tmp_path, 'allow = ["*.test"]'), "stepped") as cluster:
        cluster.set_agent_acts()
        yield cluster


def status_of(parent: coppice.Cluster, url: str) -> str:
    with parent.fork(1) as [child]:
        return child["m0"].exec(f"{STATUS} '{url}'").stdout


def hang_up(call: Handler) -> None:
    pass


@pytest.mark.parametrize("url", ["https://files.test/moved/", "https://cdn.test/api?page="])
def test_a_host_that_has_answered_in_any_way_can_have_an_outage(parent, server, url):  # noqa: F811
    def answer(call: Handler) -> None:
        if call.heard.headers["x-forwarded-host"] == "cdn.test":
            cdn(call)
        elif call.path.startswith("/moved"):
            call.reply(status=302, location=f"https://cdn.test{call.path}")
        else:
            echo(call)

    server.answer, cdn = answer, echo
    assert status_of(parent, f"{FILES}/plain") == status_of(parent, f"{url}1") == "200"
    cdn = hang_up
    with pytest.raises(coppice.OutsideUnavailable):
        status_of(parent, f"{url}2")


def test_a_control_counts_only_if_it_reaches_the_host_that_failed(parent, server):  # noqa: F811
    def answer(call: Handler) -> None:
        if call.heard.headers["x-forwarded-host"] == "cdn.test":
            cdn(call)
        elif call.path == "/old" and cdn is hang_up:
            call.reply(status=404)
        else:
            call.reply(status=302, location=f"https://cdn.test{call.path}")

    server.answer, cdn = answer, echo
    assert status_of(parent, f"{FILES}/old") == "200"
    cdn = hang_up
    with pytest.raises(coppice.OutsideUnavailable):
        status_of(parent, f"{FILES}/new")


def test_a_served_servers_failure_is_known_too(parent):
    with pytest.raises(coppice.OutsideUnavailable), parent.serve(MODEL, to=lambda _: None):
        parent["m0"].exec(f"{GET} {MODEL}")
    assert parent.status().outside_failed


def test_an_address_that_was_once_broken_is_tested_again(parent, server):  # noqa: F811
    assert status_of(parent, f"{FILES}/good") == "200"
    server.answer = lambda call: call.reply(status=502) if call.path == "/a" else echo(call)
    assert status_of(parent, f"{FILES}/a") == "502"
    server.answer = hang_up
    with pytest.raises(coppice.OutsideUnavailable):
        status_of(parent, f"{FILES}/a")


def test_a_failure_is_known_in_every_copy(fleet, parent, server):  # noqa: F811
    assert status_of(parent, f"{FILES}/good") == "200"
    before = parent.history().now
    server.answer = hang_up
    with pytest.raises(coppice.OutsideUnavailable):
        parent["m0"].exec(f"{GET} {FILES}/a")
    after = parent.history().now
    assert parent["m0"].exec("true").ok

    with fleet.import_(parent, "stepped") as imported, parent.fork(1) as [fork]:
        assert all(each.status().outside_failed for each in (parent, imported, fork))
        fork.set_agent_acts(False)
        assert not fork.status().outside_failed
    for moment, has_failed in (before, False), (after, True):
        with parent.fork(1, at=moment) as [past]:
            assert past.status().outside_failed == has_failed


def test_a_failure_that_no_command_is_told_leaves_no_reward(fleet, server, tmp_path):  # noqa: F811
    def downloads(cluster: coppice.Cluster) -> bool:
        with cluster["m0"].start(f"test -e /mended && {GET} -f {FILES}/a") as process:
            return process.wait().ok

    task = rl.Task(
        name="download",
        prompt="Get it.",
        environment=write_environment(tmp_path, 'allow = ["files.test"]'),
        inject=lambda cluster: None,
        goals={"it has the file": downloads},
    )
    server.answer = hang_up
    with rl.start(fleet, task) as episode:
        episode.act("touch /mended")
        with pytest.raises(coppice.OutsideUnavailable):
            episode.score()


@pytest.mark.parametrize("then", ["a read", "a read that fails", "a time limit"])
def test_an_adapter_hears_of_a_failure_in_the_background(parent, server, then):  # noqa: F811
    assert status_of(parent, f"{FILES}/good") == "200"
    server.answer = hang_up
    with parent["m0"].start(f"{GET} {FILES}/a >/answer") as process:
        process.wait()
    with closing(Attempt(parent)) as attempt, pytest.raises(FleetFailure, match="outside"):
        if then == "a time limit":
            attempt.check_timeout(60)
        else:
            path = "/answer" if then == "a read" else "/absent"
            asyncio.run(attempt.call(lambda: parent["m0"].read(path)))


def test_offline_siblings_get_no_different_answers_as_their_recording_grows(
    fleet, parent, tmp_path
):
    assert status_of(parent, f"{FILES}/old") == "200"
    environment = write_environment(tmp_path / "off", 'allow = ["files.test"]\noffline = true')
    with fleet.create(environment, "stepped") as offline:
        offline.set_agent_acts()
        with offline.fork(2) as [first, second]:
            assert first["m0"].exec(f"{STATUS} {FILES}/new").stdout == "403"
            assert status_of(parent, f"{FILES}/new") == "200"
            with pytest.raises(coppice.OutsideUnavailable, match="gained this only since"):
                second["m0"].exec(f"{STATUS} {FILES}/new")
        assert status_of(offline, f"{FILES}/new") == "200"


def test_a_cached_set_up_lasts_as_long_as_its_downloads(fleet, server, tmp_path):  # noqa: F811
    address = f"{FILES}/{uuid.uuid4().hex}"
    steps = f'setup = ["curl -sSf {address} -o /opt/tool", "cp /opt/tool /opt/copy"]'
    environment = write_environment(tmp_path, 'allow = ["files.test"]', steps)

    def create() -> tuple[bytes, bool]:
        lines: list[str] = []
        with fleet.create(environment, "stepped", progress=lines.append) as cluster:
            return cluster["m0"].read("/opt/copy"), "Saving the cut" in lines

    server.answer = lambda call: call.reply(b"old")
    assert create() == (b"old", True)
    server.answer = lambda call: call.reply(b"new")
    assert create() == (b"old", False)
    fleet.remove_recording("default")
    assert create() == (b"new", True)
    assert create() == (b"new", False)


def test_a_crash_does_not_move_a_failure_to_another_command(fleet, local, tmp_path):  # noqa: F811
    environment = write_environment(tmp_path, 'allow = ["files.test"]\noffline = true')

    def begin(cluster: coppice.Cluster) -> coppice.Result:
        command = f"(sleep 0.02; {GET} http://files.test/a) >/dev/null 2>&1 &"
        return cluster["m0"].exec(command, request_id=cluster.id)

    with fleet.create(environment, "stepped") as parent:
        parent["m0"].exec("curl --version").check()
        with parent.fork(4) as group:
            for number, each in enumerate(group):
                each.advance(1 + number * 0.7)
                assert begin(each).ok
                each.advance(0.2)
                assert [request.outcome for request in each.requests()] == ["failed"]
            kill(local, "h0")
            local.up()
            for each in group:
                assert begin(each).ok
                with pytest.raises(coppice.OutsideUnavailable):
                    each["m0"].exec("true")
