"""The rules of tests/audit pass a sound record, and catch each way of spoiling it."""

from typing import Any

import pytest
from audit import check
from audit.record import Call

# The guests' lists of tokens: each is an earlier list, and one token more.
LOGS = {1: (0, "t3.x"), 2: (1, "t5.x"), 3: (0, "t5.x"), 4: (2, "t5.y")}


def cluster(id: str, by: str, parent: str | None, protected: bool = False) -> dict[str, Any]:
    settings = {"paused": False, "protected": protected, "labels": {"by": by}}
    return {"id": id, "parent_id": parent, "host": "h0", **settings}


def append(mark: str, id: str, log: int, ns: int) -> tuple[str, list[str], dict, Any]:
    clocks = {"guest_ns": check.EPOCH_NS + ns, "ended_ns": ns}
    result = {"cluster": id, "machine": "m0", "log": log, **clocks}
    return "append", [id], {"mark": mark, "machine": "m0", "look": False}, [result]


def sound_record() -> dict[str, Call]:
    root, child = cluster("root", "t1", None), cluster("a", "t4", "root")
    forked = {"clusters": [child], "cut": {"instant_ns": 20}}
    steps: dict[str, tuple[str, list[str], dict, Any]] = {
        "create": ("create", [], {"mark": "t1", "count": 1}, {"clusters": [root]}),
        "early": append("t3", "root", 1, 10),
        "fork": ("fork", ["root"], {"mark": "t4", "count": 1, "repeat": False}, forked),
        "late": append("t5", "a", 2, 30),
        "write": ("write", ["a"], {"key": "/f", "value": "t6", "size": 1}, None),
        "read": ("read", ["a"], {"key": "/f"}, "t6"),
        "protect": ("update", ["a"], {"key": "protected", "value": True}, None),
        "prune": ("prune", ["a"], {"force": False, "missing_ok": False}, None),
        "get": ("get", ["a"], {}, cluster("a", "t4", "root", protected=True)),
        "unprotect": ("update", ["a"], {"key": "protected", "value": False}, None),
        "list": ("list", [], {}, [root, child]),
        "digests": ("digests", ["root", "a"], {"same": "s"}, ["d", "d"]),
        "shout": ("shout", ["a"], {"each": [0, "1", 9, 9]}, [[0, "1", 9, 9]]),
        "score": ("score", [], {"expect": 1}, 1.0),
        "leased": ("leased", [], {"expect": 3}, 3),
        "spread": ("spread", ["a"], {}, 1_000_000),
        "calm": ("calm", [], {}, None),
    }
    record = {
        name: Call(n, op, on, "client", 2 * n, args, 2 * n + 1, out, error="")
        for n, (name, (op, on, args, out)) in enumerate(steps.items())
    }
    record["prune"].error = "Protected"
    return record


def broken_rules(record: dict[str, Call]) -> set[str]:
    verdicts = check.verdicts(list(record.values()), LOGS)
    return {name for name, (_, _, wrong) in verdicts.items() if wrong}


def test_a_sound_record_breaks_no_rule():
    assert not broken_rules(sound_record())


@pytest.mark.parametrize(
    "step, spoiled, rule",
    [
        (
            "late",
            {"out": append("t5", "a", 3, 30)[3]},
            check.a_fork_has_all_that_its_parent_had_shown,
        ),
        (
            "late",
            {"out": append("t5", "a", 4, 30)[3]},
            check.a_command_runs_once_and_only_where_it_was_sent,
        ),
        ("late", {"out": append("t5", "a", 2, 15)[3]}, check.clocks_agree_and_never_go_back),
        ("spread", {"out": 1_000_001}, check.the_guests_find_that_their_clocks_agree),
        ("write", {"error": "Paused"}, check.a_refused_request_has_changed_nothing),
        ("read", {"out": None}, check.a_file_reads_as_it_was_last_written),
        ("read", {"error": "DataLoss"}, check.every_error_has_a_cause),
        ("read", {"error": "TaskFailed"}, check.every_error_has_a_cause),
        ("read", {"error": "NotFound"}, check.only_what_is_gone_is_not_found),
        ("read", {"error": "Unanswered"}, check.every_call_ends_and_the_fleet_recovers),
        ("get", {"out": cluster("a", "t4", "root")}, check.settings_last_and_every_host_shows_them),
        ("list", {"out": []}, check.the_tree_has_what_was_made_and_not_what_was_pruned),
        ("digests", {"out": ["d", "e"]}, check.what_must_be_identical_is),
        ("shout", {"out": [[0, "2", 9, 9]]}, check.a_large_output_comes_whole_and_once),
        ("shout", {"out": [[0, "1", 8, 8]]}, check.a_large_output_comes_whole_and_once),
        ("score", {"out": 0.0}, check.a_reward_is_earned_and_the_winners_are_kept),
        ("leased", {"out": 1}, check.a_lease_keeps_its_clusters_until_it_is_closed),
    ],
)
def test_a_spoiled_record_is_caught(step, spoiled, rule):
    record = sound_record()
    vars(record[step]).update(spoiled)
    assert rule.__name__ in broken_rules(record)


@pytest.mark.parametrize("second, is_wrong", [("d", False), ("e", True)])
def test_a_killed_command_excuses_no_wrong_output_beside_it(second, is_wrong):
    away = Call(0, "fault", [], "faults", 0, {"name": "cut_off_clients_for_long"}, 40, None, "")
    got = ["it was killed", second]
    output = Call(1, "output", ["a", "b"], "client", 1, {"expect": ["d", "d"]}, 41, got, "")
    assert any(check.what_must_be_identical_is(check.Facts([away, output], {}))) == is_wrong


@pytest.mark.parametrize("log, is_wrong", [(2, False), (1, True), (3, True), (4, True)])
def test_a_restored_cluster_must_have_each_earlier_command_once(log, is_wrong):
    record = sound_record()
    told = {"cluster": "a", "since": 50}
    record["restored"] = Call(99, "restored", [], "client", 60, told, 61, {"m0": log}, "")
    assert bool(broken_rules(record)) == is_wrong
