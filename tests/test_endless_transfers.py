"""A transfer that would never end neither fills the client's disk nor holds on to the guest's."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from waiting import PATIENCE_S, eventually

from coppice.local import LocalFleet

PAIR = Path(__file__).parent / "audit/pair"
DOWNLOAD = "import coppice, sys; coppice.connect().get(sys.argv[1])['m0'].download(*sys.argv[2:])"
UPLOAD = """import coppice, sys
coppice.connect(sys.argv[1]).get(sys.argv[2])["m0"].upload("/dev/stdin", "/root/file")"""
# Each makes /root/source more than the disk can take.
SOURCES = {
    "endless file": "ln -s /dev/zero source",
    "large archive": "mkdir source; truncate -s 1T source/hole",
    "many folders": "mkdir source; cd source; mkdir $(seq 600)",
}


def on_a_small_disk(local: LocalFleet, folder: Path, *command: str | Path) -> str:
    """Runs a command that has a disk of its own at `folder`, and gives its complaints."""
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this kernel allows no mount namespace")
    script = 'mount -t tmpfs -o size=24m,nr_inodes=500 small "$0" && exec "$@"'
    done = subprocess.run(
        ["unshare", "--map-root-user", "--mount", "sh", "-c", script, folder, *command],
        env={**os.environ, "COPPICE_DIR": str(local.dir), "TMPDIR": str(folder)},
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_S,
    )
    assert (done.returncode != 0) == bool(done.stderr), done.stderr
    return done.stderr


@pytest.mark.parametrize("client", ["python", "command"])
def test_a_download_stops_short_of_filling_the_disk(local, fleet, tmp_path, client):
    cluster = fleet.create(PAIR, "stepped")

    def download(script: str) -> str:
        cluster["m0"].exec(f"rm -rf source; {script}").check()
        if client == "python":
            command = [sys.executable, "-c", DOWNLOAD, cluster.id, "/root/source"]
        else:
            command = [str(local.program), "cp", f"{cluster.id}:m0:/root/source"]
        return on_a_small_disk(local, tmp_path, *command, tmp_path / "copy")

    for name, script in SOURCES.items():
        assert "it would fill the disk" in download(script), name
    assert not cluster["m0"].exec("grep -qx tar /proc/*/comm").ok
    assert download("truncate -s 8M source") == ""
    assert download("mkdir source; truncate -s 4M source/hole") == ""


def test_an_upload_from_a_pipe_ends_when_its_client_dies(local, fleet):
    cluster = fleet.create(PAIR, "live")
    command = [sys.executable, "-c", UPLOAD, str(local.dir), cluster.id]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as client:
        assert client.stdin
        client.stdin.write(bytes(17 << 20))  # More than the first piece, so the task has begun.
        client.stdin.flush()
        client.kill()
    eventually(lambda: any(each.kind == "cancel" for each in cluster.history()), "it is ended")
