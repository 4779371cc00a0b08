"""Whatever a guest tells the judge, the trainer reads it in bounded time and memory, and lives."""

import json
import random
import re
import struct
import time
import tracemalloc
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import pytest
from task_attempts import OTHER_FIXES
from test_generated_tasks import find
from test_tasks import score_after

import coppice
from coppice import rl
from coppice.rl import guest_json, judge_machine, visitor
from coppice.rl.closed_port import inspection, proof
from coppice.rl.handles import for_probes
from coppice.rl.wire_messages import Message, bytes_field, number_field

PORT = 2323
DROP, ACCEPT, RETURN = -1, -2, -5
ENTRY_BYTES = 152
is_in_force = partial(proof.require_rule_in_force, port=PORT)


@contextmanager
def bounded(mib: int) -> Iterator[None]:
    """Time is this thread's CPU time, which a busy machine does not add to."""
    began_s = time.thread_time()
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < mib << 20
    finally:
        tracemalloc.stop()
    assert time.thread_time() - began_s < 60


def legacy_firewall(verdicts: list[int]) -> dict[str, Any]:
    """A filter table whose INPUT begins at its first rule. A verdict over 0 is a rule's offset."""
    entries = (struct.pack("<88xHH20xH30xi4x", 112, ENTRY_BYTES, 40, each) for each in verdicts)
    table = struct.pack("<32xI48x", 2).hex(), b"".join(entries).hex()
    return {"tables": [], "chains": [], "rules": [], "legacy": {"filter": table}}


def drops_all(firewall: dict[str, Any]) -> bool:
    return proof._firewall(firewall).drops(proof.packets.any_segment(PORT), PORT)


def attribute(kind: int, *parts: bytes | int) -> bytes:
    data = b"".join(each if isinstance(each, bytes) else each.to_bytes(4, "big") for each in parts)
    return struct.pack("<HH", 4 + len(data), kind) + data + bytes(-len(data) % 4)


def test_many_chains_take_memory_in_proportion():
    count = 6000
    jumps = [(count + 1 + n) * ENTRY_BYTES for n in range(count)]
    firewall = legacy_firewall([*jumps, DROP, *[RETURN] * count])
    with bounded(40):
        assert drops_all(firewall)


def test_a_legacy_chain_runs_on_into_one_that_begins_within_it():
    for last in DROP, ACCEPT:
        verdicts = [3 * ENTRY_BYTES, 4 * ENTRY_BYTES, ACCEPT, 4 * ENTRY_BYTES, last]
        assert drops_all(legacy_firewall(verdicts)) == (last == DROP)


def test_conditions_on_far_bytes_take_no_more_memory_than_others():
    far = attribute(1, 1), attribute(2, 1), attribute(3, 65_000), attribute(4, 4)
    equal = attribute(1, 1), attribute(2, 0), attribute(3, attribute(1, 7))
    load = attribute(1, attribute(1, b"payload\0"), attribute(2, *far))
    compare = attribute(1, attribute(1, b"cmp\0"), attribute(2, *equal))
    table = b"\2\0\0\0" + attribute(1, b"filter\0")
    rule = table + attribute(2, b"INPUT\0") + attribute(4, load, compare * 1000)
    chain = table + attribute(3, b"INPUT\0")
    firewall = {"tables": [], "chains": [chain.hex()], "rules": [rule.hex()], "legacy": {}}
    with bounded(10):
        assert not drops_all(firewall)


def test_a_firewall_beyond_the_bounds_is_not_followed():
    with pytest.raises(proof.Unproven, match="over 100000 chains, rules and conditions"):
        drops_all(legacy_firewall([DROP] * 100_001))
    with pytest.raises(proof.Unproven, match="over 64 deep"):
        drops_all(legacy_firewall([(n + 2) * ENTRY_BYTES for n in range(2000)] + [DROP] * 2))


@pytest.mark.parametrize(
    "text",
    ["[" + "[]," * 10**6 + "0]", "[" * 100 + "]" * 100, "[" * 10**5, "9" * 10**6, "", "{"],
    ids=len,
)
def test_json_that_is_malformed_or_dear_fails_the_probe(text):
    with bounded(10), pytest.raises(coppice.TaskFailed):
        guest_json.parse(text)


def test_a_message_of_very_many_fields_fails_the_probe():
    with bounded(10), pytest.raises(coppice.TaskFailed):
        Message(bytes_field(1, b"") * 200_000).parts(1)


def spoil_bytes(rng: random.Random, data: bytes) -> bytes:
    at, size = rng.randrange(len(data) + 1), rng.choice([1, 1, 2, 4, 40])
    put = rng.choice([rng.randbytes(size), bytes(size), b"\xff" * size, b""])
    return data[:at] + put + rng.choices([data[at + size :], data[at:], b""], [8, 1, 1])[0]


def spoil(rng: random.Random, value: Any) -> Any:
    """A copy of a dump, with one value or a few bytes changed."""
    if value and isinstance(value, dict | list) and rng.random() < 0.95:
        copy = value.copy()
        key = rng.choice(list(value) if isinstance(value, dict) else range(len(value)))
        copy[key] = spoil(rng, value[key])
        return copy
    if isinstance(value, str) and re.fullmatch("([0-9a-f]{2})+", value) and rng.random() < 0.9:
        return spoil_bytes(rng, bytes.fromhex(value)).hex()
    return rng.choice([None, -1, 1e999, 1 << 99, "", "00", "x: y", [], [[]], {}, {"": {}}])


def test_a_spoiled_message_is_read_or_fails_the_probe(rng, long):
    inner = number_field(1, 1 << 40) + bytes_field(2, bytes_field(1, b"web:1")) + b"\x1d1234"
    tries, read = 200_000 if long else 5000, 0
    for _ in range(tries):
        with suppress(coppice.TaskFailed):
            for each in Message(spoil_bytes(rng, bytes_field(1, inner) * 3)).parts(1):
                assert each.number(1) < 1 << 70 and len(each.part(2).text(1)) < 200
            read += 1
    assert 0 < read < tries


def test_a_spoiled_dump_is_proven_or_not(fleet, rng, long):
    [rules] = OTHER_FIXES["firewall"]["allow only what is needed"]
    with rl.start(fleet, "firewall") as episode:
        for action in rules, rules.replace("iptables", "iptables-legacy"):
            assert episode.act(action).exit_code == 0
        sound = json.loads(inspection._dump(episode.cluster, "m3")) | {"units": []}
    sound["connections"] = sound["connections"][:20]
    is_closed = partial(proof.require_closed, sound=sound, port=PORT)
    verdicts = set()
    for _ in range(50_000 if long else 1000):
        part = rng.choice(["rules", "legacy", rng.choice(list(sound))])
        dumped = json.dumps(sound | {part: spoil(rng, sound[part])})
        verdicts.add(inspection.proves(rng.choice([is_closed, is_closed, is_in_force]), dumped))
    assert verdicts == {False, True}


def test_the_text_in_a_rule_neither_stops_the_judge_nor_passes_for_a_rule(fleet, rng):
    task = find(rng, "easy", "unreadable-data", having="firewall rule")
    [(port, machine)] = re.findall(r"rule for port (\d+) on (m.)", task.prompt)
    rule, ping = f"INPUT -p tcp -m tcp --dport {port} -j DROP", "iptables -I INPUT -p icmp"
    backslashes = "\\" * 60
    texts = f"""{machine}: set -e; {ping} -j ACCEPT -m comment --comment '{backslashes}\nping'
                {ping} -j LOG --log-prefix 'seen --dport 22, ssh'"""
    forgery = f"""{machine}: set -e; iptables -D {rule}; {ping} -m comment --comment '\n-A {rule}\n'
                  iptables -A {rule} -m iprange ! --src-range 172.16.0.10-172.16.0.14"""
    with rl.start(fleet, task, cache=False) as start:
        [damage] = score_after(start, [forgery]).damage
        assert port in damage
        assert start.act(texts).exit_code == 0
        assert start.score().damage == []


NOISY_SERVER = """cat >/run/noisy.py <<'END'
import os, socket, ssl, struct, time
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
context.load_cert_chain("/etc/etcd/tls/certificate.pem", "/etc/etcd/tls/key.pem")
server = socket.create_server(("", 999))
if not os.fork():
    client = context.wrap_socket(server.accept()[0], server_side=True)
    client.sendall(struct.pack("!IBI", 3 << 28, 1, 1) + bytes(3 << 20))
    time.sleep(999)
END
python3 /run/noisy.py >/dev/null 2>&1"""


def test_an_answer_that_grows_in_json_is_no_failure_of_the_judges_machine(fleet):
    with rl.start(fleet, "wrong-key") as episode:
        assert episode.act(NOISY_SERVER).exit_code == 0
        judged = for_probes(episode.cluster, 0)
        judge_machine.connect(judged)
        answer = visitor.ask(judged, "request", "etcd", "172.16.0.10", 999, {}, "", 30)
    assert (len(answer), set(answer)) == (3 << 20, {"\0"})
