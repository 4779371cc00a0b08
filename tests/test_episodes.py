"""What a trainer needs of episodes: tools, a judge out of reach, attaching, and asyncio."""

import asyncio
import dataclasses
import gc
import functools
import json
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import closing
from unittest import mock

import pytest
from lock_task import DIGITS, LOCK, dial
from waiting import PATIENCE_S, eventually

import coppice
from coppice import rl
from coppice.blocking.connection import Connection
from coppice.cancellations import CancelScope
from coppice.local import LocalFleet


@pytest.fixture(scope="module")
def shared_start(local) -> Iterator[rl.Episode]:
    with local.connect() as fleet, rl.start(fleet, LOCK) as start:
        yield start


@pytest.fixture
def fleet(local, shared_start) -> Iterator[coppice.Fleet]:
    """Each test finds only the shared start in it."""
    with local.connect() as fleet:
        yield fleet
        fleet.group(set(fleet.list()) - {shared_start.cluster}).prune()


@pytest.fixture
def episode(fleet, shared_start) -> rl.Episode:
    return shared_start.fork()[0]


def test_an_observation_is_what_the_command_printed(episode):
    flood = episode.act("echo first line; seq 200000").observation
    assert flood.startswith("first line\n1\n2\n") and flood.endswith("over 1048576 bytes]")
    assert episode.act("printf 200; echo '1 warning' >&2").observation == "200\n1 warning"
    last_words = episode.act("m4: echo so far; sleep 1; poweroff -f").observation
    assert last_words.startswith("so far\n") and last_words.endswith("\n[m4 is down]")


def test_commands_run_in_a_bash_that_remembers(episode):
    assert episode.act("false &>/dev/null && echo up || echo down").observation == "down"
    episode.act("cd /etc; export A='x  y'; B=(1 $'2\\n3'); set -eu; false")
    recall = """pwd; printenv A; echo "${B[1]}"; cat; false; unset A"""
    assert episode.fork()[0].act(recall) == rl.Step(recall, "/etc\nx  y\n2\n3", 0)
    assert episode.act('m1: echo "$PWD $A."').observation == "/root ."
    episode.act("unset A; mkdir /gone; cd /gone; rmdir /gone")
    assert episode.act('echo "$PWD $A."; unset HOME').observation == "/root ."
    assert episode.act("echo ${HOME-gone} $USER").observation == "gone root"


@pytest.mark.parametrize("harm", ["rm /dev/stdin /dev/stdout", "umount -l /proc"])
def test_bash_needs_neither_dev_nor_proc(episode, harm):
    assert episode.act(harm).exit_code == 0
    assert episode.act("cd /etc; A=1; sleep 3; cat; env | grep -c _saver; :").observation == "0"
    assert episode.act("echo $PWD $A") == rl.Step("echo $PWD $A", "/etc 1", 0)


def test_no_action_runs_in_another_folder_without_notice(episode):
    episode.act("mkdir -p /app/cache; cd /app/cache; mv /app /old; mkdir -p /app/cache")
    assert episode.act("pwd").observation == "/old/cache"
    assert "the next command starts in /root" in episode.act("rm -r /old").observation
    episode.act("cd /app/cache; (sleep 1; rm -r /app) >/dev/null 2>&1 &")
    episode.act("wait 2")
    refused = episode.act("touch made")
    assert refused.exit_code == 1 and "/app/cache is gone" in refused.observation
    assert episode.act("test -e made || pwd").observation == "/root"


@pytest.mark.parametrize(
    "action, observation",
    [
        ("cd /etc; A=1; trap 'echo bye' EXIT", "bye"),
        ("set -eu; trap 'echo $?' 0; cd /etc; A=1; (exit 3); A=2", "3\n[exit 3]"),
        ("cd /etc; echo 'trap : EXIT' >/lib.sh; . /lib.sh; A=1", ""),
        ("cd /etc; A=1; sleep 61", "[killed after 60 s]"),
        ("f() { cd /etc; A=1; while sleep 1; do :; done; }; f", "[killed after 60 s]"),
        ("cd /etc; A=1; builtin exec true", ""),
        ("set -e; cd /etc; A=1; trap : EXIT; (exit 3)", "[exit 3]"),
        ("trap : EXIT; for n in {1..9999}; do :; done; cd /etc; A=1; echo $((SECONDS < 3))", "1"),
        ("for n in {1..9999}; do :; done; cd /etc; A=1; sleep 61", "[killed after 60 s]"),
        (
            "for A in 2 1; do cd /; for n in {1..300}; do :; done; cd /etc; sleep 40; done",
            "[killed after 60 s]",
        ),
        ("for n in {1..99999}; do :; done; cd /etc; A=1; exec true", ""),
        ("for n in {1..20000}; do :; done; trap : EXIT; cd /etc; A=1; exit", ""),
        ("trap : DEBUG; cd /etc; A=1; exec true", ""),
        ("trap : DEBUG; trap - DEBUG; trap : EXIT; cd /etc; A=1; exit", ""),
        ("trap 'B=1 # note' DEBUG; cd /etc; A=1; sleep 61", "[killed after 60 s]"),
        ("trap : EXIT; for n in {1..999}; do :; done; cd /etc; A=1; exit 3", "[exit 3]"),
        ("set -e; for n in {1..999}; do :; done; trap : EXIT; cd /etc; A=1; false", "[exit 1]"),
        ("for n in {1..999}; do :; done; cd /etc; A=1; exec true", ""),
        ("f() { trap : RETURN; }; g() { cd /etc; A=1; exit; }; f; trap : EXIT; g", ""),
        ("trap - EXIT; cd /etc; A=1", ""),
        ("cd /etc; A=1; exec echo last", "last"),
        ("exec 2>&1; cd /etc; A=1; (sleep 1; A=2; exec true) &", ""),
    ],
)
def test_bash_remembers_past_a_trap_or_an_exec(episode, action, observation):
    assert episode.act(action).observation == observation
    episode.act("wait 2")
    assert episode.act("echo $PWD $A").observation == "/etc 1"


@pytest.mark.parametrize(
    "unwatched", ["for n in {1..200000}; do :; done", "set -v", "trap -p", "shopt -s extdebug"]
)
def test_no_action_runs_after_a_loss_of_the_shells_state_without_notice(episode, unwatched):
    episode.act(f"cd /var; {unwatched}; cd /etc; A=1; exec true")
    refused = episode.act("touch made")
    assert refused.exit_code == 1 and "nothing was run. You are now in /var" in refused.observation
    assert episode.act("test -e made || pwd").observation == "/var"
    for end in ":", "exit":
        episode.act(f"cd /var; A=; {unwatched}; cd /etc; A=1; {end}")
        assert episode.act("echo $PWD $A").observation == "/etc 1"


@pytest.mark.parametrize("end", ["sleep 61", "exit", "exec true"])
def test_a_functions_own_variables_are_not_remembered(episode, end):
    inner = f"g() {{ local A=3 PATH=/bin; local -n R=A; local -r K=1; G=(5); {end}; }}"
    episode.act(f"A=1; {inner}; f() {{ local A=2 L=1; T=1 g; }}; A=4 f")
    seen = episode.act("declare -p A G; echo $L$T$R$K ${PATH%%:*}").observation
    assert seen == 'declare -- A="1"\ndeclare -a G=([0]="5")\n/usr/local/sbin'


def test_an_action_does_not_find_its_own_text_among_the_processes(episode):
    assert episode.act("pkill -f my-server; pgrep -f my-server || echo none").observation == "none"


def test_attach_takes_no_other_input_of_the_judges_for_a_record(fleet, episode):
    def half_write(cluster, *_) -> None:
        cluster.exec("true", rl.JUDGE)
        raise coppice.DeadlineExceeded("the write was killed")

    episode.act("hostname")
    before, (cut_short, meddled_with) = episode.cluster.digest(), episode.fork(2)
    with mock.patch.object(rl.records, "write_step", half_write), pytest.raises(TimeoutError):
        cut_short.act(dial(3))
    fleet.get(meddled_with.id).exec(dial(3))
    for each in cut_short, meddled_with:
        assert rl.attach(fleet, each.id, LOCK).cluster.digest() == before


def test_an_action_that_is_cancelled_before_it_begins_voids_nothing(episode):
    (scope := CancelScope()).cancel()
    with scope.applied(), pytest.raises(coppice.Error, match="cancelled"):
        episode.act(dial(3))
    assert episode.act("wc -c </dial").observation == "0"


def test_a_reply_that_is_no_action_never_voids_a_rollout(episode):
    group = rl.rollout(episode, lambda each: rl.parse_reply("Hmm.", ["m0"]), n=1, max_steps=2)
    assert (group.rewards, [step.format_error for step in group[0].steps]) == ([0], [True, True])
    assert episode.reply(f"m0: {dial(3)}", cut_off=True).format_error
    episode.call("bash", {"machine": "\ud800", "command": "ls"})
    assert "no \\ud800" in episode.transcript().encode().decode()


def logged_group(local: LocalFleet, scored: rl.Episode) -> str:
    with open(local.dir / f"episodes/{scored.id}.episode") as log:
        return json.loads(log.readline())["group"]


def test_an_attached_episode_stays_in_its_group(local, fleet, episode):
    winner, loser = rl.rollout(episode, lambda _: dial(7), n=2, max_steps=1)
    rl.attach(fleet, winner.id, LOCK).score()
    assert logged_group(local, winner) == logged_group(local, loser)
    fleet.get(winner.id).exec("true")
    (earlier := rl.attach(fleet, winner.id, LOCK)).score()
    assert earlier.id != winner.id and logged_group(local, earlier) == logged_group(local, loser)


def test_single_forks_from_one_step_are_one_group(local, fleet, episode):
    episode.act(dial(8))
    forks = episode.fork() + episode.fork() + rl.attach(fleet, episode.id, LOCK).fork()
    episode.act(dial(9))
    forks += episode.fork()
    for each in forks:
        each.score()
    *paired, later = (logged_group(local, each) for each in forks)
    assert len(set(paired)) == 1 and later not in paired


def test_a_rollout_of_one_is_a_group_of_its_own(local, episode):
    group_of = functools.partial(logged_group, local)
    first, second = rl.rollout(episode, lambda _: dial(3) + " ", n=2, max_steps=1)
    [alone] = rl.rollout(first, lambda _: dial(1), n=1, max_steps=1)
    found, _ = rl.beam_search(first, lambda _: [dial(12)])
    assert group_of(first) == group_of(second)
    assert len({group_of(each) for each in (first, alone, found)}) == 3


def test_a_start_is_the_same_whatever_the_order_of_a_kept_set(fleet):
    def digest(*numbers: int) -> str:
        keep = {"a set": lambda _: [set(numbers), dict.fromkeys(numbers)]}
        with rl.start(fleet, dataclasses.replace(LOCK, keep=keep), seed=1) as episode:
            return episode.cluster.digest()

    assert digest(0, 8) == digest(8, 0)  # Their hashes collide, so their order shows.


def test_an_episode_that_was_saved_during_an_action_is_not_attached(
    local, fleet, episode, monkeypatch, tmp_path
):
    episode.act(dial(3))
    resting, busy = episode.fork(2)
    both, write_step = fleet.group([resting.cluster, busy.cluster]), rl.records.write_step
    both.protect()

    def back_up_first(*arguments) -> None:
        local.json("backup", tmp_path / "backup")
        write_step(*arguments)

    monkeypatch.setattr(rl.records, "write_step", back_up_first)
    busy.act(dial(12))
    both.prune(force=True)
    with LocalFleet("2GiB", threads=2) as other, other.connect() as restored:
        other.json("restore", tmp_path / "backup")
        assert rl.attach(restored, resting.id, LOCK).steps == episode.steps
        with pytest.raises(coppice.NotFound, match="middle of an action"):
            rl.attach(restored, busy.id, LOCK)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="an export or a backup keeps no trace of its last input",
)
def test_an_episode_that_was_saved_after_another_input_is_not_attached(fleet, episode, tmp_path):
    episode.cluster["m0"].write("/dial", DIGITS)
    imported = fleet.import_(episode.cluster.export(tmp_path / "export"), clock="stepped")
    with pytest.raises(coppice.NotFound):
        rl.attach(fleet, imported.id, LOCK)


def test_tools_are_called_by_their_schemas(episode):
    tools = {each["function"]["name"]: each["function"]["parameters"] for each in rl.TOOLS}
    assert tools["bash"]["required"] == ["machine", "command"]
    slow = {"machine": "m0", "command": "sleep 100; echo woke"}
    assert episode.call("bash", slow | {"timeout": 101}).observation == "woke"
    assert episode.call("bash", slow | {"timeout": 0.5}).observation == "[killed after 0.5 s]"
    episode.call("bash", {"machine": "m0", "command": f"(sleep 9; {dial(DIGITS)}) &"})
    assert episode.score().reward == 0
    assert episode.call("wait", '{"seconds": 10}').action == "wait 10"
    assert episode.call("power_cycle", {"machine": "m4"}).observation == "[m4 is booting]"
    for tool, arguments, reason in [
        ("python", "{}", "no tool 'python'"),
        ("bash", '{"machine": "m0", "comm', "JSON object"),
        ("bash", {"command": "ls"}, "give machine"),
        ("bash", {"machine": "m0; rm /dial", "command": "ls"}, "there is no m0; rm"),
        ("wait", {"seconds": "5"}, "must fit"),
        ("wait", {"seconds": 1e9}, "500 at most"),
    ]:
        step = episode.call(tool, arguments)
        assert step.format_error and reason in step.observation
    assert episode.reply("rm /dial is what I would try").format_error
    assert episode.reply("Let me see.\n```\nm0: cat /dial\n```").observation == DIGITS
    episode.call("done")
    assert episode.done


def test_only_the_judge_reaches_the_judges_machine(fleet):
    drawn = []

    def draw(cluster: coppice.Cluster) -> bool:
        drawn.append(rl.secret_random(cluster).random())
        return True

    goals = {
        "it is reached": rl.succeeds("ping -c1 -W1 m1", on=rl.JUDGE),
        "all are five": lambda cluster: len(cluster.exec("true")) == len(cluster.machines) == 5,
        "it draws": draw,
    }
    task = dataclasses.replace(LOCK, goals=goals, healthy=True, inject=lambda c: c.heal())
    with rl.start(fleet, task) as episode:
        assert episode.score().reward == 1
        assert episode.act("ping -c1 -W1 172.16.0.15").exit_code == 1
        assert episode.act(f"{rl.JUDGE}: true").format_error
        assert episode.act(f"power-cycle {rl.JUDGE}").format_error
        assert rl.JUDGE not in episode.prompt
        episode.act("m1: sysctl net.ipv4.icmp_echo_ignore_all=1")
        episode.act("m0: ln -sf /bin/true /usr/bin/ping; sync")
        assert not episode.score().goals["it is reached"]
    with rl.start(fleet, task) as another:
        another.score()
    assert drawn[0] == drawn[1] != drawn[2]


def test_siblings_with_equal_digests_are_judged_once(episode, monkeypatch):
    judge = mock.Mock(side_effect=rl.judgement.judge)
    monkeypatch.setattr(rl.judgement, "judge", judge)
    plans = iter(["3", "31"] * 4)
    group = rl.rollout(episode, lambda _: dial(next(plans)), n=8, max_steps=1)
    assert (sorted(group.rewards), len(judge.call_args_list)) == ([1 / 3] * 4 + [2 / 3] * 4, 2)


def test_one_episodes_error_does_not_cost_the_group(fleet, episode):
    fates = iter(["raises", "is lost", "3", "312"])

    def policy(each: rl.Episode) -> rl.Step:
        if (fate := next(fates)) == "raises":
            raise ZeroDivisionError
        if fate == "is lost":
            each.cluster.prune()
        return each.reply(f"m0: {dial(fate)}")

    group = rl.rollout(episode, policy, n=4, max_steps=1, keep=1)
    assert sorted(group.rewards) == [1 / 3, 1] and len(group) == len(group.advantages()) == 2
    assert sum(isinstance(error, coppice.NotFound) for error in group.failures.values()) == 1
    assert len(group.failures) == 2 and len(fleet.list()) == 3
    assert [step.action for step in group.keep(1)[0].steps] == [f"m0: {dial(312)}"]


TTL_S = 15
TRAINER = f"""
import sys, coppice
from coppice import rl
from lock_task import LOCK, dial
with coppice.connect(sys.argv[1]) as fleet, rl.start(fleet, LOCK, ttl={TTL_S}, seed=7) as start:
    start.act("cd /etc; echo héllo; " + dial(3))
    resting, busy = start.fork(2)
    print(resting.id, busy.id, start.id, flush=True)
    busy.act(dial(9) + "; while :; do :; done", timeout=500)
"""


def test_rollouts_outlive_a_trainer_that_is_killed(local, fleet, pytestconfig):
    command, tests = [sys.executable, "-c", TRAINER, local.dir], pytestconfig.rootpath / "tests"
    with subprocess.Popen(command, cwd=tests, text=True, stdout=subprocess.PIPE) as trainer:
        assert trainer.stdout
        resting_id, busy_id, start_id = trainer.stdout.readline().split()
        eventually(lambda: "while" in fleet.get(busy_id).history()[-1].detail, "it is acting")
        trainer.kill()
    resting, busy = (rl.attach(fleet, id, LOCK, ttl=TTL_S) for id in (resting_id, busy_id))
    assert (resting.id == resting_id, busy.id == busy_id, resting.seed) == (True, False, 7)
    assert resting.cluster.digest() == busy.cluster.digest()
    with pytest.raises(coppice.InvalidRequest, match="of 'lock'. Pass that Task"):
        rl.attach(fleet, resting_id)
    eventually(lambda: start_id not in {each.id for each in fleet.list()}, "the rest expire")
    for each in resting, *busy.fork():
        assert [step.observation for step in each.steps] == ["héllo"]
        assert each.act(f"pwd; {dial(12)}").observation == "/etc"
        assert each.score().reward == 1
    each.act("m1: rm /precious")
    assert rl.attach(fleet, each.id, LOCK, ttl=TTL_S).score().damage == ["the precious file"]
    del resting, busy, each
    gc.collect()
    eventually(lambda: len(fleet.list()) == 1, "those that nobody holds expire")


def test_asyncio_has_the_same_calls(local, fleet):
    async def policy(episode: rl.aio.Episode) -> str | rl.Step:
        await asyncio.sleep(0)
        return rl.DONE if episode.steps else await episode.reply(f"`m0: {dial(DIGITS)}`")

    async def train() -> None:
        async with coppice.aio.connect(local.dir) as own, rl.aio.start(own, LOCK) as start:
            group = await rl.aio.rollout(start, policy, n=3)
            [best] = await group.keep(1)
            assert (group.rewards, best in group, best.done) == ([1] * 3, True, True)
            assert len(await best.cluster.exec("true")) == 5
            [copy] = await start.fork()
            await copy.call("bash", {"machine": "m0", "command": dial(3)})
            assert (await rl.aio.attach(own, copy.id, LOCK)).steps == copy.steps
            found, score = await rl.aio.beam_search(copy, lambda _: [dial(1), dial(2)])
            assert (len(found.steps), score.reward) == (3, 1)

    asyncio.run(train())
    assert len(fleet.list()) == 1


def test_cancelling_under_asyncio_ends_the_work(local, fleet, episode):
    async def cancel_once(work, has_begun) -> None:
        task = asyncio.ensure_future(work)
        await asyncio.to_thread(eventually, has_begun, "the work has begun")
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    thinking = []

    async def think_for_ever(episode: rl.aio.Episode) -> str:
        thinking.append(episode)
        return await asyncio.Future()

    async def train() -> None:
        async with coppice.aio.connect(local.dir) as own:
            start = await rl.aio.attach(own, episode.id, LOCK)
            group = rl.aio.rollout(start, think_for_ever, n=3)
            await cancel_once(group, lambda: len(thinking) == 3)
            assert len(fleet.list()) == 2
            spin = start.act("while :; do :; done", timeout=500)
            await cancel_once(spin, lambda: "while" in episode.cluster.history()[-1].detail)
            assert episode.cluster.history()[-1].kind == "cancel"
            with pytest.raises(rl.EpisodeVoid):
                await start.score()

    asyncio.run(train())


def test_a_probes_stop_iteration_is_raised_under_asyncio():
    loop = asyncio.new_event_loop()  # `asyncio.run` would wait for a call that hangs.
    call = loop.create_task(rl.aio.in_thread(iter(()).__next__))
    with closing(loop):
        loop.run_until_complete(asyncio.wait([call], timeout=PATIENCE_S))
    assert "StopIteration" in str(call.exception())


def test_cancelling_under_asyncio_ends_a_wait_for_room(monkeypatch):
    call, is_waiting = Connection.call, threading.Event()

    def note_a_wait(connection, method, request, *rest):
        if getattr(request, "wait_us", 0):
            is_waiting.set()
        return call(connection, method, request, *rest)

    async def train(folder) -> None:
        async with coppice.aio.connect(folder) as own, rl.aio.start(own, LOCK) as start:
            with pytest.raises(coppice.BudgetExceeded):
                while True:
                    await start.fork(8)
            count = len(await own.list())
            waiting = asyncio.ensure_future(start.fork(16, wait=2 * PATIENCE_S))
            await asyncio.to_thread(is_waiting.wait)
            waiting.cancel()
            await asyncio.wait([waiting], timeout=PATIENCE_S)
            assert waiting.cancelled() and len(await own.list()) == count

    monkeypatch.setattr(Connection, "call", note_a_wait)
    with LocalFleet("1GiB", threads=1) as small:
        asyncio.run(train(small.dir))
