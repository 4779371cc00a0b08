"""A check is a node of the graph: a test, a boot, a build or lint."""

import json
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]


@dataclass
class Check:
    name: str
    command: list[str]
    labels: Sequence[str] = ()
    least_cores: int = 1
    provides: Sequence[str] = ()  # Fixtures, by name.
    requires: Sequence[str] = ()
    env: Sequence[str] = ()  # Arguments of `cmake -E env`.
    folder: Path = ROOT
    timeout_s: int = 0  # For none.


def from_ctest(name: str, command: list[str], properties: dict[str, Any]) -> Check:
    env = properties.pop("ENVIRONMENT", [])
    for change in properties.pop("ENVIRONMENT_MODIFICATION", []):
        env += ["--modify", change]
    check = Check(
        name,
        command,
        env=env,
        labels=properties.pop("LABELS", ()),
        least_cores=properties.pop("PROCESSORS", 1),
        provides=properties.pop("FIXTURES_SETUP", ()),
        requires=properties.pop("FIXTURES_REQUIRED", ()),
        folder=Path(properties.pop("WORKING_DIRECTORY")),
        timeout_s=int(properties.pop("TIMEOUT", 0)),
    )
    if check.requires:
        properties.pop("DEPENDS", None)  # CTest derives it from the fixtures.
    if properties:
        raise SystemExit(f"{name} has properties that scripts/suite does not know: {properties}")
    return check


def listed_in(build: Path, *selection: str) -> list[Check]:
    listing = subprocess.check_output(["ctest", "--show-only=json-v1", *selection], cwd=build)
    checks = []
    for test in json.loads(listing)["tests"]:
        if "command" not in test:
            raise SystemExit(f"The program of {test['name']} has not been built in {build}.")
        properties = {each["name"]: each["value"] for each in test["properties"]}
        if not properties.get("DISABLED"):
            checks.append(from_ctest(test["name"], test["command"], properties))
    if not checks:
        raise SystemExit(f"{build} has no tests.")
    return checks
