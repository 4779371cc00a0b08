"""The frameworks that the adapters serve, each in a virtual environment of its own."""

import os
import subprocess
import tomllib
from collections.abc import Callable
from pathlib import Path

import pytest
from skips import skip_outside_ci

from coppice.local import BUILD

ROOT = Path(__file__).parents[1]
OFFLINE = ["DO_NOT_TRACK", "HF_HUB_OFFLINE", "HF_HUB_DISABLE_TELEMETRY", "TRL_EXPERIMENTAL_SILENCE"]


class Extra:
    """Runs the programs of a virtual environment, in which this build's package can be imported."""

    def __init__(self, folder: Path, fleet_folder: Path, scratch: Path) -> None:
        # What pip would make of the entry points.
        project = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
        (info := scratch / "coppice_client-0.dist-info").mkdir()
        (info / "METADATA").write_text("Name: coppice-client\nVersion: 0\n")
        (info / "entry_points.txt").write_text(
            "".join(
                f"[{group}]\n{name} = {target}\n"
                for group, points in project["entry-points"].items()
                for name, target in points.items()
            )
        )
        (scratch / "site-packages").symlink_to(BUILD / "python")  # Inspect goes by that name.
        self.scratch = scratch
        self._env = {
            **os.environ,
            **dict.fromkeys(OFFLINE, "1"),
            "COPPICE_DIR": str(fleet_folder),
            "GRADIO_ANALYTICS_ENABLED": "False",
            "HARBOR_TELEMETRY": "off",
            "LITELLM_LOCAL_MODEL_COST_MAP": "True",
            "OPENAI_API_KEY": "none",
            "PATH": f"{folder}/bin:{os.environ['PATH']}:{BUILD}/bin",
            "PYTHONDONTWRITEBYTECODE": "",
            "PYTHONPATH": f"{scratch}/site-packages:{scratch}:{ROOT}/tests/seeded",
            "PYTHONPYCACHEPREFIX": f"{folder}/bytecode",
            "XDG_DATA_HOME": str(scratch),
        }

    def start(self, *words: object, **options) -> subprocess.Popen:
        return subprocess.Popen([*map(str, words)], env=self._env, cwd=self.scratch, **options)

    def run(self, *words: object, check: bool = True) -> str:
        process = self.start(*words, stdout=subprocess.PIPE, text=True)
        said = process.communicate()[0]
        assert process.returncode == 0 or not check, said
        return said


@pytest.fixture
def extra(local, tmp_path) -> Callable[..., Extra]:
    def install(*names: str) -> Extra:
        if folder := os.environ.get(f"COPPICE_{names[0].upper()}_ENVIRONMENT"):
            return Extra(Path(folder), local.dir, tmp_path)
        fetched = subprocess.run([ROOT / "scripts/fetch-extra", *names], stdout=subprocess.PIPE)
        if fetched.returncode != 0:
            skip_outside_ci(f"cannot install {names[0]}")
        return Extra(Path(fetched.stdout.decode().strip()), local.dir, tmp_path)

    return install
