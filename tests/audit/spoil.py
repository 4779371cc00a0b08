"""Shows that each rule of check.py can fail: spoils a record in one way for each, and checks it.

    python3 -m audit.spoil RECORD

It exits with 1 if a rule finds no more wrong in the spoiled record than in the original.
"""

import sys
from pathlib import Path

from . import check, record


def last(facts: check.Facts, op: str, wanted=lambda call: True) -> record.Call:
    return [call for call in facts.ok(op) if not call.args.get("repeat") and wanted(call)][-1]


def last_result(facts: check.Facts) -> dict:
    return [each for _, each in facts.results if len(facts.tokens(each["log"])) > 3][-1]


def lose_a_token(facts):
    result = last_result(facts)
    result["log"] = facts.logs[facts.logs[result["log"]][0]][0]


def run_twice(facts):
    result = last_result(facts)
    facts.logs[-1] = result["log"], facts.logs[result["log"]][1]
    result["log"] = -1


def fork_nothing(facts):
    for _, result in facts.results:
        if any(True for _ in facts.lineage(result["cluster"])) and result["ended_ns"] % 7 == 0:
            result["log"] = 0


def refuse(op: str, error: str):
    def spoil(facts):
        call = last(facts, op, lambda call: not call.args.get("look") and len(call.on) == 1)
        call.error, call.out = error, None

    return spoil


def refuse_what_ran(facts):
    seen = check.logs_by_machine(facts)
    calls = max(seen.values(), key=len)
    call = next(c for c, _ in calls if len(facts.marked[c.args["mark"]]) == 1)
    call.error, call.out = "DiskFull", None


def change(op: str, how, wanted=lambda call: True):
    return lambda facts: how(last(facts, op, wanted))


def give_another_group(facts):
    again = [call for call in facts.ok("fork") if call.args["repeat"]]
    call = next(call for call in again if not facts.marked[call.args["mark"]][0].error)
    call.out["cut"]["instant_ns"] += 1


def tell_twice(facts):
    event = last(facts, "event", lambda call: call.out["kind"] == "forked")
    event.out["clusters"] *= 2


def give_up_hope(facts):
    for call in facts.ok("fork"):
        if call.args["count"] == 1:
            call.error, call.message = "BudgetExceeded", "waiting cannot help"


def call_it_the_release(facts):
    last(facts, "release").out = True


def log_nothing(facts):
    for call in facts.of["logged"]:
        call.out = 0


def set_out(value):
    return lambda call: setattr(call, "out", value)


SPOILS = {
    "a_cluster_has_one_history_and_never_loses_any": lose_a_token,
    "a_command_runs_once_and_only_where_it_was_sent": run_twice,
    "a_fork_has_all_that_its_parent_had_shown": fork_nothing,
    "a_backup_has_every_protected_cluster_as_it_had_been_shown": change(
        "backup", lambda c: c.out["clusters"].clear()
    ),
    "a_refused_request_has_changed_nothing": refuse_what_ran,
    "only_what_is_gone_is_not_found": refuse("status", "NotFound"),
    "a_repeat_gets_the_first_answer": give_another_group,
    "the_tree_has_what_was_made_and_not_what_was_pruned": change("list", lambda c: c.out.pop(0)),
    "a_file_reads_as_it_was_last_written": change("read", set_out(None), lambda c: c.out),
    "settings_last_and_every_host_shows_them": change("status", lambda c: c.out.update(paused=1)),
    "faults_last_and_frames_add_up": change("links", lambda c: c.out[0].update(delay_ns=1)),
    "every_packet_arrives_once": change(
        "pings", lambda c: c.out.pop(20), lambda c: len(c.out) > 40
    ),
    "the_guests_find_that_their_clocks_agree": change("spread", set_out(1_000_001)),
    "clocks_agree_and_never_go_back": change("status", lambda c: c.out.update(instant_ns=1)),
    "what_must_be_identical_is": change(
        "digests", lambda c: c.out.append("other"), lambda c: "same" in c.args
    ),
    "a_large_output_comes_whole_and_once": change("shout", lambda c: c.out.append([0, "9", 0, 0])),
    "a_reward_is_earned_and_the_winners_are_kept": change("score", set_out(0.5)),
    "a_lease_keeps_its_clusters_until_it_is_closed": change("saved", set_out([False] * 3)),
    "history_has_each_input_once": change("history", lambda c: c.out["steps"].append(2)),
    "every_error_has_a_cause": refuse("read", "DataLoss"),
    "waiting_is_called_useless_only_if_it_is": give_up_hope,
    "a_deadline_is_kept": change(
        "append", lambda c: setattr(c, "t1", c.t1 + 9), lambda c: "deadline" in c.args
    ),
    "clusters_go_to_the_hosts_that_were_named": change("move", set_out("elsewhere")),
    "events_tell_of_each_fork_once": tell_twice,
    "a_request_is_logged_once_under_its_own_id": log_nothing,
    "the_release_has_no_fault_point_or_planted_bug": call_it_the_release,
    "a_host_keeps_to_its_budget": change("hosts", lambda c: c.out[0].update(used_bytes=1 << 40)),
    "every_call_ends_and_the_fleet_recovers": refuse("status", "Unavailable"),
    "no_stall_holds_up_the_faults": change("check", lambda c: setattr(c, "t1", c.t1 + 301)),
}


def main(path: Path) -> int:
    missed = 0
    for _, rule in check.RULES:
        calls, logs = record.read(path)
        before = sum(map(bool, rule(check.Facts(calls, logs))))
        SPOILS[rule.__name__](check.Facts(calls, logs))
        after = sum(map(bool, rule(check.Facts(calls, logs))))
        print(f"{rule.__name__}: {'caught' if after > before else 'MISSED'}")
        missed += after <= before
    print(f"{len(check.RULES) - missed} of {len(check.RULES)} spoiled records were caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
