"""The package runs from any folder, on its own libraries, with no way to build an image."""

import os
import subprocess
from pathlib import Path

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


def test_the_package_needs_only_the_c_library(tmp_path):
    archive = tmp_path / "coppice.tar.gz"
    subprocess.run([Path(__file__).parents[1] / "scripts/package", archive, "minimal"], check=True)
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
