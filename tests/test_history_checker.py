"""The checker of histories passes a sound one, and catches each way of spoiling it."""

import math

import pytest
from history import checker, record
from history.record import Call


def in_order(calls: dict[str, tuple[str, dict, dict]]) -> dict[str, Call]:
    return {
        name: Call(kind, dict(arguments), 2 * index, 2 * index + 1, answer)
        for index, (name, (kind, arguments, answer)) in enumerate(calls.items())
    }


def sound_history() -> dict[str, Call]:
    def listing(*ids, protected=()):
        made_by = {"root": "create", "a": "fork", "b": "fork", "p": "hold", "q": "hold"}
        return {"listed": {id: made_by[id] for id in ids}, "protected": list(protected)}

    def on(cluster, request):
        return {"request": request, "cluster": cluster, "machine": "m0"}

    fork = {"request": "fork", "cluster": "root", "n": 2}
    hold = {"request": "hold", "cluster": "root", "n": 2, "paused": True}
    calls: dict[str, tuple[str, dict, dict]] = {
        "create": ("create", {"request": "create"}, {"made": ["root"]}),
        "early": ("append", on("root", "t1"), {"ledger": ["t1 x"], "clock_ns": 10}),
        "fork": ("fork", fork, {"made": ["a", "b"], "clock_ns": 20}),
        "fork again": ("fork", fork, {"made": ["a", "b"], "clock_ns": 20}),
        "late": ("append", on("root", "t2"), {"ledger": ["t1 x", "t2 y"], "clock_ns": 30}),
        "in a": ("append", on("a", "t3"), {"ledger": ["t1 x", "t3 z"], "clock_ns": 25}),
        "read a": ("read", on("a", "r1"), {"ledger": ["t1 x", "t3 z"], "clock_ns": 26}),
        "read b": ("read", on("b", "r2"), {"ledger": ["t1 x"], "clock_ns": 21}),
        "first list": ("list", {}, listing("root", "a", "b")),
        "protect": ("protect", {"request": "protect", "cluster": "a"}, {}),
        "prune": ("prune", {"request": "prune", "clusters": ["b"], "force": False}, {}),
        "last list": ("list", {}, listing("root", "a", protected=["a"])),
        "hold": ("fork", hold, {"made": ["p", "q"], "clock_ns": 40}),
        "digest p": ("digest", {"cluster": "p"}, {"digest": "same"}),
        "digest q": ("digest", {"cluster": "q"}, {"digest": "same"}),
        "echo": ("echo", {"cluster": "a", "words": ["w"]}, {"heard": ["w"]}),
        "check": ("check", {}, {"problems": []}),
    }
    return in_order(calls)


SPOILED = [
    ("first list", {"listed": {"root": "create", "a": "fork"}}, "a_group_is_whole_or_absent"),
    ("first list", {"listed": {"root": "create"}}, "a_ready_fork_is_never_lost"),
    (
        "last list",
        {"listed": {"root": "create", "a": "fork", "b": "fork"}},
        "nothing_pruned_returns",
    ),
    ("last list", {"protected": []}, "a_protected_cluster_stays_protected"),
    ("fork again", {"made": ["c", "d"]}, "a_repeated_request_has_the_same_answer"),
    ("read b", {"ledger": ["t1 x", "t1 y"]}, "a_command_runs_once_and_only_where_it_was_sent"),
    ("read b", {"ledger": ["t1 x", "t2 y"]}, "a_command_runs_once_and_only_where_it_was_sent"),
    ("read b", {"ledger": ["t1 x", "t3 z"]}, "a_command_runs_once_and_only_where_it_was_sent"),
    ("read a", {"ledger": ["t1 x"]}, "what_a_client_saw_is_never_lost_or_changed"),
    ("read b", {"ledger": []}, "what_a_client_saw_is_never_lost_or_changed"),
    ("read b", {"ledger": ["t1 other"]}, "what_a_client_saw_is_never_lost_or_changed"),
    ("read a", {"ledger": ["t1 x", "t3 other"]}, "a_cluster_has_one_history"),
    ("read a", {"clock_ns": 24}, "no_clock_goes_back"),
    ("read b", {"clock_ns": 19}, "no_clock_goes_back"),
    ("digest q", {"digest": "other"}, "paused_siblings_stay_identical"),
    ("echo", {"heard": ["w", "w"]}, "a_stream_loses_and_doubles_nothing"),
    ("check", {"problems": ["a leak"]}, "the_fleet_finds_itself_sound"),
]


def test_a_sound_history_passes():
    assert checker.broken_promises(list(sound_history().values())) == {}


@pytest.mark.parametrize("name, answer, promise", SPOILED)
def test_a_wrong_answer_is_caught(name, answer, promise):
    calls = sound_history()
    calls[name].answer.update(answer)
    assert promise in checker.broken_promises(list(calls.values()))


@pytest.mark.parametrize("error", ["NotFound", "DataLoss", "Error"])
def test_an_error_without_a_cause_is_caught(error):
    calls = sound_history()
    calls["read a"].error = error
    assert "every_error_has_a_cause" in checker.broken_promises(list(calls.values()))


@pytest.mark.parametrize("ledger", [["t1 x"], ["t1 x", "t3 z"]])
def test_an_unanswered_command_may_have_run_or_not(ledger):
    calls = sound_history()
    calls["in a"].ended = math.inf
    calls["read a"].answer["ledger"] = ledger
    assert checker.broken_promises(list(calls.values())) == {}


def fleet_history() -> dict[str, Call]:
    def listing(*ids, paused=()):
        made_by = {"root": "create", "a": "fork", "b": "fork", "x": "lost", "y": "lost"}
        return {"listed": {id: made_by[id] for id in ids}, "protected": [], "paused": list(paused)}

    def step(request, after, number):
        arguments = {"request": request, "clusters": ["a", "b"], "after": after, "number": number}
        return "step", arguments, {"outcomes": [[{"steps": number, "date_ns": number}]] * 2}

    fork = {"request": "fork", "cluster": "root", "n": 2}
    prune = {"request": "prune", "clusters": ["a", "b"], "force": False}
    digests = {"clusters": ["a", "b"], "after": "s2"}
    calls: dict[str, tuple[str, dict, dict]] = {
        "create": ("create", {"request": "create"}, {"made": ["root"]}),
        "fork": ("fork", fork, {"made": ["a", "b"]}),
        "first step": step("s1", "", 1),
        "second step": step("s2", "s1", 2),
        "digests": ("digests", digests, {"digests": ["d", "d"]}),
        "digests again": ("digests", digests, {"digests": ["d", "d"]}),
        "clock": ("clock", {"cluster": "a"}, {"clock_ns": 5, "spread_ns": 0}),
        "offsets": ("offsets", {"cluster": "a"}, {"spread_ns": 1_000_000}),
        "silence": ("silence", {"hosts": ["h1"], "relays": True, "owned": ["b"]}, {}),
        "pause": ("pause", {"request": "pause", "clusters": ["a", "b"]}, {}),
        "paused list": ("list", {}, listing("root", "a", "b", paused="ab")),
        "digest": ("digest", {"cluster": "a"}, {"digest": "p"}),
        "digest again": ("digest", {"cluster": "a"}, {"digest": "p"}),
        "prune": ("prune", prune, {}),
        "prune again": ("prune", prune, {}),
        "lost": ("fork", {"request": "lost", "cluster": "root", "n": 2}, {}),
        "list": ("list", {}, listing("root", "x", "y")),
        "last list": ("list", {}, listing("root", "x", "y")),
    }
    history = in_order(calls)
    history["lost"].ended = math.inf
    history["pause"].via = "h1"
    return history


def spoil(calls: dict[str, Call], name: str, changes: dict) -> None:
    call = calls[name]
    for key, value in changes.items():
        fields = call.answer if key in call.answer else call.arguments
        (vars(call) if hasattr(call, key) else fields)[key] = value


FLEET_SPOILED = [
    ({"last list": {"listed": {"root": "create"}}}, "only_a_whole_prune_removes_a_cluster"),
    (
        {"prune": {"began": 0}, "paused list": {"listed": {"root": "create", "a": "fork"}}},
        "only_a_whole_prune_removes_a_cluster",
    ),
    ({"digest": {"error": "NotFound"}}, "what_one_client_found_gone_no_other_finds"),
    ({"prune again": {"request": "another"}}, "of_two_rival_changes_one_is_refused"),
    ({"prune again": {"error": "NotFound"}}, "a_change_that_was_made_is_never_refused"),
    ({"paused list": {"paused": []}}, "a_pause_is_whole_and_lasts"),
    (
        {"pause": {"ended": math.inf}, "paused list": {"paused": ["a"]}},
        "a_pause_is_whole_and_lasts",
    ),
    ({"digest again": {"digest": "q"}}, "a_pause_is_whole_and_lasts"),
    ({"digests": {"digests": ["d", "e"]}}, "far_siblings_are_and_stay_identical"),
    ({"digests again": {"digests": ["e", "e"]}}, "far_siblings_are_and_stay_identical"),
    (
        {"first step": {"outcomes": [[{"steps": 1, "date_ns": ns}] for ns in (0, 1)]}},
        "far_siblings_are_and_stay_identical",
    ),
    ({"second step": {"number": 1}}, "a_step_runs_once_on_every_machine"),
    ({"clock": {"spread_ns": 1_000_001}}, "members_agree_on_the_time"),
    ({"offsets": {"spread_ns": 1_000_001}}, "members_agree_on_the_time"),
    ({"first step": {"outcomes": [[{"steps": 1, "date_ns": 2}]] * 2}}, "members_agree_on_the_time"),
    ({"silence": {"ended": 99}}, "a_host_without_a_quorum_answers_nothing"),
    (
        {
            "silence": {"began": 0, "owned": ["a"]},
            "clock": {"via": "h1"},
        },
        "a_host_without_a_quorum_answers_nothing",
    ),
    ({"lost": {"via": "patient"}}, "a_patient_client_always_gets_an_answer"),
]


def test_a_sound_history_of_a_fleet_passes():
    assert checker.broken_promises(list(fleet_history().values())) == {}


@pytest.mark.parametrize("changes, promise", FLEET_SPOILED)
def test_a_fleet_that_is_not_one_service_is_caught(changes, promise):
    calls = fleet_history()
    for name in changes:
        spoil(calls, name, changes[name])
    assert promise in checker.broken_promises(list(calls.values()))


def wide_history() -> dict[str, Call]:
    def act(request, after, **arguments):
        return {"request": request, "clusters": ["a", "b"], "after": after, **arguments}

    def on(cluster, after):
        return {"cluster": cluster, "after": after}

    links = {"faults": {"m0 m1": {"delay": 5}}, "frames": {"m0 m1": [3, 1, 1, 1]}}
    state = {"moment": [7, 3], "off": ["m2"], "digest": "d"}
    calls: dict[str, tuple[str, dict, dict]] = {
        "delay": ("inject", act("i1", "", fault="delay", ends=["m0", "m1"], size=5), {}),
        "work": ("work", act("w", "i1"), {"outcomes": ["1 x", "1 x"]}),
        "crash": ("inject", act("i2", "w", fault="crash", ends=["m2"], size=1), {}),
        "links": ("links", on("a", "i2"), links),
        "inputs": ("inputs", on("a", "i2"), {"inputs": ["delay", "exec", "crash"]}),
        "state": ("state", on("a", "i2"), state),
        "state later": ("state", on("past", "i2"), dict(state)),
        "doom": ("doom", {"request": "d", "cluster": "a", "ttl": 2}, {"mortals": ["m"]}),
        "renew": ("renew", {"request": "r", "cluster": "m", "ttl": 2}, {"found": True}),
        "seek": ("seek", {"cluster": "m"}, {"found": True}),
        "miss": ("seek", {"cluster": "m"}, {"found": False}),
        "miss again": ("seek", {"cluster": "m"}, {"found": False}),
    }
    history = in_order(calls)
    for second, call in enumerate(history.values()):
        call.began_s = call.ended_s = second
    return history


WIDE_SPOILED = [
    ("links", {"faults": {}}, "a_fault_lasts_until_it_is_undone"),
    ("state", {"off": []}, "a_fault_lasts_until_it_is_undone"),
    ("links", {"frames": {"m0 m1": [3, 2, 1, 1]}}, "every_frame_is_accounted_for"),
    ("inputs", {"inputs": ["delay", "exec", "crash", "crash"]}, "a_history_has_each_input_once"),
    ("inputs", {"inputs": ["exec", "crash"]}, "a_history_has_each_input_once"),
    ("work", {"outcomes": ["2 x", "2 x"]}, "a_history_has_each_input_once"),
    ("work", {"outcomes": ["1 x", "1 y"]}, "the_same_inputs_give_the_same_state_now_or_later"),
    ("state later", {"digest": "e"}, "the_same_inputs_give_the_same_state_now_or_later"),
    ("seek", {"found": False}, "a_time_to_live_never_runs_out_early"),
    ("doom", {"ttl": 4}, "a_time_to_live_never_runs_out_early"),
    ("miss again", {"found": True}, "a_time_to_live_never_runs_out_early"),
]


def test_a_sound_history_of_the_wide_load_passes():
    assert checker.broken_promises(list(wide_history().values())) == {}


@pytest.mark.parametrize("name, changes, promise", WIDE_SPOILED)
def test_a_wrong_fault_past_or_expiry_is_caught(name, changes, promise):
    calls = wide_history()
    spoil(calls, name, changes)
    assert promise in checker.broken_promises(list(calls.values()))


def long_history() -> dict[str, Call]:
    def fork(id):
        return "fork", {"request": id, "cluster": "root", "n": 1}, {"made": [id]}

    def hoard(request, after):
        arguments = {"request": request, "cluster": "a", "after": after, "file": "f"}
        return "hoard", arguments, {"md5": request}

    def count(after):
        return "count", {"cluster": "a", "after": after}, {"files": {"f": after}, "swarm": "well"}

    events = [[1, "forked", ["a"]], [2, "forked", ["b"]], [3, "forked", ["c"]]]
    export = {"files": "f", "digest": "d", "imported": "d"}
    prune = {"request": "p", "clusters": ["b", "c"], "force": True}
    return in_order(
        {
            **{id: fork(id) for id in "abc"},
            "events": ("events", {"after_revision": 0}, {"events": events}),
            "tally": ("tally", {"cluster": "a"}, {"packets": {"sent": 2, "received": 2}}),
            "export": ("export", {"cluster": "a", "after": "cut"}, dict(export)),
            "far export": ("export", {"cluster": "b", "after": "cut"}, dict(export)),
            "hoard": hoard("h1", ""),
            "count": count("h1"),
            "hoard again": hoard("h2", "h1"),
            "count again": count("h2"),
            "prune": ("prune", prune, {"pruned": ["c", "b"]}),
            "budgets": ("budgets", {}, {"bytes": {"h0": [5, 5]}}),
        }
    )


PACKETS = "a_packet_in_flight_arrives_once_in_each_copy"
EVENTS = "a_stream_of_events_has_each_fork_once"
LONG_SPOILED = [
    ("tally", {"packets": {"sent": 2, "received": 1}}, PACKETS),
    ("tally", {"packets": {"sent": 2, "received": 2, "misnumbered": 2}}, PACKETS),
    ("far export", {"files": "g"}, "exports_of_one_cut_are_the_same_bytes"),
    ("export", {"imported": "e"}, "exports_of_one_cut_are_the_same_bytes"),
    ("count again", {"files": {"f": "h1"}}, "what_was_written_stays_written"),
    ("count", {"files": {}}, "what_was_written_stays_written"),
    ("count again", {"swarm": "down"}, "what_was_written_stays_written"),
    ("prune", {"pruned": ["b"]}, "a_prune_takes_what_it_should_and_no_more"),
    ("events", {"events": [[1, "forked", ["a"]], [3, "forked", ["c"]]]}, EVENTS),
    ("events", {"events": [[2, "forked", ["b"]], [1, "forked", ["a"]]]}, EVENTS),
    ("budgets", {"bytes": {"h0": [6, 5]}}, "no_host_exceeds_its_budget"),
    ("export", {"error": "DiskFull"}, "every_error_has_a_cause"),
]


def test_a_sound_history_of_the_long_load_passes():
    assert checker.broken_promises(list(long_history().values())) == {}


@pytest.mark.parametrize("name, changes, promise", LONG_SPOILED)
def test_a_wrong_packet_file_or_event_is_caught(name, changes, promise):
    calls = long_history()
    spoil(calls, name, changes)
    assert promise in checker.broken_promises(list(calls.values()))


def test_only_a_cramped_fleet_may_refuse_to_resume():
    resume = Call("resume", {"request": "r", "clusters": ["a"]}, 2, 3, error="BudgetExceeded")
    assert "every_error_has_a_cause" in checker.broken_promises([resume])
    assert checker.broken_promises([Call("fault", {"name": "cramped"}, 1), resume]) == {}


def test_a_torn_last_line_is_dropped(tmp_path):
    path = tmp_path / "history"
    record.Recorder(path).begin("list", {})
    path.write_text(path.read_text() + '{"began": 1, "ans')
    recorder = record.Recorder(path)
    recorder.end(recorder.begin("check", {}), {"problems": []})
    assert [(call.kind, call.ok) for call in record.read(path)] == [
        ("list", False),
        ("check", True),
    ]


def training_history() -> dict[str, Call]:
    def fork(id, parent, seconds):
        arguments = {"request": id, "cluster": parent, "n": 1, "history": 600}
        return "fork", arguments, {"made": [id], "clock_ns": seconds * 10**9}

    def say(word, *reply):
        return "say", {"cluster": "a", "session": "s", "word": word}, {"reply": list(reply)}

    def locate(seconds):
        answer = {"host": "h1", "engines": {"h1": 7}, "idle": True, "clock_ns": seconds * 10**9}
        return "locate", {"cluster": "a"}, answer

    def race(**limit):
        return "race", {"id": "r", "clusters": ["a"], **limit}, {"message": "it passed"}

    def aftermath():
        return "aftermath", {"id": "r", "clusters": ["a"]}, {"counts": [[1, 0, 1]]}

    append = {"request": "t", "cluster": "a", "machine": "m0"}
    contest = {"clusters": ["x", "y", "z"], "scores": [1, 2, 1], "k": 2}
    ancestry = {"parent": "b", "generation": 3, "givers": ["a"], "forgotten": 0}
    refused = {"request": "full", "cluster": "a", "n": 2, "wait": 1, "paused": False}
    history = in_order(
        {
            "counters": ("counters", {}, {"counters": {}}),
            "create": ("create", {"request": "root"}, {"made": ["root"]}),
            "fork": fork("a", "root", 0),
            "first word": say("w1", "1", "w1", "-", "n1"),
            "move": ("move", {"cluster": "a", "host": "h1"}, {"reached": "h1"}),
            "second word": say("w2", "2", "w2", "n1", "n2"),
            "look": locate(1),
            "look again": locate(1),
            "use": ("append", append, {"ledger": ["t x"], "clock_ns": 10**9}),
            "last look": locate(2),
            "child": fork("b", "a", 2),
            "grandchild": fork("c", "b", 2),
            "ancestry": ("ancestry", {"cluster": "c"}, ancestry),
            "refused": ("fork", refused, {"message": "it is full"}),
            "best": ("best", contest, {"winners": ["y", "x"], "left": {"x": True, "y": True}}),
            "race": race(deadline=1),
            "aftermath": aftermath(),
            "retry": race(),
            "last retry": race(),
            "last aftermath": aftermath(),
            "weigh": ("weigh", {"cluster": "a", "expected": "m"}, {"md5": "m"}),
        }
    )
    for call in history.values():
        call.began_s, call.ended_s = call.began, call.ended
        call.error = "DeadlineExceeded" if call.kind == "race" else ""
    history["refused"].error = "Overloaded"
    return history


SESSION = "a_session_loses_doubles_and_takes_back_nothing"
IDLE = "an_idle_clock_stands_still_and_goes_on_from_there"
OVERLOADED = "only_a_fork_that_needs_cores_is_overloaded"
ENDED = "ended_work_stays_ended_and_never_runs_twice"
TRAINING_SPOILED = [
    ("second word", {"reply": []}, SESSION),
    ("second word", {"reply": ["2", "w1", "n1", "n2"]}, SESSION),
    ("second word", {"reply": ["1", "w2", "-", "n2"]}, SESSION),
    ("second word", {"reply": ["2", "w2", "other", "n2"]}, SESSION),
    ("move", {"reached": "h2"}, "a_cluster_stays_on_the_host_that_was_named"),
    ("last look", {"host": "h2"}, "a_cluster_stays_on_the_host_that_was_named"),
    ("move", {"error": "InvalidRequest"}, "every_error_has_a_cause"),
    ("last look", {"clock_ns": 16 * 10**9}, "a_live_clock_is_never_ahead_of_the_wall"),
    ("look", {"clock_ns": 10**9 - 1}, IDLE),
    ("last look", {"clock_ns": 5 * 10**9}, IDLE),
    ("refused", {"paused": True}, OVERLOADED),
    ("refused", {"clock": "stepped", "wait": 0}, OVERLOADED),
    ("refused", {"clock": "stepped", "n": 1}, OVERLOADED),
    ("refused", {"wait": 2}, OVERLOADED),
    ("counters", {"kind": "check", "problems": []}, "every_error_has_a_cause"),
    ("best", {"winners": ["y", "z"]}, "a_contest_leaves_exactly_the_best"),
    ("best", {"left": {"x": True, "y": False}}, "a_contest_leaves_exactly_the_best"),
    ("best", {"left": {"x": True, "y": True, "z": False}}, "a_contest_leaves_exactly_the_best"),
    ("race", {"deadline": 2}, "a_deadline_is_neither_early_nor_late"),
    ("race", {"ended_s": 99}, "a_deadline_is_neither_early_nor_late"),
    ("race", {"error": "TaskFailed"}, "every_error_has_a_cause"),
    ("race", {"error": ""}, ENDED),
    ("last retry", {"error": ""}, ENDED),
    ("aftermath", {"counts": [[1, 0, 0]]}, ENDED),
    ("last aftermath", {"counts": [[2, 0, 2]]}, ENDED),
    ("last aftermath", {"counts": [[1, 1, 1]]}, ENDED),
    ("ancestry", {"parent": "a+"}, "a_cluster_keeps_its_ancestry"),
    ("ancestry", {"generation": 2}, "a_cluster_keeps_its_ancestry"),
    ("ancestry", {"givers": []}, "a_cluster_keeps_its_ancestry"),
    ("ancestry", {"givers": [], "forgotten": 1}, "a_cluster_keeps_its_ancestry"),
    ("weigh", {"md5": "n"}, "cold_pages_keep_their_bytes"),
]


def test_a_sound_history_of_the_training_load_passes():
    assert checker.broken_promises(list(training_history().values())) == {}


@pytest.mark.parametrize("name, changes, promise", TRAINING_SPOILED)
def test_a_wrong_move_refusal_deadline_or_ancestry_is_caught(name, changes, promise):
    calls = training_history()
    spoil(calls, name, changes)
    assert promise in checker.broken_promises(list(calls.values()))
