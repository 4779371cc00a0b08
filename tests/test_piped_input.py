"""`coppice exec` passes on what is piped to it, also where it does not stream."""

import os
import socket
import subprocess
import time

import pytest
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM

WAYS = {"stepped": ("stepped", "m0"), "all": ("live", "all"), "json": ("live", "m0 --json")}
SOURCES = {
    "a slow producer": "(sleep 1; echo new) | {exec}",
    "through a wrapper": "(sleep 1; echo new) | timeout 600 {exec}",
    "a producer that has ended": "echo new | (sleep 0.2; {exec}; exit $?)",
    "a named pipe": "mkfifo pipe; (sleep 1; echo new) >pipe & {exec} <pipe; wait",
    "a substitution": "(sleep 1; echo new) | tee >({exec}) | cat",
    "a shell's descriptor": "exec 3> >({exec}); sleep 1; echo new >&3; exec 3>&-; wait $!",
    "a file": "echo new >input; {exec} <input",
}


@pytest.fixture(autouse=True)
def find_the_fleet(local, monkeypatch) -> None:
    monkeypatch.setenv("COPPICE_DIR", str(local.dir))


def socket_pair() -> tuple[int, int]:
    one, other = socket.socketpair()
    return one.detach(), other.detach()


@pytest.mark.parametrize("way", WAYS)
def test_input_arrives(fleet, tmp_path, way):
    clock, words = WAYS[way]
    cluster = fleet.create("minimal", clock)
    for number, (source, line) in enumerate(SOURCES.items()):
        command = f"{PROGRAM} exec {cluster.id} {words} -- 'cat >/run/{number}'"
        subprocess.run(
            line.format(exec=command), shell=True, executable="bash", cwd=tmp_path, check=True
        )
        assert cluster["m0"].read(f"/run/{number}") == b"new\n", source


# As another user's would be, the files of its ancestors are hidden from a process in these.
HIDING_WRAPPERS = ["timeout 600 unshare -r", "unshare -rpf", "unshare -rpf --mount-proc"]


@pytest.mark.parametrize("wrapper", HIDING_WRAPPERS)
def test_input_arrives_through_a_wrapper_that_hides_the_shell(fleet, wrapper):
    if subprocess.run([*wrapper.split(), "true"]).returncode != 0:
        pytest.skip("this kernel allows no such namespace")
    cluster = fleet.create("minimal", "stepped")
    line = f"(sleep 2; echo new) | {wrapper} {PROGRAM} exec {cluster.id} m0 'cat >/run/file'"
    subprocess.run(line, shell=True, check=True)
    assert cluster["m0"].read("/run/file") == b"new\n"


def test_a_substitution_arrives_through_such_a_wrapper(fleet, tmp_path):
    if subprocess.run(["unshare", "-r", "true"]).returncode != 0:
        pytest.skip("this kernel allows no such namespace")
    cluster = fleet.create("minimal", "stepped")
    (tmp_path / "sudo").symlink_to("/usr/bin/timeout")  # It too stays above its command.
    command = f"./sudo 600 unshare -r {PROGRAM} exec {cluster.id} m0 'cat >/run/file'"
    line = f"{command} < <(sleep 2; echo new); exit $?"
    subprocess.run(["bash", "-c", line], cwd=tmp_path, check=True)
    assert cluster["m0"].read("/run/file") == b"new\n"


@pytest.mark.parametrize("option", ["--json", "--deadline=1", "--deadline=1h"])
@pytest.mark.parametrize("make_ends", [os.pipe, socket_pair], ids=["pipe", "socket"])
def test_a_silent_stdin_is_refused_and_nothing_runs(fleet, make_ends, option):
    """As from sshd, or a container's runtime."""
    reader, writer = make_ends()
    with fleet.create("minimal", "stepped") as cluster, open(reader) as stdin, open(writer, "w"):
        command = [PROGRAM, "exec", option, cluster.id, "m0", "while :; do :; done"]
        done = subprocess.run(
            command, stdin=stdin, capture_output=True, text=True, timeout=PATIENCE_S
        )
        assert done.returncode == 125
        assert "Give -n" in done.stdout + done.stderr and "or -i" in done.stdout + done.stderr
        assert not cluster.history()


@pytest.mark.parametrize("option, first", [(["-i"], b""), ([], b"early ")], ids=["-i", "begun"])
def test_a_long_silence_is_waited_out_on_request_or_once_input_has_begun(fleet, option, first):
    with fleet.create("minimal", "stepped") as cluster:
        with start(cluster, *option, "m0", "cat", stderr=subprocess.PIPE) as process:
            process.stdin.write(first)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(7)
            assert not cluster.history()
            if first:
                assert b"Waiting for the end of stdin" in process.stderr.readline()
            assert process.communicate(b"late")[0] == first + b"late"


@pytest.mark.parametrize(
    "producer, option, complaint",
    [
        ("yes", "", "The input is over"),
        ("while echo y; do sleep 0.01; done", "-i --deadline=1", "deadline of 1 s"),
        ("while echo y; do sleep 0.01; done", "--deadline=15", "deadline of 15 s"),
    ],
)
def test_an_endless_producer_is_given_up(fleet, producer, option, complaint):
    cluster = fleet.create("minimal", "stepped")
    command = f"timeout {PATIENCE_S} {PROGRAM} exec {option} {cluster.id} m0 'cat >/run/begun'"
    line = f"{producer} | stdbuf -o0 head -c 1G | {command}"
    done = subprocess.run(line, shell=True, capture_output=True, text=True)
    assert complaint in done.stderr
    assert not cluster["m0"].exec("test -e /run/begun").ok


def start(cluster, *words, **options):
    command, pipe = [PROGRAM, "exec", cluster.id, *words], subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0, **options)


def test_the_ways_to_give_no_input_part_no_siblings(fleet):
    with fleet.create("minimal", "stepped") as parent, parent.fork(3) as group:
        with start(group[0], "-n", "m0", "ls") as silent, start(group[1], "m0", "ls") as empty:
            empty.communicate(b"")
            assert silent.wait(PATIENCE_S) == empty.returncode == 0
        command = [PROGRAM, "exec", group[2].id, "m0", "ls"]
        subprocess.run(command, stdin=subprocess.DEVNULL, check=True)
        assert len(set(group.digests())) == 1


@pytest.mark.parametrize("way", WAYS)
def test_late_input_from_a_parent_arrives(fleet, way):
    clock, words = WAYS[way]
    cluster = fleet.create("minimal", clock)
    content = bytes(range(256)) * 8192
    with start(cluster, *words.split(), "cat >/run/file") as process:
        time.sleep(2)
        process.communicate(content)
    assert process.returncode == 0
    for machine in cluster.machines if way == "all" else [cluster["m0"]]:
        assert machine.read("/run/file") == content


# By their words, whether they read stdin.
COMMANDS = {
    ("m0", "cat >/run/file"): True,
    ("m0", "-t", "head -n1 >/run/file"): True,
    ("m0", "sleep 30; timeout 1 cat /dev/stdin >/run/file"): True,
    ("m0", "--timeout=10", "sleep 9; cat >/run/file; sleep 9"): True,
    ("m0", "exec 3<&0; (sleep 1; cat <&3 >/run/file) &"): True,
    ("all", "test $(hostname) != m0 || cat >/run/file"): True,
    ("m0", "test $(pgrep -fc [g]uard) = 1 && cat >/run/file; : guard"): True,
    ("m0", "sleep 30"): False,
    ("m0", "-t", "sleep 0.3"): False,
    ("m0", "-u", "nobody", "id"): False,
    ("m0", "--timeout=1", "sleep inf"): False,
    ("m0", "trap 'kill 0' EXIT"): False,
    ("m0", "no-such", "program"): False,
}


@pytest.mark.parametrize("words", COMMANDS, ids=" ".join)
def test_the_timing_of_input_parts_no_siblings(fleet, local, words):
    with fleet.create("minimal", "stepped") as parent, parent.fork(2) as group:
        early = local.run("exec", group[0].id, *words, stdin="new\n")
        with start(group[1], *words) as late:
            time.sleep(1)
            late.communicate(b"new\n")
            assert late.wait(PATIENCE_S) == early.returncode != 125
        assert len(set(group.digests())) == 1
        if COMMANDS[words]:
            group.advance(2)
            assert group[1]["m0"].read("/run/file") == b"new\n"


def test_input_arrives_for_a_command_that_reads_it_only_in_some_surroundings(fleet, local):
    with fleet.create("minimal", "stepped") as cluster:
        script = "grep -q agent /proc/$PPID/comm && cat"
        assert local.run("exec", cluster.id, "m0", script, stdin="new").stdout == "new"


def test_input_arrives_for_a_command_that_waits_for_an_inherited_stream(fleet, local):
    work = "touch /run/begun; until test -e /run/go; do sleep 1; done; seq 300000"
    job = f"flock /run/lock sh -c '{work}'"
    with fleet.create("minimal") as parent, start(parent, "-n", "m0", job) as process:
        try:
            parent["m0"].exec("until test -e /run/begun; do sleep 0.02; done")
            [fork] = parent.fork(1, clock="stepped")
        finally:
            process.kill()
        with fork:
            command = "touch /run/go; flock -w 20 /run/lock cat"
            assert local.run("exec", fork.id, "m0", command, stdin="new").stdout == "new"


def test_late_input_arrives_for_a_daemon_that_reads_it_late(fleet):
    with fleet.create("minimal", "stepped") as cluster:
        with start(cluster, "m0", "exec 3<&0; (sleep 20; cat <&3 >/run/file) &") as process:
            time.sleep(2)
            process.communicate(b"new")
        assert cluster["m0"].exec("sleep 21; cat /run/file").stdout == "new"


def test_a_loop_that_gives_no_stdin_keeps_its_lines(fleet):
    cluster = fleet.create("minimal", "stepped")
    loop = f"seq 3 | while read n; do {PROGRAM} exec -n {cluster.id} m0 'cat; echo '$n; done"
    assert subprocess.check_output(loop, shell=True) == b"1\n2\n3\n"


@pytest.mark.parametrize("trouble", ["paused", "off", "no such machine", "reboots", "reboots late"])
def test_such_a_loop_keeps_its_lines_though_a_command_fails(fleet, trouble):
    with fleet.create("minimal", "stepped", paused=trouble == "paused") as cluster:
        if trouble == "off":
            cluster["m0"].crash()
        machine = "m9" if trouble == "no such machine" else "m0"
        command = {"reboots": "reboot -f", "reboots late": "sleep 70; reboot -f"}.get(trouble, ":")
        run = f"{PROGRAM} exec -n {cluster.id} {machine} '{command}'"
        loop = f"printf '1\\n2\\n' | {{ sleep 1; while read n; do {run}; echo $n $?; done; }}"
        assert subprocess.check_output(loop, shell=True) == b"1 125\n2 125\n"


@pytest.mark.parametrize("read", ["read word; echo $word", "timeout 0.5 cat"])
def test_input_arrives_for_a_command_that_reads_it_and_reboots_at_once(fleet, read):
    with fleet.create("minimal", "stepped") as cluster:
        script = f"sleep 30; {read} >/root/word; sync; reboot -f"
        subprocess.run([PROGRAM, "exec", cluster.id, "m0", script], input=b"new\n")
        assert cluster["m0"].exec("cat /root/word").stdout == "new\n"


def test_a_clock_stands_still_while_input_is_awaited_beside_an_exposed_port(fleet):
    with fleet.create("minimal", "stepped") as cluster, cluster["m0"].expose(8000, "127.0.0.1:9"):
        began = cluster.status().moment
        with start(cluster, "m0", "cat") as process:
            time.sleep(2)
            assert cluster.status().moment == began
            assert process.communicate(b"late")[0] == b"late"


@pytest.mark.parametrize("way", WAYS)
def test_an_endless_command_under_a_silent_pipe_runs_to_its_deadline(fleet, way):
    clock, words = WAYS[way]
    options = ["--deadline=6", *(["-n"] if clock == "stepped" else [])]
    with fleet.create("minimal", clock) as cluster:
        with start(cluster, *words.split(), *options, "echo begun; sleep inf") as process:
            assert process.wait(PATIENCE_S) == 125
            assert b"begun" in process.stdout.read()


def test_a_machine_that_does_not_read_holds_up_no_other(fleet):
    script = "test $(hostname) = m0 && exec wc -c >/run/n; until [ -e /run/end ]; do sleep 1; done"
    with fleet.create("minimal") as cluster:
        line = f"head -c 5000000 /dev/zero | {PROGRAM} exec {cluster.id} all '{script}'"
        with subprocess.Popen(line, shell=True) as process:
            try:
                count = cluster["m0"].exec
                eventually(lambda: count("cat /run/n").stdout == "5000000\n", "m0 has had it all")
            finally:
                cluster.exec("touch /run/end")
        assert process.returncode == 0


def test_a_machine_that_is_down_keeps_late_input_from_no_other(fleet):
    cluster = fleet.create("minimal")
    cluster["m1"].crash()
    with start(cluster, "all", "cat") as process:
        time.sleep(1)
        assert b"m0: late" in process.communicate(b"late")[0]
    assert process.returncode == 125


def test_a_detached_script_does_not_wait_for_its_inherited_stdin(base):
    """contain.py adopts it."""
    orphaned = "while kill -0 $$ 2>/dev/null; do sleep 0.1; done"
    script = f"exec 3<&0; ({orphaned}; {PROGRAM} exec --json {base.id} m0 true) <&3 &"
    with subprocess.Popen(script, shell=True, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as sh:
        sh.wait()
        assert sh.stdin and sh.stderr
        said = sh.stderr.readline()
        sh.stdin.close()
        sh.stderr.read()
    assert b"Waiting" not in said


def test_a_device_is_input_too(base):
    with open("/dev/zero") as zeros:
        command = [str(PROGRAM), "exec", "--json", base.id, "m0", "head -c 32 >/run/key"]
        done = subprocess.run(command, stdin=zeros, capture_output=True, text=True)
    assert done.returncode != 0 and "The input is over" in done.stderr


def test_a_terminal_that_nobody_types_to_parts_no_siblings(fleet, local):
    group = fleet.create("minimal", "stepped").fork(8)
    for cluster in group:
        done = local.run("exec", "-n", "-t", cluster.id, "m0", "sleep 0.3; cat; test -t 1")
        assert done.returncode == 0
    assert len(set(group.digests())) == 1


def test_an_upload_from_a_trickling_pipe_keeps_its_deadline(base):
    trickle = "for i in $(seq 2000); do echo y; sleep 0.01; done"
    with subprocess.Popen(trickle, shell=True, stdout=subprocess.PIPE) as producer:
        assert producer.stdout
        with pytest.raises(coppice.DeadlineExceeded):
            base["m0"].upload(f"/dev/fd/{producer.stdout.fileno()}", "/run/file", deadline=0.5)
        assert producer.stdout.read(1)  # It has not ended.


def test_input_that_comes_while_it_runs_arrives(fleet):
    cluster = fleet.create("minimal", "live")
    script = "touch /run/begun; until [ -e /run/end ]; do sleep 0.1; done; head -c4"
    with start(cluster, "m0", "--json", script) as process:
        eventually(lambda: cluster["m0"].exec("test -e /run/begun").ok, "it has begun")
        process.stdin.write(b"late")
        cluster["m0"].exec("touch /run/end").check()
        assert process.wait(PATIENCE_S) == 0
        assert b'"late"' in process.stdout.read()
