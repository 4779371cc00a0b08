"""A step of a host's wall clock decides nothing."""

import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from browser import chromium, visiting
from outages import log_of
from waiting import eventually

import coppice
from coppice.local import BUILD, LocalFleet


@pytest.fixture(scope="module")
def offset(tmp_path_factory) -> Path:
    """A file with the seconds by which the host's clock is wrong."""
    (path := tmp_path_factory.mktemp("clock") / "offset").write_text("0")
    return path


@pytest.fixture(scope="module")
def wrong_clock(offset) -> dict[str, str]:
    return {"LD_PRELOAD": str(BUILD / "test/libwrong_clock.so"), "WRONG_CLOCK": str(offset)}


@pytest.fixture(scope="module")
def local(wrong_clock) -> Iterator[LocalFleet]:
    with LocalFleet("2GiB", threads=2, env=wrong_clock) as local:
        yield local


def step(offset: Path, seconds: int) -> None:
    (draft := offset.with_name("draft")).write_text(str(int(offset.read_text()) + seconds))
    draft.replace(offset)


def test_a_list_is_oldest_first_though_the_clock_goes_back(fleet, offset):
    made = [fleet.create("minimal", paused=True)]
    for _ in range(2):
        step(offset, -60)
        made += made[0].fork(2, paused=True)
        made.append(fleet.create("minimal", paused=True))
    assert made[-1]._record.created_us < made[0]._record.created_us
    assert fleet.list() == made


def test_the_web_page_draws_forks_oldest_first_though_the_clock_goes_back(local, fleet, offset):
    base = fleet.create("minimal", paused=True)
    forks = []
    for _ in range(3):
        step(offset, -60)
        forks += [each.id for each in base.fork(1, paused=True)]
    with chromium() as page, visiting(page, local.dir):
        circles = ", ".join(f'#tree circle[data-id="{id}"]' for id in forks)
        eventually(lambda: len(page.each(circles)) == 3, "they are drawn")
        places = page.each(circles, "[e.getBoundingClientRect(), e.dataset.id]")
    places.sort(key=lambda place: (round(place[0]["y"]), place[0]["x"]))
    assert [id for _, id in places] == forks


def test_the_third_crash_quarantines_though_the_clock_leaps_between_them(wrong_clock, offset):
    env = {**wrong_clock, "COPPICE_PLANT": "fragile-console"}
    with (
        ThreadPoolExecutor() as threads,
        LocalFleet("2GiB", threads=2, env=env) as local,
        local.connect() as fleet,
    ):
        machine = fleet.create("minimal", "stepped")["m0"]
        poison = threads.submit(machine.exec, "echo crash the engine >/dev/console; sleep 1")
        crashes = 0
        while crashes <= 3 and not poison.done():
            step(offset, 7200)
            crashes = len(re.findall("the engine stopped[ :]", log_of(local, "h0")))
            time.sleep(0.02)
        assert crashes <= 3 and isinstance(poison.exception(), coppice.Quarantined)
