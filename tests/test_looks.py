"""A look leaves no trace, and siblings share what they have in common. The task is a lock."""

import asyncio
import dataclasses
import json
from collections.abc import Iterator, Sequence
from typing import Any

import pytest
from lock_task import DIGITS, LOCK, dial
from waiting import PATIENCE_S

import coppice
from coppice import rl
from coppice.lease import Lease

CLOCK = "m0: date +%s.%N"


@pytest.fixture
def start(fleet) -> Iterator[rl.Episode]:
    with rl.start(fleet, LOCK, looks=True) as start:
        yield start


def play(episode: rl.Episode, actions: Sequence[str]) -> rl.Episode:
    for action in actions:
        episode.act(action)
    return episode


def test_a_look_sees_the_state_and_the_shell_and_leaves_no_trace(fleet, start):
    start.act("m1: cd /etc; A=7")
    before = start.cluster.digest()
    step = start.call("look", {"machine": "m1", "command": "echo $A $PWD; rm /precious; cd; false"})
    assert (step.observation, step.exit_code) == ("7 /etc\n[exit 1]", 1)
    assert start.act("look m1: sleep 9", timeout=1).observation == "[killed after 1 s]"
    assert start.act(f"look {rl.JUDGE}: true").format_error
    assert start.reply("Hmm.").format_error
    assert start.cluster.digest() == before and fleet.list() == [start.cluster]
    assert start.act("m1: pwd; cat /precious").observation == "/etc\ndo not lose me"


def test_looks_are_offered_only_on_request(fleet, start):
    def names(episode: rl.Episode) -> list[str]:
        return [tool["function"]["name"] for tool in episode.tools]

    assert "look" in names(start) and "look MACHINE: COMMAND" in start.prompt
    with rl.start(fleet, LOCK) as plain:
        assert "look" not in names(plain) and "look" not in plain.prompt
        assert plain.call("look", {"machine": "m0", "command": "true"}).format_error
        assert plain.reply("look m0: true").format_error


def test_a_look_keeps_to_the_tasks_access(fleet):
    task = dataclasses.replace(LOCK, access=rl.Access(machines=["m0"], user="nobody"))
    with rl.start(fleet, task, looks=True) as episode:
        assert episode.act("look m0: id -un").observation == "nobody"
        assert episode.act("look m1: true").format_error


def test_a_reply_may_end_with_one_look():
    def parse(reply: str) -> str:
        return rl.parse_reply(reply, ["m0", "m1"], looks=True)

    for reply in "look m1: df", "Let me see. `look m1: df`", "```bash\nlook m1: df\n```":
        assert parse(reply) == "look m1: df"
    for reply in "look m0: a\nlook m1: b", "```\nm0: a\nlook m1: b\n```", "m0: a; look m1: b":
        with pytest.raises(rl.FormatError, match="several"):
            parse(reply)


def test_siblings_share_their_work_and_get_what_they_would_alone(fleet, start):
    ending = ["wait 3", f"look {CLOCK}", "wait 2", dial(DIGITS), CLOCK, "done"]
    siblings = start.fork(4)
    ids = [each.id for each in siblings]
    for index, each in enumerate(siblings):
        play(each, [f"look m{index}: hostname", *ending]).score()
    assert [each.shared for each in siblings] == [
        rl.Shared(looks=2, changes=4, scores=1),
        rl.Shared(2, 1, 4, 2, 1, 1),
        rl.Shared(2, 1, 4, 4, 1, 1),
        rl.Shared(2, 1, 4, 4, 1, 1),
    ]
    assert [each.id for each in siblings] == ids
    assert len({each.cluster.digest() for each in siblings}) == 1
    recorded = json.loads(json.dumps(rl.trajectory(siblings[-1])))
    assert rl.replay(fleet, recorded, LOCK).reward == 1
    for each in siblings:
        each.close()
    assert fleet.list() == [start.cluster]


def test_a_change_from_outside_ends_the_sharing(start):
    a, b = start.fork(2)
    b.cluster["m0"].write("/dial", "9")
    for each, dialled in (a, ""), (b, "9"):
        play(each, ["wait 1", "look m0: cat /dial"])
        assert each.steps[-1].observation == dialled
    assert b.shared == rl.Shared(looks=1, changes=1)


def test_handles_labels_and_attach_follow_an_episode_that_has_moved(fleet, start):
    a, b, kept = start.fork(3, labels={"run": "7"})
    m0 = b.cluster["m0"]
    b.cluster.status()
    kept.cluster.protect()
    for each in a, b, kept:
        play(each, ["look m0: true", "wait 1", dial(3) + f" # {each.id}"])
    assert b.cluster.id != b.id and b.cluster.labels["run"] == "7"
    assert kept.cluster.id == kept.id
    kept.cluster.unprotect()
    again = rl.attach(fleet, b.id, LOCK)
    assert (again.id, again.looks, again.steps) == (b.id, True, b.steps[1:])
    play(again, ["look m0: true", dial(12)])
    assert rl.attach(fleet, b.id, LOCK).steps == [*b.steps[1:], again.steps[-1]]
    assert m0.read("/dial") == DIGITS.encode()


def test_a_sibling_computes_for_itself_if_the_snapshot_has_gone(fleet, start):
    a, b = start.fork(2)
    a.act("wait 1")
    fleet.list({"snapshot-of": a.id}).prune()
    b.act("wait 1")
    assert b.shared.changes_shared == 0 and a.cluster.digest() == b.cluster.digest()


def test_a_sibling_outlives_the_connection_that_made_a_snapshot(local, fleet):
    with rl.start(fleet, LOCK, seed=1, looks=True) as own, own.fork()[0] as late:
        with local.connect() as other, rl.start(other, LOCK, seed=1, looks=True) as early:
            early.act("wait 1")
            digest = early.cluster.digest()
        late.act("wait 1")
        assert late.cluster.digest() == digest


def test_snapshots_give_way_to_a_look_that_finds_no_room(fleet, start, monkeypatch):
    a, _ = siblings = start.fork(2)
    a.act("wait 1")
    fork = Lease.fork

    def fork_unless_full(lease: Lease, *arguments: Any, **options: Any) -> coppice.Group:
        if len(fleet.list()) > 1 + len(siblings):
            raise coppice.BudgetExceeded("the fleet is full")
        return fork(lease, *arguments, **options)

    assert fleet.list({"snapshot-of": a.id})
    monkeypatch.setattr(Lease, "fork", fork_unless_full)
    assert a.act("look m0: echo seen", deadline=PATIENCE_S).observation == "seen"


def test_a_rollout_keeps_its_best_and_no_snapshot(local, fleet):
    numbers: dict[str, int] = {}

    def policy(episode: rl.aio.Episode) -> str:
        number = numbers.setdefault(episode.id, len(numbers))
        digits = DIGITS if number < 2 else "9"
        return [f"look {CLOCK}", "wait 1", dial(digits), "done"][len(episode.steps)]

    async def main() -> None:
        async with coppice.aio.connect(local.dir) as on_loop:
            async with rl.aio.start(on_loop, LOCK, looks=True) as start:
                group = await rl.aio.rollout(start, policy, n=8, keep=2)
                assert sorted(group.rewards) == [0] * 6 + [1] * 2
                assert (group.shared.looks_shared, group.shared.scores_shared) == (7, 6)
                assert group.shared.changes_shared >= 7 + 4
                assert len(fleet.list()) == 3
                for winner in await group.keep(2):
                    assert await winner.cluster["m0"].read("/dial") == DIGITS.encode()

    asyncio.run(main())
