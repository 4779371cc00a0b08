"""The gateway for E2B's API, used through E2B's own SDK. The cases are in adapters/e2b_*.py."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from extras import Extra
from test_harbor import install
from test_own_environment import cache  # noqa: F401
from web_server import Handler, WebServer

from coppice.local import LocalFleet

PROGRAMS = Path(__file__).parent / "adapters"


def answer(call: Handler) -> None:
    is_down = call.heard.headers["x-forwarded-host"] == "down.test"
    call.reply(call.path.encode(), 503 if is_down else 200)


@pytest.fixture(scope="module")
def local(cache) -> Iterator[LocalFleet]:  # noqa: F811
    with WebServer(answer) as mirror:
        reach, env = [f"*.test={mirror.address}"], {"COPPICE_CACHE": str(cache)}
        env["COPPICE_TIMINGS"] = "outside_patience=1"
        with LocalFleet("8GiB", outside=reach, env=env) as local:
            yield local


def run_cases(sdk: Extra, name: str) -> None:
    options = "-q", "-c", os.devnull, "-p", "no:cacheprovider", "--noconftest", "--tb=short"
    sdk.run("python", "-m", "pytest", *options, PROGRAMS / name)


def test_sandboxes_of_an_environment(extra, fleet):
    run_cases(extra("e2b", "e2b", "pytest"), "e2b_sandboxes.py")


def test_sandboxes_of_an_image(extra, fleet, registry, monkeypatch):
    root = registry.context / "environment/root"
    (root / "etc").mkdir(parents=True)
    (root / "etc/passwd").write_text("root:x:0:0::/root:/bin/bash\n")
    (root / "link").symlink_to("/app")
    install(registry.context, "/bin/bash")
    steps = "COPY environment/root /\nENV KIND=image\nWORKDIR /app\n"
    registry.push("team/task:1", steps)
    monkeypatch.setenv("TEST_IMAGE", f"{registry.address}/team/task:1")
    run_cases(extra("e2b", "e2b", "pytest"), "e2b_images.py")


def test_it_does_not_start_without_a_key(extra, monkeypatch):
    monkeypatch.setenv("E2B_API_KEY", "short")
    words = "python", "-m", "coppice.adapters.e2b", "--port=0"
    with extra("e2b", "e2b", "pytest").start(*words, stderr=subprocess.PIPE, text=True) as gateway:
        assert "set E2B_API_KEY" in gateway.communicate()[1] and gateway.returncode == 2
