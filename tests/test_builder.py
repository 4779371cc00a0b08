"""What surrounds BuildKit: its daemon, and the bases and files that it is given."""

import hashlib
import json
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from registry import write
from test_images import build, file_in_image, folder, images  # noqa: F401
from waiting import eventually

from coppice.local import PROGRAM

APP = 'images = {build = "app"}'


@pytest.fixture
def app(registry, folder) -> Path:  # noqa: F811
    """The context of APP, in an environment whose registry has `base`."""
    registry.push("library/base:latest")
    return folder / "app"


def said_by(app: Path, dockerfile: str, entry: str = APP) -> str:
    write(app, {"Dockerfile": f"{dockerfile} >/said"})
    return file_in_image(app.parent, entry, "said").strip()


def is_running(pattern: str) -> bool:
    return subprocess.run(["pgrep", "-f", pattern], capture_output=True).returncode == 0


def test_a_mount_of_a_stage_follows_edits_and_keeps_its_owner(app):
    dockerfile = """FROM base AS first
        COPY word /in/
        RUN chown 7 /in
        FROM base
        RUN --mount=type=cache,from=first,source=/in,target=/c \\
            --mount=from=first,source=/in,target=/m,rw echo $(cat /c/word; stat -c %u /m)"""
    for word in "one", "two":
        write(app, {"word": f"{word}\n"})
        assert said_by(app, dockerfile) == f"{word} 7"


def test_a_base_with_triggers_keeps_writes_below_its_volume(registry, app):
    registry.push("library/triggers:latest", "VOLUME /data\nONBUILD ARG ROLE")
    steps = "RUN mkdir -p /data && echo kept >/data/x\nRUN cat /data/x"
    assert said_by(app, f"FROM triggers\n{steps}") == "kept"


def test_a_trigger_may_copy_from_another_entry(registry, app):
    registry.push("library/triggers:latest", "ONBUILD COPY --from=lib /word /")
    write(app.parent / "lib", {"Dockerfile": "FROM scratch\nCOPY word /", "word": "built"})
    entries = 'images = [{build = "app"}, {build = "lib"}]'
    assert said_by(app, "FROM triggers\nRUN cat /word", entries) == "built"


def test_a_target_has_any_case_and_a_quoted_volume_stays_as_written(app):
    dockerfile = "# syntax=docker/dockerfile:1\nFROM base AS Prod\nENV D=d\nVOLUME '/$D'\nFROM no"
    write(app, {"Dockerfile": dockerfile})
    built = images(app.parent, 'images = {build = "app", target = "PROD"}')
    assert list(built["app:latest"]["Volumes"]) == ["/$D"]


def test_an_argument_keeps_its_white_space(app):
    write(app, {"Dockerfile": "FROM base\nARG A B\nENV A=$A B=$B"})
    built = images(app.parent, r'images = {build = "app", args = {A = " a, ", B = "x\ny\n"}}')
    assert {"A= a, ", "B=x\ny\n"} < set(built["app:latest"]["Env"])


def test_a_rule_for_the_whole_context_ignores_nothing(app):
    write(app, {".dockerignore": "!other\n.\n/\n//\n./\na/..", "word": "kept"})
    assert said_by(app, "FROM base\nCOPY . /a\nRUN cat /a/word") == "kept"


def test_an_edit_counts_though_it_keeps_a_files_size_and_time(app):
    for word in "one", "two":
        write(app, {"word": word})
        os.utime(app / "word", (1, 1))
        assert said_by(app, "FROM base\nCOPY word /\nRUN cat /word") == word


def test_a_base_follows_its_registry_and_outlasts_it(registry, app):
    old = registry.push("team/lib:1", "ENV WORD=old")
    assert said_by(app, "FROM team/lib:1\nRUN echo $WORD") == "old"
    registry.push("team/lib:1", "ENV WORD=new")
    assert said_by(app, "FROM team/lib:1\nRUN echo $WORD") == "new"
    assert said_by(app, f"FROM {registry.address}/team/lib@{old}\nRUN echo $WORD") == "old"
    registry.log_in("wrong")
    assert said_by(app, f"FROM team/lib:1@{old}\nRUN echo still $WORD") == "still old"
    assert said_by(app, "FROM team/lib:1\nRUN echo still $WORD") == "still new"


def test_a_base_may_be_compressed_with_zstd(registry, app):
    copy = ["skopeo", "copy", "--format=oci", "--dest-compress-format=zstd"]
    subprocess.run([*copy, "docker://base", f"oci:{registry.home}/zstd"], check=True)
    target = f"docker://{registry.address}/library/small"
    subprocess.run(
        ["skopeo", "copy", "--preserve-digests", f"oci:{registry.home}/zstd", target], check=True
    )
    assert b"+zstd" in subprocess.check_output(["skopeo", "inspect", "--raw", target])
    assert said_by(app, "FROM small\nRUN echo ran") == "ran"


def test_each_stage_gets_the_base_of_its_own_platform(registry, app):
    write(registry.home, {"other/Dockerfile": "FROM scratch\nCOPY Dockerfile /\nLABEL for=riscv"})
    for words in (
        ["manifest", "create", "both", "new"],
        ["build", "--format=docker", "--arch=riscv64", "--manifest=both", registry.home / "other"],
        ["manifest", "push", "--all", "both", f"docker://{registry.address}/library/both"],
    ):
        subprocess.run(["buildah", *words], check=True)
    stages = "FROM --platform=$BUILDPLATFORM both\nRUN touch /a\nFROM both\nCOPY --from=0 /a /"
    write(app, {"Dockerfile": stages})
    output, said = build(app.parent, APP, "--arch=riscv64")
    assert output.exists(), said
    [archive] = output.glob(".built/*")
    image = json.loads(subprocess.check_output(["skopeo", "inspect", f"docker-archive:{archive}"]))
    assert (image["Architecture"], image["Labels"]["for"]) == ("riscv64", "riscv")

    write(app, {"Dockerfile": "FROM base\nCOPY Dockerfile /"})
    assert "base:latest is for amd64" in build(app.parent, APP, "--arch=riscv64")[1]


def test_first_builds_at_once_agree_and_leave_no_daemon(registry, app):
    write(app, {"Dockerfile": "FROM base\nRUN sleep 1; head -c8 /dev/urandom >/drawn"})
    write(app.parent, {"environment.toml": f'arch = "amd64"\n{APP}'})

    def image(number: int) -> str:
        output = registry.home / f"built-{number}"
        subprocess.run([PROGRAM, "build", app.parent, output], check=True)
        [archive] = output.glob(".built/*")
        return hashlib.sha256(archive.read_bytes()).hexdigest()

    with ThreadPoolExecutor(3) as pool:
        assert set(pool.map(image, range(3))) == {image(3)}
    eventually(lambda: not is_running(f"buildkitd .*{registry.home}"), "the daemon exits")


def test_each_project_has_its_own_cache_mounts_until_the_cache_is_deleted(app):
    step = "FROM base\nRUN --mount=type=cache,target=/c touch /c/{}; echo $(ls /c)"
    assert said_by(app, step.format("a")) == "a"
    other = 'images = {build = "other", name = "app"}'
    assert said_by(app.with_name("other"), step.format("b"), other) == "b"
    assert said_by(app, step.format("c")) == "a c"
    shutil.rmtree(os.environ["COPPICE_CACHE"])
    assert said_by(app, step.format("c")) == "c"


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_a_build_does_not_take_the_network_of_one_that_began_first(registry, app):
    assert said_by(app, "FROM base\nRUN echo pulled") == "pulled"
    step, first = f"sleep 3.{os.getpid()}", app.with_name("first")
    settings = 'arch = "amd64"\nimages = {build = "."}'
    write(first, {"Dockerfile": f"FROM base\nRUN {step}", "environment.toml": settings})
    cut_off = ["unshare", "--net", PROGRAM, "build", first, first / "output"]
    with subprocess.Popen(cut_off) as client:
        eventually(lambda: is_running(step) or client.poll() is not None, "the build runs")
        connect = f"nc {registry.address.replace(':', ' ')} </dev/null"
        assert said_by(app, f"FROM base\nRUN {connect}; echo $?") == "0"
    assert client.returncode == 0


def test_a_killed_clients_build_ends_and_holds_up_no_other(app):
    step = f"sleep 9998.{os.getpid()}"
    write(app, {"Dockerfile": f"FROM base\nRUN {step}"})
    write(app.parent, {"environment.toml": f'arch = "amd64"\n{APP}'})
    with subprocess.Popen([PROGRAM, "build", app.parent, app.parent / "output"]) as client:
        try:
            eventually(lambda: is_running(step), "the build runs")
            assert said_by(app, "FROM base\nRUN echo beside") == "beside"
            assert is_running(step)
        finally:
            client.kill()
    assert said_by(app, "FROM base\nRUN echo after") == "after"
    eventually(lambda: not is_running(step), "the build stops")


# In mounts of its own, it gives `nobody` a range of ids, and a way to the build and the test.
AS_NOBODY = """mount -t tmpfs none /mnt
mkdir /mnt/build /mnt/test
mount --bind "$0" /mnt/build
mount --bind "$1" /mnt/test
echo nobody:200000:65536 >/mnt/ids
for ids in /etc/subuid /etc/subgid; do mount --bind /mnt/ids $ids; done
chown -R nobody /mnt/test
cd /mnt/test
setpriv --reuid=nobody --regid=nogroup --clear-groups env -i PATH=/usr/bin HOME=/mnt/test/user \\
  XDG_RUNTIME_DIR=/mnt/test/user /mnt/build/bin/coppice build "$2" output"""


@pytest.mark.skipif(os.geteuid() != 0, reason="the other tests already run as an ordinary user")
def test_a_user_who_is_not_root_can_build(registry, app, tmp_path):
    for name in ".config", ".docker":
        shutil.copytree(registry.home / name, tmp_path / "user" / name)
    steps = "COPY --chown=7 . /a\nUSER 7\nRUN --network=none test $(stat -c %u /a/*) = $(id -u)"
    write(app, {"Dockerfile": f"FROM base\n{steps}"})
    write(app.parent, {"environment.toml": f'arch = "amd64"\n{APP}'})
    top = Path(PROGRAM).resolve().parents[1]
    command = ["unshare", "--mount", "sh", "-ec", AS_NOBODY, top, tmp_path, app.parent.name]
    subprocess.run(command, check=True)
    assert len(list(tmp_path.glob("output/.built/*.tar"))) == 1


AS_IN_A_CONTAINER = """findmnt -Rlno TARGET /sys/fs/cgroup | xargs -n1 mount -o remount,bind,ro
mount --bind -o ro /proc/sys /proc/sys
setpriv --bounding-set=-sys_admin,-net_admin "$0" build . output"""


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes rights away from root")
def test_root_can_build_with_a_containers_rights(app):
    write(app, {"Dockerfile": "FROM base\nUSER 7\nRUN test $(id -u) = 7"})
    write(app.parent, {"environment.toml": f'arch = "amd64"\n{APP}'})
    command = ["unshare", "--mount", "sh", "-ec", AS_IN_A_CONTAINER, str(PROGRAM)]
    assert subprocess.run(command, cwd=app.parent).returncode == 0
