"""What a person at a terminal does: a shell, a followed console, a typing mistake and Ctrl-C."""

import fcntl
import json
import os
import pty
import select
import signal
import subprocess
import termios
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from command import output, spawn
from waiting import eventually


class Terminal:
    """A pseudo-terminal, from the side of the keyboard and the screen."""

    def __init__(self) -> None:
        self._near, self.far = pty.openpty()
        self._screen = b""

    def type(self, keys: str) -> None:
        os.write(self._near, keys.encode())

    def resize(self, rows: int, columns: int) -> None:
        termios.tcsetwinsize(self._near, (rows, columns))

    def expect(self, text: str) -> None:
        def shown() -> bool:
            while select.select([self._near], [], [], 0)[0]:
                self._screen += os.read(self._near, 65536)
            return text.encode() in self._screen

        eventually(shown, f"the screen shows {text!r}")
        self._screen = self._screen.partition(text.encode())[2]

    def close(self) -> None:
        os.close(self._near)
        os.close(self.far)


@contextmanager
def shell_on(local, cluster) -> Iterator[tuple[Terminal, subprocess.Popen]]:
    """The terminal must be left as it was found."""
    terminal = Terminal()
    terminal.resize(31, 97)
    settings = termios.tcgetattr(terminal.far)
    options = dict.fromkeys(("stdin", "stdout", "stderr"), terminal.far)
    with spawn(
        local,
        "shell",
        cluster.id,
        "m2",
        start_new_session=True,
        preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0),
        **options,
    ) as shell:
        try:
            terminal.expect("root@m2")
            yield terminal, shell
            assert termios.tcgetattr(terminal.far) == settings
        finally:
            shell.kill()
            terminal.close()


@pytest.mark.parametrize("clock", ["live", "stepped"])
def test_a_shell_has_a_size_interrupts_and_job_control(local, fleet, clock):
    cluster = fleet.create("minimal", clock)
    start_ns, began_ns = cluster.clock_ns()["m2"], time.monotonic_ns()
    with shell_on(local, cluster) as (terminal, shell):
        terminal.type("stty size\r")
        terminal.expect("31 97")
        terminal.type(
            """sh -c 'trap "stty size" WINCH; echo $((6*7))!; while :; do sleep .1; done'\r"""
        )
        terminal.expect("42!")
        terminal.resize(50, 132)
        terminal.expect("50 132")
        terminal.type("\x03")
        terminal.expect("root@m2")
        terminal.type("echo status $?; perl -e '$|=1; print 6*7, qq(?); sleep 9999'\r")
        terminal.expect("status 130")
        terminal.expect("42?")
        terminal.type("\x1a")
        terminal.expect("Stopped")
        terminal.type("kill -9 %1; disown -a; exit 3\r")
        assert shell.wait() == 3
    if clock == "stepped":
        assert cluster.clock_ns()["m2"] - start_ns <= time.monotonic_ns() - began_ns


@pytest.mark.parametrize("how", ["escape", "hang up"])
def test_a_shell_can_be_left_while_its_cluster_is_paused(local, base, how):
    with shell_on(local, base) as (terminal, shell):
        base.pause()
        terminal.type("\r~.") if how == "escape" else shell.send_signal(signal.SIGHUP)
        assert shell.wait() == 128 + signal.SIGKILL
    base.resume()
    eventually(lambda: not base["m2"].exec("pgrep -x bash").ok, "the shell is gone")


def test_logs_follows_the_console(local, base):
    with spawn(local, "logs", "--follow", base.id, "m1") as logs:
        try:
            for word in "first", "second":
                base["m1"].exec(f"echo marked {word} >/dev/console")
                line = next(line for line in logs.stdout if b"marked" in line)
                assert line.split()[-1].decode() == word
        finally:
            logs.kill()


def test_mistakes_in_the_arguments_are_json_too(local):
    for words, expected in {
        ("fork", "--json"): "CLUSTER is required",
        ("--json", "frok"): "frok",
        ("advance", "x", "soon", "--json"): "coppice advance --help",
        ("--json",): "Name a command",
    }.items():
        done = local.run(*words)
        error = json.loads(done.stdout)["error"]
        assert (done.returncode, error["reason"]) == (2, "INVALID_REQUEST")
        assert expected in error["message"]
    assert local.run("exec", "--nonesuch", "--", "echo", "--json").stdout == ""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL], ids=["Ctrl-C", "kill"])
@pytest.mark.parametrize("command", ["create", "fork"])
def test_nothing_is_left_half_made(local, fleet, rng, long, command, number):
    """After Ctrl-C, what exists is what was printed. After kill -9, it is all or nothing."""
    parent = fleet.create("minimal", "stepped")
    words, count = (["minimal"], 1) if command == "create" else ([parent.id, "-n6"], 6)

    def start() -> subprocess.Popen:
        return spawn(local, command, *words, "--clock=stepped", "-lnew=1", *request, text=True)

    request: list[str] = []
    began = time.monotonic()
    start().communicate()
    whole_s = time.monotonic() - began
    for round in range(300 if long else 20):
        fleet.list({"new": "1"}).prune()
        request = [f"--request-id={parent.id}-{round}"] if number == signal.SIGKILL else []
        client = start()
        time.sleep(rng.uniform(0, whole_s))
        client.send_signal(number)
        printed = client.communicate()[0].split()
        assert len(fleet.list({"new": "1"})) in (0, count)
        if request:  # The host may still be at work for the dead client, and this settles it.
            printed = start().communicate()[0].split()
            assert len(printed) == count
        made = fleet.list({"new": "1"})
        assert sorted(cluster.id for cluster in made) == sorted(printed)
        assert not made or made[-1]["m0"].exec("true").ok


def test_an_interrupted_boot_is_given_up(local, fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(
        'memory = "512MiB"\nsetup = {name = "spin", run = "while :; do :; done", timeout = 86400}'
    )
    with spawn(local, "create", "--json", tmp_path, stderr=subprocess.PIPE) as client:
        next(line for line in client.stderr if b"spin" in line)
        client.send_signal(signal.SIGINT)
        assert json.loads(client.stdout.read())["error"]["reason"] == "INTERRUPTED"
    assert client.returncode == -signal.SIGINT
    assert len(fleet.list()) == 0
    eventually(lambda: fleet.hosts()[0].reserved_bytes == 0, "its room has been given back")


def test_a_slip_on_the_command_line_is_met_with_what_to_write(local, base):
    for words, expected in {
        ("frok", "x"): "Did you mean `coppice fork`?",
        ("ps",): "Did you mean `coppice list`?",
        ("xyzzy",): "There is no command 'xyzzy'. `coppice --help` lists them.",
        ("exec", base.id, "m0", "-l", "ls"): "`coppice exec CLUSTER MACHINE -- COMMAND...`",
        ("shell",): "`coppice shell CLUSTER [MACHINE]`",
        ("forward", base.id, "m9", "80"): "no machine 'm9'. Its machines are m0, m1",
    }.items():
        done = local.run(*words)
        assert done.returncode != 0 and expected in done.stderr
    assert output(local, "help", "fork") == output(local, "fork", "--help")


@pytest.mark.parametrize("stdin_mode", ["r", "w"])
def test_a_command_outlives_a_hang_up_under_nohup(local, base, stdin_mode):
    """From a terminal, nohup opens stdin for writing."""
    script = "trap 'exit 7' TERM; echo begun; while :; do sleep 0.1; done"
    command = ["nohup", local.program, "exec", f"--dir={local.dir}", base.id, "m0", "--", script]
    with (
        open(os.devnull, stdin_mode) as stdin,
        subprocess.Popen(command, stdin=stdin, stdout=subprocess.PIPE) as job,
    ):
        assert job.stdout and job.stdout.readline() == b"begun\n"
        job.send_signal(signal.SIGHUP)
        job.send_signal(signal.SIGTERM)
        assert job.wait() == 7
