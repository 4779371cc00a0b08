"""What is reported of a guest's processes and files is what happened to them."""

import errno
import pickle

import pytest

import coppice

MAX_WORD_BYTES = (128 << 10) - 1


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@pytest.fixture
def machine(cluster) -> coppice.Machine:
    return cluster["m0"]


WORK = "sh -c 'touch /tmp/began; sleep 10; touch /tmp/late'"
ESCAPES = {
    "a process group": f"timeout 300 {WORK}; true",
    "another user's session": f'su nobody -s /bin/sh -c "{WORK}"; true',
    "an orphan": f"(setsid {WORK} &); sleep 100",
    "another cgroup": f"systemd-run --scope -q setsid {WORK}; true",
}


def traces(machine: coppice.Machine) -> list[str]:
    return machine.exec("sleep 15; cd /tmp; ls began late").stdout.split()


@pytest.mark.parametrize("escape", ESCAPES)
def test_a_timeout_kills_all_that_the_command_started(machine, escape):
    assert machine.exec(ESCAPES[escape], timeout=5).timed_out
    assert traces(machine) == ["began"]


def test_a_timeout_kills_an_orphan_in_a_rescue_boot(machine):
    machine.reboot(rescue=True)
    machine.exec("true").check()
    assert machine.exec(ESCAPES["an orphan"], timeout=5).timed_out
    assert traces(machine) == ["began"]


def test_kill_ends_all_of_a_process(cluster, machine):
    process = machine.start(ESCAPES["an orphan"])
    cluster.advance(1)
    process.kill()
    assert traces(machine) == ["began"]


def test_a_command_that_passes_its_output_limit_is_killed_with_its_background(machine):
    with pytest.raises(coppice.OutputLimit):
        machine.exec(f"{WORK} & sleep 1; echo too long", max_output=2)
    assert traces(machine) == ["began"]


def test_a_command_that_exits_as_it_passes_its_output_limit_is_killed_too(machine):
    with pytest.raises(coppice.OutputLimit):
        machine.exec(f"{WORK} & echo too long", max_output=2)
    assert "late" not in traces(machine)


def test_a_kill_spares_what_other_commands_left(machine):
    machine.exec(f"{WORK} &").check()
    assert machine.exec("sleep 100", timeout=1).timed_out
    machine.exec("systemctl daemon-reload").check()
    assert traces(machine) == ["began", "late"]


def test_commands_leave_few_cgroups(machine):
    for _ in range(25):
        machine.exec("sleep 0.05 &").check()
        assert machine.exec("sleep 1", timeout=0.1).timed_out
    assert 0 < len(machine.exec("find /sys/fs/cgroup -name 'coppice-command*'").stdout.split()) < 6


@pytest.mark.parametrize("way", ["write", "upload", "upload folder", "cp", "cp folder"])
def test_a_rewritten_file_keeps_its_mode_and_owner(local, cluster, machine, tmp_path, way):
    machine.exec(
        "mkdir /d; cd /d; touch key script; chown 5:6 key script; chmod 600 key; chmod 4755 script"
    ).check()
    for name in "key", "new", "script":
        (source := tmp_path / name).write_text(f"{name}\n")
        source.chmod(0o644)
        if way == "write":
            machine.write(f"/d/{name}", source.read_text())
        elif way == "upload":
            machine.upload(source, f"/d/{name}")
        elif way == "cp":
            local.run("cp", source, f"{cluster.id}:m0:/d").check_returncode()
    if way == "upload folder":
        machine.upload(tmp_path, "/d")
    elif way == "cp folder":
        local.run("cp", f"{tmp_path}/.", f"{cluster.id}:m0:/d").check_returncode()
    found = machine.exec("cat /d/*; stat -c %a:%u:%g /d/*").stdout.split()
    assert found == ["key", "new", "script", "600:5:6", "644:0:0", "4755:5:6"]


def test_a_mode_that_is_given_replaces_the_files(machine):
    for mode in 0o600, 0, 0o100644:
        machine.write("/file", "text", mode)
        assert int(machine.exec("stat -c %a /file").stdout, 8) == mode & 0o777


def test_not_found_says_what_is_missing(cluster, machine, tmp_path):
    for call in machine.read, lambda path: machine.download(path, tmp_path / "copy"):
        with pytest.raises(coppice.FileNotFound) as raised:
            call("/absent")
        assert raised.value.errno == errno.ENOENT
    with pytest.raises(coppice.MachineNotFound):
        cluster.fork(1).exec("true", machine="m9")
    with pytest.raises(coppice.TaskFailed) as refused:
        machine.read("/etc")
    assert pickle.loads(pickle.dumps(refused.value)).errno == errno.EISDIR
    cluster.prune()
    with pytest.raises(coppice.ClusterNotFound):
        machine.read("/absent")


def test_only_a_missing_program_gives_127(machine):
    assert machine.exec(["absent"]).exit_code == 127
    assert machine.exec(["/etc/passwd"]).exit_code == 126
    elsewhere = machine.exec("true", cwd="/absent")
    assert elsewhere.exit_code == 126
    assert elsewhere.stderr == "cannot enter /absent: No such file or directory\n"


def test_a_script_may_be_as_long_as_a_command(machine):
    script = f"""x='{"é" * 130_000}'; printf %s "$x" | wc -c; echo "$0" $# "$@"; exit 3"""
    assert machine.exec(script).stdout == "260000\nsh 0\n"
    result = machine.exec(["/bin/bash", "-ec", script, "name", "a b"])
    assert (result.exit_code, result.stdout) == (3, "260000\nname 1 a b\n")
    with pytest.raises(coppice.InvalidRequest, match="the most is 262144"):
        machine.exec("#" * (256 << 10))


def test_a_word_that_linux_cannot_take_is_refused(machine):
    assert machine.exec(["true", "x" * MAX_WORD_BYTES]).ok
    with pytest.raises(coppice.InvalidRequest, match=str(MAX_WORD_BYTES)):
        machine.exec(["true", "x" * (MAX_WORD_BYTES + 1)])
    with pytest.raises(coppice.InvalidRequest, match=str(MAX_WORD_BYTES)):
        machine.exec("true", env={"A": "x" * MAX_WORD_BYTES})
    with pytest.raises(coppice.InvalidRequest, match="name of a variable"):
        machine.exec("true", env={"A=B": "x"})


@pytest.mark.xfail(reason="the service is systemd's child", raises=AssertionError, strict=True)
def test_a_timeout_ends_what_a_daemon_runs_for_the_command(cluster, machine):
    machine.exec(f"systemd-run -q {WORK}; sleep 100", timeout=3)
    cluster.advance(15)
    assert not machine.exec("test -e /tmp/late").ok
