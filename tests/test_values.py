"""A value is understood as it was meant, or refused. It is never taken for another."""

import enum
import uuid
from datetime import timedelta
from decimal import Decimal
from fractions import Fraction
from numbers import Integral
from pathlib import Path

import pytest

import coppice


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


class Colour(str, enum.Enum):
    RED = "red"


@Integral.register
class Int32:
    """Like NumPy 2's, its products wrap around."""

    ndim = 0

    def __init__(self, value: int) -> None:
        self.value = value

    def item(self) -> int:
        return self.value

    def __mul__(self, other: int) -> int:
        return self.value * other % 2**32


def test_words_and_variables_arrive_as_their_text(cluster):
    id = uuid.uuid4()
    words = [b"bytes", Path("/a"), 5, 0.5, Colour.RED, id]
    result = cluster["m0"].exec(["sh", "-c", 'echo "$A" "$@"', "sh", *words], env={"A": b"y"})
    assert result.stdout == f"y bytes /a 5 0.5 red {id}\n"


def test_every_kind_of_number_is_the_same_time(cluster):
    for five in Int32(5), Decimal(5), Fraction(5), timedelta(seconds=5):
        assert not cluster["m0"].exec("sleep 4.5", timeout=five).timed_out
        assert cluster["m0"].exec("sleep 5.5", timeout=five).timed_out


def test_what_has_no_clear_meaning_is_refused_and_changes_nothing(cluster):
    machine = cluster["m0"]
    machine.write("/file", "kept", "0600")
    assert machine.exec("stat -c %a /file").stdout == "600\n"
    before = cluster.digest()
    for call in (
        lambda: machine.exec(["echo", None]),
        lambda: machine.exec(["echo", ["a", "b"]]),
        lambda: machine.exec(["echo", b"\xff"]),
        lambda: machine.exec({"echo", "a"}),
        lambda: machine.exec(bytearray(b"true")),
        lambda: machine.exec("true", env={"A": None}),
        lambda: machine.exec("true", timeout=True),
        lambda: machine.exec("true", max_output=0),
        lambda: machine.read("/file", max_bytes=0),
        lambda: machine.write("/file", None),
        lambda: machine.write("/file", "", 644),
        lambda: machine.exchange(True, ""),
        lambda: cluster.advance(None),
        lambda: cluster.advance(""),
        lambda: cluster.fork(True),
        lambda: cluster.label({"a": None}),
    ):
        with pytest.raises(coppice.InvalidRequest):
            call()
    assert cluster.digest() == before


def test_the_command_line_reads_durations_and_numbers_or_refuses_them(local, cluster):
    [fork] = local.json("fork", cluster.id, "--paused", "--ttl=1d")
    assert (fork["expires_us"] - fork["created_us"]) / 1e6 == pytest.approx(86400, abs=60)
    assert local.run("create", "minimal", "--paused", "--machine-version", "").returncode == 2
    for command, option, value, *rest in (
        ("fork", "--ttl", "1h30"),
        ("fork", "-n", ""),
        ("fork", "-n", "true"),
        ("history", "-n", ""),
        ("fork", "-n", "-1"),
        ("exec", "-e", "NAME", "m0", "true"),
        ("drop", "--rate", ""),
    ):
        done = local.run(command, option, value, cluster.id, *rest)
        assert done.returncode == 2 and f"'{value}' is not" in done.stderr


def test_a_ready_entry_may_leave_a_process_in_the_background(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(
        'memory = "256MiB"\nready = {run = "sleep 1000 & true", timeout = "5s"}'
    )
    assert fleet.create(tmp_path, "stepped")["m0"].exec("pgrep -cx sleep").stdout == "1\n"
