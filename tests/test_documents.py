"""The documents are true: their examples run, their links lead somewhere, and api.md is current.

A page's `sh` and `python` blocks run in order, in one shell, on a fleet of their own. A comment
`# -> TEXT` says that the block prints TEXT. A block below `<!-- not run: WHY -->` is passed over,
and so is one below `<!-- run with --long -->` in the short form.
"""

import os
import re
import shlex
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import pytest

from coppice.local import BUILD, LocalFleet

ROOT = Path(__file__).parents[1]
PAGES = [
    "docs/tutorial.md",
    "docs/training.md",
    "docs/writing-a-task.md",
    "docs/your-own-environment.md",
    "docs/real-clients.md",
    "docs/outside.md",
    "docs/python.md",
    "docs/cli.md",
    "docs/faults.md",
    "docs/understanding-a-rollout.md",
    "README.md",
]
BLOCK = re.compile(r"^(<!-- (?:not )?run[^\n]+\n)?```(\w*)\n(.*?)^```$", re.DOTALL | re.MULTILINE)
NEXT_BLOCK = "=== the next block ==="


class Example(NamedTuple):
    language: str
    code: str

    def as_shell(self) -> str:
        return self.code if self.language == "sh" else f"python -B -c {shlex.quote(self.code)}\n"


def examples(page: str, long: bool) -> list[Example]:
    """In the short form, groups of 48 are groups of 3."""
    return [
        Example(language, code if long else re.sub(r"\b48\b", "3", code))
        for note, language, code in BLOCK.findall((ROOT / page).read_text())
        if language in ("sh", "python") and (not note or (long and "with --long" in note))
    ]


def fetch(what: str) -> str:
    return subprocess.check_output(ROOT / f"scripts/fetch-{what}", text=True).strip()


def gymnasium_folder() -> str | None:
    """It is optional, and Debian's may be out of reach, or too new for this Python."""
    with suppress(subprocess.CalledProcessError):
        folder = fetch("gymnasium")
        subprocess.run([sys.executable, "-Bc", "import gymnasium"], cwd=folder, check=True)
        return folder
    return None


def run(script: str, folder: Path, env: dict[str, str]) -> tuple[int, str]:
    """Its output goes to a file, since what it leaves in the background would hold a pipe open."""
    (folder / "build").symlink_to(BUILD)
    with open(folder / "output", "w+", errors="replace") as output:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script],
            cwd=folder,
            env=env,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        try:
            shell.wait()
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
        output.seek(0)
        return shell.returncode, output.read()


@pytest.mark.parametrize("page", PAGES)
def test_examples_run(page, long, tmp_path):
    blocks = examples(page, long)
    env = {
        # None of the user's settings comes between, and no client gives up on a slow machine.
        **{name: it for name, it in os.environ.items() if not name.startswith(("DOCKER", "ETCD"))},
        "PATH": f"{BUILD}/bin:{os.environ['PATH']}",
        "no_proxy": "127.0.0.1",
        "DOCKER_CONFIG": str(tmp_path),
        **{f"ETCDCTL_{kind}_TIMEOUT": "10m" for kind in ("DIAL", "COMMAND", "KEEPALIVE")},
    }
    if any(re.search("docker -H|-- docker", block.code) for block in blocks):
        env["PATH"] += f":{Path(fetch('docker-client')).parent}"
    if needy := [block for block in blocks if "import gymnasium" in block.code]:
        if folder := gymnasium_folder():
            env["PYTHONPATH"] = f"{folder}:{os.environ['PYTHONPATH']}"
        else:
            blocks = [block for block in blocks if block not in needy]
    assert blocks

    with LocalFleet(memory="16GiB") as local:
        run_examples(blocks, local, tmp_path, env)


def run_examples(
    blocks: list[Example], local: LocalFleet, folder: Path, env: dict[str, str]
) -> None:
    script = f"echo {NEXT_BLOCK}\n".join(block.as_shell() for block in blocks)
    exit_code, output = run(script, folder, {**env, "COPPICE_DIR": str(local.dir)})
    print(output)
    outputs = output.split(NEXT_BLOCK)
    assert exit_code == 0, f"this failed:\n{blocks[len(outputs) - 1].code}"
    for block, printed in zip(blocks, outputs, strict=True):
        expected = re.findall(r"# -> (.*)", block.code)
        assert re.search(".*".join(map(re.escape, expected)), printed, re.DOTALL), block.code


def prose(page: Path) -> str:
    return BLOCK.sub("", page.read_text())


def anchors(page: Path) -> list[str]:
    """As GitHub makes them."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_lead_somewhere():
    folders = [each for each in ROOT.iterdir() if not each.name.startswith((".", "build"))]
    pages = [*ROOT.glob("*.md"), *(page for each in folders for page in each.glob("**/*.md"))]
    assert ROOT / "docs/tutorial.md" in pages
    broken = []
    for page in pages:
        text = re.sub(r"`[^`\n]*`", "code", prose(page))
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
            path, _, anchor = link.partition("#")
            target = page.parent / (path or page.name)
            is_page = target.suffix == ".md"
            if not target.exists() or (anchor and is_page and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {link}")
    assert broken == []


def test_the_api_reference_is_current():
    made = subprocess.check_output(
        [sys.executable, "-B", ROOT / "scripts/api-reference"], text=True
    )
    assert made == (ROOT / "docs/api.md").read_text(), "run `make docs`"
