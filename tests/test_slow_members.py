"""A member of etcd that is slow to read its log is waited for, and is not taken for a lost one."""

import os
import socket
from contextlib import suppress

from etcd_members import Members, killed_afterwards
from waiting import eventually


def test_nobody_is_advised_to_empty_the_folder_of_a_member_that_is_slow_to_answer(tmp_path):
    def answers_calls() -> bool:
        host, port = three.addresses[2].split(":")
        with suppress(OSError), socket.create_connection((host, int(port) + 2)):
            return True
        return False

    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.answer(0, "put", "key", "value")
        three.cut_power()
        endless = three.folder / "2/member/wal/ffff.wal"
        os.mkfifo(endless)  # A read of it waits for a writer.
        three.start(2)
        eventually(answers_calls, "its supervisor listens")
        since = three.log.stat().st_size
        three.start(0)
        three.start(1)
        three.await_log(f"{three.addresses[2]} runs, but is slow to answer", since)
        findings = three.doctor()
        assert "slow to answer" in findings and "empty folder" not in findings
        assert not three.says("empty folder", since)

        slow = three.processes.pop(2)
        slow.kill()
        slow.wait()
        endless.unlink()
        three.start(2)
        assert three.answer(0, "get", "key")["count"] == 1
