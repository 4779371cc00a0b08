"""Tasks start from saved clusters, and trajectories name the exact environment."""

import dataclasses
import json
import uuid

import pytest
from lock_task import DIGITS, LOCK, dial
from outages import kill
from registry import write

import coppice
from coppice import rl
from coppice.local import LocalFleet


def note_of(episode: rl.Episode) -> str:
    return episode.act("cat /note").observation


def test_a_task_starts_from_a_cluster_as_it_is_now(fleet):
    saved = fleet.create("minimal", "stepped")
    saved["m0"].write("/note", "first")
    before = saved.digest()
    task = dataclasses.replace(LOCK, environment=saved)
    with rl.start(fleet, task, cache=True) as first, rl.start(fleet, task, cache=True) as second:
        assert first.cluster.parent_id == second.cluster.parent_id
        assert note_of(first) == "first" and saved.digest() == before
        first.act(dial(DIGITS))
        recorded = json.loads(json.dumps(rl.trajectory(first)))
    assert recorded["environment"] == saved.id
    assert rl.replay(fleet, recorded, dataclasses.replace(LOCK, environment=saved.id)).reward == 1

    saved["m0"].write("/note", "second")
    with rl.start(fleet, task, cache=True) as edited:
        assert note_of(edited) == "second"
    with pytest.raises(rl.ReplayDiffers, match=f"was played on the environment {saved.id}"):
        rl.replay(fleet, recorded, task)


def test_a_file_and_an_export_are_the_same_environment_as_their_cluster(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('machines = 2\nmemory = "256MiB"')
    saved = fleet.create(tmp_path, "stepped")
    with rl.start(fleet, dataclasses.replace(LOCK, environment=saved)) as episode:
        episode.act(dial(DIGITS))
        recorded = rl.trajectory(episode)
    for path in saved.export(tmp_path / "winner"), saved.save(tmp_path / "winner.coppice"):
        assert rl.replay(fleet, recorded, dataclasses.replace(LOCK, environment=path)).reward == 1
    assert [*fleet.list()] == [saved]


@pytest.mark.parametrize("named", ["hotel", "hotel.coppice"])
def test_a_kept_environment_or_a_file_that_is_made_anew_gives_a_new_start(
    fleet, tmp_path, monkeypatch, named
):
    monkeypatch.chdir(tmp_path)
    task = dataclasses.replace(LOCK, environment=named)
    for word in "first", "second":
        settings = f'machines = 2\nmemory = "256MiB"\nsetup = "echo {word} >/note"'
        write(tmp_path, {"elsewhere/hotel/environment.toml": settings})
        made = fleet.create("elsewhere/hotel", "stepped")
        if named.endswith(".coppice"):
            (tmp_path / named).unlink(missing_ok=True)
            made.save(named)
        with rl.start(fleet, task, cache=True) as episode:
            assert note_of(episode) == word


def test_any_host_copies_a_cluster_and_the_copy_outlives_its_source_and_its_host():
    with LocalFleet("4GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        for host in "h0", "h1", "h2":
            source = fleet.create("minimal", "stepped", host=host)
            source["m0"].write("/note", host)
            copy = fleet.import_(source, "stepped", request_id=host)
            assert copy.digest() == source.digest() and copy.parent_id is None
            source.prune()
            assert fleet.import_(source, "stepped", request_id=host) == copy
        with pytest.raises(coppice.ClusterNotFound):
            fleet.import_(source)
        kill(local, copy.host)
        assert copy["m0"].read("/note") == b"h2"


def test_a_task_starts_afresh_from_an_earlier_episode(fleet):
    with rl.start(fleet, LOCK) as earlier:
        earlier.act("echo kept >/note; cd /etc")
        earlier.act("m1: true")
        earlier.cluster.protect()
    goals = {"the judge reaches m0": rl.succeeds("ping -c1 172.16.0.10", rl.JUDGE), **LOCK.goals}
    task = dataclasses.replace(LOCK, name="next", environment=earlier.cluster, goals=goals)
    with rl.start(fleet, task) as episode:
        assert episode.act("cat /note; pwd").observation == "kept\n/root"
        assert episode.score().reward == 0.25
        assert rl.attach(fleet, episode.id, task).steps == episode.steps


def test_every_episode_of_an_environment_names_its_digest(fleet):
    with rl.start(fleet, LOCK) as made, rl.start(fleet, LOCK, cache=True) as cached:
        episodes = made, cached.fork()[0].fork()[0], rl.attach(fleet, cached.id, LOCK)
        found = {rl.trajectory(each)["environment_digest"] for each in episodes}
        recorded = rl.trajectory(made)
    assert found == {fleet.create("minimal", "stepped", spare=rl.JUDGE).digest()}
    del recorded["environment"], recorded["environment_digest"]  # As earlier releases wrote it.
    assert rl.replay(fleet, recorded, LOCK).reward == 0


def test_an_edit_to_a_users_base_reaches_a_cached_start(fleet, tmp_path):
    def write_base(word: str) -> None:
        script = f'setup = {{name = "note", run = "echo {word} >/note"}}'
        write(tmp_path, {"hotel/environment.toml": f'machines = 2\nmemory = "256MiB"\n{script}'})

    more = 'base = "../hotel"\nsetup = "echo more >>/note"'
    write(tmp_path, {"more/environment.toml": more, "loop/environment.toml": 'base = "."'})
    task = dataclasses.replace(LOCK, environment=tmp_path / "more")
    for word in "first", "second":
        write_base(word)
        with rl.start(fleet, task, cache=True) as episode:
            assert note_of(episode) == f"{word}\nmore"
    steps: list[str] = []
    write(tmp_path, {"more/environment.toml": more.replace("more", str(uuid.uuid4()))})
    fleet.create(tmp_path / "more", "stepped", progress=steps.append)
    assert "cached: note" in steps
    write(tmp_path, {"lost/environment.toml": 'base = "../absent"'})
    for name, advice in ("loop", "in a circle"), ("lost", "toml:1: base: there is no folder"):
        with pytest.raises(coppice.BadEnvironment, match=advice):
            fleet.create(tmp_path / name)


def test_what_cannot_be_started_from_is_explained(fleet, tmp_path):
    for fields, advice in [
        ({"environment": fleet.create("minimal")}, "`environment` of task lock .* Pause it"),
        ({"environment": tmp_path}, "`environment` of task lock .* neither a folder"),
        ({"environment": fleet.list()}, "`environment` of task lock is a name, a folder or one"),
        ({"fix": "m0: true"}, "`fix` of task lock is a list"),
        ({"inject": "rm /dial"}, "`inject` of task lock is a function"),
        ({"goals": {"a": "test -e /dial"}}, r"`goals\['a'\]` of task lock is a function"),
    ]:
        with pytest.raises(coppice.Error, match=advice):
            rl.start(fleet, dataclasses.replace(LOCK, **fields)).__enter__()
