"""The package runs from any folder, on its own libraries, with no way to build an image."""

import json
import os
import shutil
import subprocess
import sys
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from bare_machine import BareMachine

SCRIPTS = Path(__file__).parents[1] / "scripts"
SCRIPT = """
import coppice.local
import subprocess
with coppice.local.LocalFleet("2GiB", hosts=2, threads=2) as local, local.connect() as fleet:
    print(fleet.create("minimal").fork(1)[0]["m3"].exec("hostname").stdout, end="")
    assert "coppice_clusters " in local.run("metrics", "--patience=2m").stdout
    command = [coppice.local.PROGRAM, "web", f"--dir={local.dir}", "--patience=2m"]
    web = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert web.stdout.readline().startswith(b"http://")  # Only once a host has served the page.
    web.kill()
    host, etcd = fleet.hosts()[0], local.json("status")["etcd"][0]
    for pid in "self", host.pid, host.engine_pid, etcd["pid"]:
        for line in open(f"/proc/{pid}/maps"):
            if " r-xp " in line and " /" in line and "(deleted)" not in line:
                print(line[line.index(" /") + 1 :], end="")
"""

TRAINER = """
import math, coppice
with coppice.connect() as fleet:
    found = len(fleet.list())
    group = fleet.create("minimal").fork(2, clock="stepped")
    assert len(set(group.digests())) == 1
    print(found, group[0]["m3"].exec("hostname").stdout.strip(), math.hypot(3, 4))
    group[0].protect()
"""


@pytest.fixture(scope="module")
def archive(tmp_path_factory) -> Iterator[Path]:
    archive = tmp_path_factory.mktemp("package") / "coppice.tar.gz"
    subprocess.run([SCRIPTS / "package", archive, "minimal"], check=True)
    yield archive
    archive.unlink()


def test_the_package_needs_only_the_c_library(archive, tmp_path):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    (tools := tmp_path / "tools").mkdir()
    for tool in "dirname", "readlink":
        os.symlink(f"/usr/bin/{tool}", tools / tool)

    env = {"PATH": str(tools), "COPPICE_CACHE": str(tmp_path / "cache")}
    python = tmp_path / "coppice/bin/python"
    name, *code = subprocess.check_output([python, "-c", SCRIPT], env=env, text=True).splitlines()
    assert name == "m3"
    subprocess.run([tmp_path / "coppice/bin/coppice", "cached", "minimal"], env=env, check=True)
    assert (tmp_path / "coppice/share/coppice/prometheus/alerts.yml").exists()
    c_library = subprocess.check_output(["dpkg", "-L", "libc6"], text=True).split()
    outside = {path for path in code if not path.startswith(str(tmp_path))}
    assert outside <= {os.path.realpath(path) for path in c_library}


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes rights away from root")
def test_a_user_with_no_root_or_home_runs_it_on_glibc_2_34(archive, tmp_path):
    machine = BareMachine(tmp_path)
    subprocess.run(["tar", "-xf", archive, "-C", machine.root / "opt"], check=True)
    (machine.root / "train.py").write_text(TRAINER)
    assert "version 2.34" in machine.run("/lib64/libc.so.6")
    assert machine.run("! touch /opt/coppice/x && ! unshare -U true && echo bare") == "bare\n"

    # The parser of options reports a mistake by an exception, so this unwinds the stack.
    assert "--no-such" in machine.run("coppice up --no-such 2>&1 || test $? -lt 128")
    assert machine.run("coppice up --memory 4GiB >&2; python /train.py") == "0 m3 5.0\n"
    job = "coppice job --shared shared --scratch local --memory 4GiB -- python /train.py"
    assert machine.run(f"export HOME=/nonexistent; {job}; {job}") == "0 m3 5.0\n1 m3 5.0\n"


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes rights away from root")
def test_the_container_image_has_all_that_a_fleet_needs(archive, tmp_path):
    subprocess.run([SCRIPTS / "container-image", archive, image := tmp_path / "image"], check=True)
    inspect = ["skopeo", "inspect", "--config", f"oci-archive:{image}"]
    assert json.loads(subprocess.check_output(inspect))["config"]["Entrypoint"] == ["coppice"]

    machine = BareMachine(tmp_path)
    for folder in "bin", "lib64":
        shutil.rmtree(machine.root / folder)
    with tarfile.open(image) as blobs:
        layer = blobs.extractfile(max(blobs, key=lambda blob: blob.size))
        with tarfile.open(fileobj=layer, mode="r|gz") as files:
            files.extractall(machine.root)
    (machine.root / "train.py").write_text(TRAINER)
    assert machine.run("coppice up --memory 4GiB >&2; python /train.py") == "0 m3 5.0\n"


def test_one_wheel_has_the_server_too(tmp_path):
    pack = [SCRIPTS / "server-wheel", tmp_path, "minimal"]
    wheel = subprocess.check_output(pack, text=True).strip()
    assert wheel.endswith("-py3-none-manylinux_2_34_x86_64.whl")
    (cache := tmp_path / "cache").mkdir()
    env = {"PATH": str(tmp_path / "venv/bin"), "COPPICE_CACHE": str(cache)}

    def run(*command: object) -> str:
        return subprocess.check_output(list(map(str, command)), cwd=tmp_path, env=env, text=True)

    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    run("python", "-m", "pip", "install", "--no-index", wheel)
    subprocess.run(["tar", "-xf", tmp_path / "coppice-minimal.tar.gz", "-C", cache], check=True)
    (tmp_path / "coppice").mkdir()  # As in a checkout's parent, this must not hide the package.
    (tmp_path / "train.py").write_text(TRAINER)
    job = ["job", "--shared=shared", "--scratch=local", "--memory=4GiB"]
    job.append("--ports=8400-8999")  # Other tests' fleets have those from 10000 up.
    assert run("coppice", *job, "--", "python", "train.py") == "0 m3 5.0\n"
