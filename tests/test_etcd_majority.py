"""Each member of etcd judges a transaction by its own database, and one of those is damaged."""

import json
import os
import re
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from etcd_members import Members, killed_afterwards, put_many
from etcd_relay import EtcdRelay
from outages import (
    ETCD,
    etcd_addresses,
    etcdctl,
    free_address,
    joined,
    kill,
    log_of,
    pid_of,
    stopped,
)
from waiting import eventually

from coppice.local import LocalFleet

NUMBER = rb"[\x80-\xff]*[\x00-\x7f]"


def damage_fence(member: Path, pid: int, host: str) -> bool:
    """Flips a bit in each stored version of its value. False if the database has none yet.

    The member is stopped meanwhile, or else it could put another record in a place that was found.
    """
    key = f"coppice/fence/{host}".encode()
    before_value = rb"(?s)%b\x10%b\x18%b\x20%b\x2a." % (key, NUMBER, NUMBER, NUMBER)
    with stopped(pid), (member / "member/snap/db").open("r+b") as database:
        places = [found.end() for found in re.finditer(before_value + b"(?=1/)", database.read())]
        for at in places:
            os.pwrite(database.fileno(), b"3", at)
    return bool(places)


def differs(folder: Path, member: int, host: str) -> bool:
    addresses = etcd_addresses(folder)
    own, other = (
        eventually(lambda: etcdctl(folder, [it], "get", f"coppice/fence/{host}"), "it answers")
        for it in (addresses[member], addresses[member - 1])
    )
    own, other = own["kvs"][0], other["kvs"][0]
    return own["value"].startswith("My") and not other["value"].startswith("My")  # "3/" in base64.


def lead(folder: Path, member: str) -> None:
    def leads() -> bool:
        asked = eventually(lambda: etcdctl(folder, [member], "endpoint", "status"), "it answers")
        own = asked[0]["Status"]["header"]["member_id"]
        with suppress(json.JSONDecodeError):  # This command answers in words.
            etcdctl(folder, etcd_addresses(folder), "move-leader", f"{own:x}")
        return bool(asked[0]["Status"].get("leader") == own)

    eventually(leads, "it leads")


@pytest.mark.parametrize("damaged", [0, 1], ids=["the host's own member", "another"])
def test_a_host_goes_by_the_majority_and_up_replaces_the_member_that_differs(damaged):
    with LocalFleet("2GiB", threads=2) as local, local.connect() as fleet:
        members = etcd_addresses(local.dir)
        lead(local.dir, members[0])
        # It begins with one at random, and then goes to the leader.
        with joined(local, "x", etcd=members + members[:1] * 200):
            base = fleet.create("minimal", clock="stepped", host="x")

            def damage() -> bool:
                damage_fence(local.dir / "etcd" / ETCD[damaged], pid_of(local, ETCD[damaged]), "x")
                return differs(local.dir, damaged, "x")

            eventually(damage, "one member has another fence")
            winners = base.fork(2, hosts=["x"])
            winners.exec("echo confirmed > /tmp/x", "m0")
            winners.protect()
            assert {each.host for each in fleet.list()} == {"x"}

            doctor = local.run("doctor")
            assert f"{members[damaged]} differs from the others" in doctor.stdout
            assert doctor.returncode != 0 and doctor.stdout.count("differs") == 1
            local.up()
            assert not differs(local.dir, damaged, "x")
            kill(local, "etcd2")
            for winner in winners:
                assert fleet.get(winner.id).protected
                assert winner["m0"].exec("cat /tmp/x").stdout == "confirmed\n"
            assert "taken over" not in log_of(local, "x")


def test_a_host_that_reaches_only_one_member_loses_its_clusters_to_another():
    with LocalFleet("2GiB", threads=2) as local, local.connect() as fleet, EtcdRelay(
        local
    ) as relay:
        # The relay leads to the first member, and nothing listens at the last address.
        with joined(local, "x", etcd=[relay.address, etcd_addresses(local.dir)[1], free_address()]):
            cluster = fleet.create("minimal", paused=True, host="x")
            relay.is_down = True
            eventually(lambda: "is lost" in log_of(local, "h0"), "its lease lapses")
            eventually(lambda: fleet.get(cluster.id).host == "h0", "its cluster is adopted")


def move_fence(three: Members, expected: str) -> None:
    tls = three.folder / "tls/etcd"
    command = ["etcdctl", f"--endpoints={three.addresses[0]}", "--command-timeout=120s", "txn"]
    command += [f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem"]
    steps = f'value("coppice/fence/x") = "{expected}"\n\nput coppice/fence/x 1/1\n\n\n'
    subprocess.run(command, input=steps, text=True, check=True)


@pytest.mark.parametrize("expected", ["1/0", "3/0"], ids=["missed a write", "made one alone"])
def test_a_member_that_has_diverged_rejoins_without_waiting_for_its_hourly_audit(
    tmp_path, expected
):
    def has_given_up() -> bool:
        return any(three.folder.glob("1/set-aside-*"))

    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        put_many(three.folder, three.addresses[0], 100)  # etcd keeps a copy of a tiny database.
        three.stop(1)
        three.start(1)
        three.answer(1, "put", "coppice/fence/x", "1/0")
        eventually(lambda: not (three.folder / "1/retired").exists(), "it has passed its audit")
        eventually(
            lambda: damage_fence(three.folder / "1", three.pid(1), "x"), "its fence is damaged"
        )
        three.answer(1, "put", "later", "")  # Until then etcd may read the fence from its memory.
        eventually(lambda: differs(three.folder, 1, "x") or has_given_up(), "it reads the damage")
        move_fence(three, expected)
        eventually(has_given_up, "it gives up its database")
        first, second = (three.answer(i, "get", "coppice/fence/x")["kvs"] for i in (0, 1))
        assert first == second
