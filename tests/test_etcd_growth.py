"""A deployed fleet with one member of etcd opens, and grows by the steps in docs/deployment.md."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from etcd_members import ONE_MEMBER
from outages import etcdctl, free_address
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM


def test_two_hosts_and_one_member_serve_and_then_get_two_more(tmp_path):
    folder = tmp_path / "fleet"
    env = {"COPPICE_DIR": str(folder)}
    hosts = [free_address(), free_address()]
    # The first credentials do not name the new members' machine.
    members = [free_address(), *(free_address().replace(".1:", ".2:") for _ in range(2))]

    def run(*arguments: str) -> str:
        return subprocess.run([PROGRAM, *arguments], env=env, capture_output=True, text=True).stdout

    def init_fleet(where: Path, etcd: list[str]) -> None:
        run(
            "init-fleet", f"--dir={where}", f"--hosts={','.join(hosts)}", f"--etcd={','.join(etcd)}"
        )

    @contextmanager
    def serving(kind: str, addresses: list[str], **more: str) -> Iterator[None]:
        with ExitStack() as stack:
            for address in addresses:
                command = [str(PROGRAM), kind, f"--dir={tmp_path / address}", f"--listen={address}"]
                server = subprocess.Popen(command, env={**os.environ, **env, **more})
                stack.callback(stack.enter_context(server).kill)
            yield

    init_fleet(folder, [members[0], free_address(), free_address()])
    (folder / "etcd-endpoints").write_text(members[0])
    run("etcd", f"--dir={tmp_path / members[0]}", "--found")
    with serving("etcd", members[:1]), serving("host", hosts, **ONE_MEMBER):
        with coppice.connect(folder, patience=PATIENCE_S) as fleet:
            eventually(lambda: sum(each.serving for each in fleet.hosts()) == 2, "both have joined")
            kept = fleet.create("minimal", paused=True).id

    with serving("etcd", members[:1]), serving("host", hosts):
        with coppice.connect(folder, patience=PATIENCE_S) as fleet:
            fleet.get(kept).protect()
        assert "It has one member" in run("doctor")

    init_fleet(tmp_path / "new", members)
    shutil.copytree(tmp_path / "new/tls/etcd", folder / "tls/etcd", dirs_exist_ok=True)
    shutil.copy(tmp_path / "new/etcd-endpoints", folder)
    with serving("etcd", members[1:]):
        with serving("etcd", members[:1]):
            for member in members:
                eventually(lambda: etcdctl(folder, [member], "get", "key"), f"{member} votes")
        with serving("host", hosts), coppice.connect(folder, patience=PATIENCE_S) as fleet:
            assert fleet.get(kept).protected
            assert len(fleet.get(kept).fork(2, paused=True)) == 2
