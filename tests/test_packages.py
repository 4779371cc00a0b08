"""The packages of `make test` can be installed after those of `make demo`."""

import re
import subprocess
from pathlib import Path

import pytest

LISTED = (Path(__file__).parents[1] / "scripts/packages.txt").read_text()


def plan(listing: str, status: Path) -> dict[str, str]:
    """The versions that apt would install on a system with that dpkg status. Nothing is changed."""
    names = [line for line in listing.splitlines() if line and not line.startswith("#")]
    command = ["apt-get", "install", "--simulate", "--no-install-recommends", *names]
    command += [f"-oDir::State::Status={status}", "-oDir::Cache::pkgcache="]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return dict(re.findall(r"^Inst (\S+) \((\S+)", done.stdout, re.MULTILINE))


def test_the_checks_packages_can_follow_the_products(tmp_path):
    if not subprocess.check_output(["apt-get", "indextargets"]):
        pytest.skip("apt has no lists of packages. Run `apt-get update`")
    status = tmp_path / "status"
    status.touch()
    product = plan(LISTED.partition("# Tests and checks")[0], status)
    show = ["apt-cache", "show", *(f"{name}={version}" for name, version in product.items())]
    records = subprocess.check_output(show, text=True).strip().split("\n\n")
    status.write_text("".join(f"{record}\nStatus: install ok installed\n\n" for record in records))
    assert "python3-matplotlib" in plan(LISTED, status)
