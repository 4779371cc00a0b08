"""A check is a node of the graph: a test, a build or lint."""

import json
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]


@dataclass
class Check:
    name: str
    command: list[str]
    properties: dict[str, Any] = field(default_factory=dict)  # CTest's.

    def has(self, label: str) -> bool:
        return label in self.properties.get("LABELS", [])

    def add(self, key: str, *values: str) -> None:
        self.properties[key] = [*self.properties.get(key, []), *values]


def listed_in(build: Path, *selection: str) -> list[Check]:
    """With the fixtures of those that are selected."""
    listing = subprocess.check_output(["ctest", "--show-only=json-v1", *selection], cwd=build)
    checks = []
    for test in json.loads(listing)["tests"]:
        if "command" not in test:
            raise SystemExit(f"The program of {test['name']} has not been built in {build}.")
        properties = {each["name"]: each["value"] for each in test["properties"]}
        if not properties.get("DISABLED"):
            checks.append(Check(test["name"], test["command"], properties))
    if not checks:
        raise SystemExit(f"{build} has no tests.")
    return checks
