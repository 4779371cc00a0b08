"""Folders that etcd 3.4 wrote are upgraded, and 3.4 never serves beside this release's etcd.

Debian 12's etcd is the one that earlier releases ran. test_stored_data.py has their own folders.
"""

import itertools
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from etcd_members import ETCD_PROGRAM, Members, killed_afterwards, put_many, replace_folder
from outages import ETCD, command_of, etcd_addresses, etcdctl, free_address, kill, running
from waiting import PATIENCE_S, eventually

from coppice.local import LocalFleet

EARLIER_ETCD = "/usr/bin/etcd"
SNAPSHOT_EVERY = 100  # Entries.
NO_PROXIES: dict[str, str] = {}  # etcd would call its peers through any that its environment names.


def peer_url(address: str) -> str:
    return f"https://127.0.0.1:{int(address.split(':')[1]) + 1}"


class EarlierMembers(Members):
    """Three members that run 3.4, until `upgrade` gives one to this release's supervisor."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.log = folder, folder.with_suffix(".log")
        self.env = {"COPPICE_DIR": str(folder)}
        self.addresses = [free_address() for _ in range(3)]
        self.processes = {}
        self._run("init-fleet", f"--etcd={','.join(self.addresses)}", "--hosts=127.0.0.1:1").wait()
        for i in range(3):
            self.start_earlier(i, "new")

    def options(self, i: int) -> list[str]:
        url, tls = peer_url(self.addresses[i]), self.folder / "tls/etcd"
        options = [f"--name={url[8:]}", f"--data-dir={self.folder}/{i}", "--log-level=error"]
        for verb in "listen", "advertise":
            options += [f"--{verb}-client-urls=https://{self.addresses[i]}"]
        options += [f"--listen-peer-urls={url}", f"--initial-advertise-peer-urls={url}"]
        urls = ",".join(f"{peer_url(it)[8:]}={peer_url(it)}" for it in self.addresses)
        options += [f"--initial-cluster={urls}", "--strict-reconfig-check=false"]
        for side in "--", "--peer-":
            options += [f"{side}trusted-ca-file={tls}/ca.pem", f"{side}cert-file={tls}/cert.pem"]
            options += [f"{side}key-file={tls}/key.pem"]
        return options

    def start_earlier(self, i: int, state: str) -> None:
        command = [EARLIER_ETCD, *self.options(i), f"--initial-cluster-state={state}"]
        command += [f"--snapshot-count={SNAPSHOT_EVERY}", "--logger=zap"]
        with self.log.open("a") as log:
            self.processes[i] = subprocess.Popen(command, env=NO_PROXIES, stderr=log)

    def kill(self, i: int) -> None:
        self.processes[i].kill()
        self.processes.pop(i).wait()

    def upgrade(self, i: int) -> None:
        self.kill(i)
        self.start(i)

    def member_at(self, i: int, asked: int) -> dict[str, Any]:
        urls = [peer_url(self.addresses[i])]
        return next((it for it in self.listed(asked) if it["peerURLs"] == urls), {})

    def rejoin_earlier(self, i: int) -> None:
        """As a member did at each restart. 3.4 notes in no database that it was promoted."""
        other, former = (i + 1) % 3, self.member_at(i, i)["ID"]
        self.kill(i)
        shutil.rmtree(self.folder / str(i))

        def take_a_step() -> bool:
            found = self.member_at(i, other)
            if not found:
                urls = f"--peer-urls={peer_url(self.addresses[i])}"
                self.ask(other, "member", "add", "new", "--learner", urls)
            elif found["ID"] == former:
                self.ask(other, "member", "remove", f"{former:x}")
            elif i not in self.processes:
                # It asks either member for the roster, and ends if that one has yet to list it.
                if self.member_at(i, (i + 2) % 3).get("ID") == found["ID"]:
                    self.start_earlier(i, "existing")
            elif found.get("isLearner"):
                self.ask(other, "member", "promote", f"{found['ID']:x}")
            else:
                return self.serves(i)
            return False

        eventually(take_a_step, "it votes again")

    def records(self, i: int) -> Any:
        """With their revisions."""
        return self.answer(i, "get", "--prefix", "k")["kvs"]

    def voters(self, i: int) -> set[int]:
        return {it["ID"] for it in self.listed(i) if not it.get("isLearner")}


@pytest.fixture
def three(tmp_path: Path) -> Iterator[EarlierMembers]:
    """One member was replaced before the latest snapshot, and another after it."""
    members = EarlierMembers(tmp_path / "fleet")
    with killed_afterwards(members):
        members.answer(0, "put", "key", "first")
        members.rejoin_earlier(1)
        put_many(members.folder, members.addresses[0], 2 * SNAPSHOT_EVERY)
        members.rejoin_earlier(2)
        members.answer(0, "put", "kept", "second")
        for file in members.folder.glob("*/member/snap/db"):
            eventually(lambda: b"second" in file.read_bytes(), "it is stored")
        yield members


def test_members_keep_their_votes_and_their_records_revisions(three: EarlierMembers) -> None:
    three.answer(0, "put", "key-in-the-log-alone", "third")
    records, voters = three.records(0), three.voters(0)
    for i in range(3):
        three.kill(i)
    shutil.copytree(three.folder / "2/member", three.folder / "old")
    for i in range(3):
        three.start(i)
    assert three.records(0) == three.records(1) == three.records(2) == records
    assert three.voters(0) & voters and len(three.voters(0)) == 3
    assert three.answer(0, "endpoint", "status")[0]["Status"]["version"].startswith("3.7.")

    # A disk from before the upgrade can come back at any later time.
    three.answer(0, "put", "key", "after the upgrade")
    records = three.records(0)
    three.cut_power()
    replace_folder(three.folder / "2/member", three.folder / "old")
    for i in 2, 1, 0:
        three.start(i)
    assert three.records(2) == three.records(1) == records
    assert not list(three.folder.glob("*/set-aside-*"))


def test_members_that_restart_in_turn_wait_for_the_last(three: EarlierMembers) -> None:
    three.upgrade(0)
    three.await_log("has version 3.4")
    three.answer(1, "put", "key", "while one waited")
    records = three.records(1)
    three.upgrade(1)
    three.await_log("There is no quorum")
    assert not (three.folder / "0/etcd.pid").exists() and three.processes[2].poll() is None
    three.upgrade(2)
    assert three.records(0) == three.records(1) == three.records(2) == records


def test_an_upgrade_that_is_killed_at_any_write_loses_nothing(three: EarlierMembers) -> None:
    """Two members run etcd alone, so that both votes are needed, and no supervisor mends either."""
    records, voters = three.records(0), three.voters(0)
    for i in range(3):
        three.kill(i)
        shutil.copytree(three.folder / str(i), three.folder / f"old-{i}")
    database = three.folder / "1/member/snap/db"
    for call in "pwrite64", "fdatasync":
        for count in itertools.count(1):
            for i in 1, 2:
                replace_folder(three.folder / str(i), three.folder / f"old-{i}")
            tracer = ["strace", "-f", "-o/dev/null", f"-P{database}", f"-etrace={call}"]
            tracer += [f"-einject={call}:signal=KILL:when={count}"]
            # With no certificate, etcd itself ends before it has opened the folder.
            command = [str(ETCD_PROGRAM), *three.options(1), "--peer-cert-file=/nowhere"]
            ended = subprocess.run([*tracer, *command], timeout=PATIENCE_S)
            for i in 1, 2:
                three.processes[i] = subprocess.Popen([ETCD_PROGRAM, *three.options(i)])
            assert three.records(1) == records and three.voters(1) == voters
            for i in 1, 2:
                three.kill(i)
            if ended.returncode != -signal.SIGKILL:
                assert count > 1, "no write of the upgrade was interrupted"
                break


def test_hosts_wait_for_a_current_etcd_and_up_starts_one(tmp_path: Path) -> None:
    script = tmp_path / "etcd"
    script.write_text(
        "#!/bin/bash\n"
        f'exec {EARLIER_ETCD} "${{@/--peer-skip/--experimental-peer-skip}}" --logger=zap\n'
    )
    script.chmod(0o755)
    with LocalFleet("1GiB", threads=1) as local:
        members, host = etcd_addresses(local.dir), command_of(local, "h0")
        commands = [command_of(local, name) for name in ETCD]
        local.down()
        earlier = []
        for name, command in zip(ETCD, commands):
            shutil.rmtree(local.dir / "etcd" / name)
            earlier.append(subprocess.Popen([script, *command[1:]], env=NO_PROXIES))
        shutil.rmtree(local.dir / "hosts/h0")
        try:
            eventually(lambda: etcdctl(local.dir, members, "put", "key", "value"), "3.4 serves")
            with (log := tmp_path / "host.log").open("w") as output:
                waiting = subprocess.Popen(host, stdout=output, stderr=output)
            try:
                eventually(lambda: "this release needs 3.7" in log.read_text(), "it says why")
                assert waiting.poll() is None and "serves on" not in log.read_text()
            finally:
                waiting.kill()
                waiting.wait()
            assert "which is too old" in local.run("doctor", "--patience=1").stdout

            local.up()
            assert not any(running(it.pid) for it in earlier)
            assert etcdctl(local.dir, members, "get", "key")["count"] == 1
        finally:
            for process in earlier:
                process.kill()
                process.wait()


def test_an_etcd_on_the_path_is_not_used(tmp_path: Path) -> None:
    (tmp_path / "etcd").symlink_to("/bin/false")
    with LocalFleet("1GiB", threads=1) as local:
        kill(local, "etcd0")
        local.up({"PATH": f"{tmp_path}:{os.defpath}"})
