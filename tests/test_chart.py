"""The Helm chart renders pods that fit the manual's commands. No Kubernetes runs here."""

import re
import subprocess
from pathlib import Path

import yaml

from coppice.local import PROGRAM

ROOT = Path(__file__).parents[1]
CHART = ROOT / "deploy/helm/coppice"
RENDER = ["helm", "template", "--namespace=lab", "coppice", str(CHART)]


def test_the_pods_have_the_manuals_addresses_and_known_options(project_tools, tmp_path):
    values = "--set=image=registry.example/coppice:1,hosts.options={--outside=public}"
    subprocess.run(["helm", "lint", "--strict", "--quiet", CHART, values], check=True)
    objects = list(yaml.safe_load_all(subprocess.check_output([*RENDER, values])))
    sets = [each for each in objects if each["kind"] == "StatefulSet"]
    services = {each["metadata"]["name"]: each for each in objects if each["kind"] == "Service"}

    manual = (ROOT / "docs/helm.md").read_text()
    [step] = re.findall(r"hosts=.*?init-fleet.*?\n", manual, re.DOTALL)
    env = {"PATH": f"{PROGRAM.parent}:/usr/bin"}
    subprocess.run(["bash", "-ec", step], cwd=tmp_path, env=env, check=True)

    for stateful, listing in zip(sets, ["etcd-endpoints", "endpoints"], strict=True):
        name, spec = stateful["metadata"]["name"], stateful["spec"]
        selector = services[spec["serviceName"]]["spec"]["selector"]
        assert selector == spec["template"]["metadata"]["labels"]
        [container] = spec["template"]["spec"]["containers"]
        command, *words = container["args"]
        options = dict(word.split("=", 1) for word in words)
        usage = subprocess.check_output([PROGRAM, command, "--help"], text=True)
        assert set(options) <= set(re.findall(r"--[a-z-]+", usage)) - {"--found"}
        pods = [f"{name}-{number}" for number in range(spec["replicas"])]
        addresses = [options["--advertise"].replace("$(POD)", pod) for pod in pods]
        assert addresses == (tmp_path / "fleet" / listing).read_text().split()


def test_the_image_must_be_named(project_tools):
    assert "Set `image`" in subprocess.run(RENDER, capture_output=True, text=True).stderr
