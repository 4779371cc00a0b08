"""A real registry on loopback, which wants a password, and a user whose tools know no other."""

import base64
import json
import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from waiting import eventually

PASSWORD = "correct-horse"
# The password's bcrypt hash, which is the only kind that the registry takes.
ACCOUNTS = "user:$2b$04$U5kd6dvloPAMG/m8xHmyrumxs20Wz7vExweuH83.U3tbHWYHhtbs.\n"
TOOLS = Path(__file__).parents[1] / "scripts/fetch-project-tools"
BUSYBOX = "/bin/busybox"


def lay_out_busybox(root: Path) -> None:
    for name in "bin", "dev", "proc", "run", "sys":
        (root / name).mkdir(parents=True)
    write(root / "etc", dict.fromkeys(["hostname", "hosts", "resolv.conf"], ""))
    shutil.copy2(BUSYBOX, root / "bin")
    for name in {*subprocess.check_output([BUSYBOX, "--list"], text=True).split()} - {"busybox"}:
        (root / "bin" / name).symlink_to(BUSYBOX)


@dataclass
class Registry:
    address: str
    home: Path

    @property
    def context(self) -> Path:
        """What `push` may copy."""
        return self.home / "pushed"

    def push(self, name: str, instructions: str = "") -> str:
        """Builds an image of BusyBox and these instructions, and returns its digest.

        They must have no RUN. For that, buildah seals a copy of itself in memory, which a busy
        kernel sometimes refuses.
        """
        assert not re.search("^RUN", instructions, re.MULTILINE)
        if not ((context := self.context) / "busybox").exists():
            lay_out_busybox(context / "busybox")
        (context / "Dockerfile").write_text(f"FROM scratch\nCOPY busybox /\n{instructions}")
        subprocess.run(["buildah", "build", "-q", "--format=docker", "-tnew", context], check=True)
        digest, target = self.home / "digest", f"docker://{self.address}/{name}"
        subprocess.run(["buildah", "push", "-q", "--digestfile", digest, "new", target], check=True)
        return digest.read_text()

    def recompress(self, name: str, copy: str, compression: str) -> None:
        """Pushes a copy of an image, in OCI's format with layers of that compression."""
        folder = f"oci:{self.home}/recompressed"  # A registry would keep the layers that it has.
        copying = ["skopeo", "copy", "--quiet"]
        source = f"docker://{self.address}/{name}"
        subprocess.run([*copying, "--format=oci", source, f"{folder}-first"], check=True)
        how = ["--dest-compress", f"--dest-compress-format={compression}"]
        subprocess.run([*copying, *how, f"{folder}-first", folder], check=True)
        subprocess.run(
            [*copying, "--preserve-digests", folder, f"docker://{self.address}/{copy}"], check=True
        )
        assert all(
            each["mediaType"].endswith(compression) for each in self.manifest(copy)["layers"]
        )

    def manifest(self, name: str) -> dict:
        asking = ["skopeo", "inspect", "--raw", f"docker://{self.address}/{name}"]
        return json.loads(subprocess.check_output(asking))

    def push_index(self, name: str, variants: list[str]) -> None:
        """An index of amd64 images, each with its variant as a label."""
        subprocess.run(["buildah", "manifest", "create", "index"], check=True)
        for variant in variants:
            self.push(f"{name}-{variant}", f'LABEL variant="{variant}"')
            image = f"docker://{self.address}/{name}-{variant}"
            subprocess.run(
                ["buildah", "manifest", "add", f"--variant={variant}", "index", image], check=True
            )
        target = f"docker://{self.address}/{name}"
        subprocess.run(["buildah", "manifest", "push", "-q", "--all", "index", target], check=True)

    def log_in(self, password: str) -> None:
        """Writes what `docker login` would."""
        secret = base64.b64encode(f"user:{password}".encode()).decode()
        write(
            self.home,
            {".docker/config.json": json.dumps({"auths": {self.address: {"auth": secret}}})},
        )

    def request_count(self) -> int:
        return (self.home / "log").read_text().count(' HTTP/1.1" ')


def write(folder: Path, files: dict[str, str]) -> None:
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(content)


@pytest.fixture
def project_tools(monkeypatch) -> None:
    folder = subprocess.check_output(TOOLS, text=True).strip()
    monkeypatch.setenv("PATH", folder, prepend=os.pathsep)


@pytest.fixture
def registry(project_tools, tmp_path, monkeypatch) -> Iterator[Registry]:
    home = tmp_path / "home"
    settings = {
        "version": "0.1",
        "http": {"addr": "127.0.0.1:0"},
        "storage": {"filesystem": {"rootdirectory": f"{home}/registry"}},
        "auth": {"htpasswd": {"realm": "test", "path": f"{home}/accounts"}},
    }
    write(home, {"accounts": ACCOUNTS, "registry.yml": json.dumps(settings)})
    with open(home / "log", "w") as log:
        server = subprocess.Popen(
            ["docker-registry", "serve", home / "registry.yml"], stdout=log, stderr=log
        )
    try:
        [address] = eventually(
            lambda: re.findall(r"listening on ([\d.:]+)", (home / "log").read_text()), "it listens"
        )
        # Docker's registry is ours too, so a short name reaches nothing outside this machine.
        registries = "".join(
            f'[[registry]]\nprefix = "{name}"\nlocation = "{address}"\ninsecure = true\n'
            for name in ("docker.io", address)
        )
        # With vfs and chroot, buildah needs no cgroup, and mounts nothing that others could see.
        storage = (
            f'[storage]\ndriver = "vfs"\ngraphroot = "{home}/layers"\nrunroot = "{home}/run"\n'
        )
        write(home / ".config/containers", {"registries.conf": registries, "storage.conf": storage})
        monkeypatch.setenv(
            "XDG_CACHE_HOME", os.environ.get("XDG_CACHE_HOME") or f"{Path.home()}/.cache"
        )
        monkeypatch.setenv("HOME", str(home))
        monkeypatch.setenv(
            "CONTAINERS_REGISTRIES_CONF", f"{home}/.config/containers/registries.conf"
        )
        monkeypatch.setenv("CONTAINERS_STORAGE_CONF", f"{home}/.config/containers/storage.conf")
        monkeypatch.setenv("BUILDAH_ISOLATION", "chroot")
        for name in "DOCKER_CONFIG", "REGISTRY_AUTH_FILE", "XDG_CONFIG_HOME", "COPPICE_ARCH":
            monkeypatch.delenv(name, raising=False)
        registry = Registry(address, home)
        registry.log_in(PASSWORD)
        yield registry
    finally:
        server.kill()
        server.wait()
