"""Derives every random choice of a test from the run's seed and the test's name."""

import os
import random
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from seeded import sitecustomize

DRAWS = pytest.StashKey[Path]()


def pytest_addoption(parser: pytest.Parser) -> None:
    # Each worker parses the options again, and must draw no seed of its own.
    seed = os.environ.setdefault("COPPICE_SEED", str(random.getrandbits(32)))
    parser.addoption("--seed", type=int, default=int(seed), help="for random choices")


def pytest_report_header(config: pytest.Config) -> str:
    return f"repeat with --seed={config.getoption('seed')}"


def pytest_configure(config: pytest.Config) -> None:
    descriptor, path = tempfile.mkstemp(prefix="task-seeds-")
    os.close(descriptor)
    config.stash[DRAWS] = Path(path)
    config.add_cleanup(Path(path).unlink)
    os.environ["COPPICE_TEST_DRAWS"] = path
    folders = os.environ.get("PYTHONPATH"), os.path.dirname(sitecustomize.__file__)
    os.environ["PYTHONPATH"] = ":".join(filter(None, folders))


def source_for(name: str, config: pytest.Config) -> str:
    return f"{config.getoption('seed')} {name}"


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    source = source_for(item.name, item.config)
    item.config.stash[DRAWS].write_text(f"{source}\n")
    random.seed(f"{source} globally")


@pytest.hookimpl(hookwrapper=True)
def pytest_fixture_setup(fixturedef, request: pytest.FixtureRequest) -> Iterator[None]:
    """What a shared fixture draws must not depend on which test needs it first."""
    if fixturedef.scope == "function":
        yield
        return
    draws = request.config.stash[DRAWS]
    of_test = draws.read_text()
    name = f"{fixturedef.argname} {getattr(request, 'param_index', 0)}"
    draws.write_text(f"{source_for(name, request.config)}\n")
    yield
    draws.write_text(of_test)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item):
    """Draws that were made at once may come in another order next time, so it lists them."""
    report = (yield).get_result()
    if report.failed and (seeds := item.config.stash[DRAWS].read_text().splitlines()[1:]):
        report.sections.append(("seeds drawn for tasks", " ".join(seeds)))


@pytest.fixture
def rng(request: pytest.FixtureRequest) -> random.Random:
    return random.Random(source_for(request.node.name, request.config))
