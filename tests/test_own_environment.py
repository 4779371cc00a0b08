"""Making an environment of one's own, as docs/your-own-environment.md tells it."""

import fcntl
import gzip
import hashlib
import io
import json
import os
import re
import shutil
import subprocess
import tarfile
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from command import output

import coppice
from coppice.local import PROGRAM, LocalFleet

ENVIRONMENTS = Path(__file__).parents[1] / "environments"


@pytest.fixture(scope="module")
def cache(tmp_path_factory) -> Iterator[Path]:
    """It shares the user's images, but nothing has been booted in it."""
    home = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    users = Path(os.environ.get("COPPICE_CACHE") or home / "coppice").absolute()
    folder = tmp_path_factory.mktemp("cache")
    for name in "apt", "apt-amd64", "images", "roots":
        (users / name).mkdir(parents=True, exist_ok=True)
        (folder / name).symlink_to(users / name)
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def local(cache) -> Iterator[LocalFleet]:
    with LocalFleet("8GiB", env={"COPPICE_CACHE": str(cache)}) as local:
        yield local


def test_what_init_writes_works_and_so_do_its_comments(local, fleet, tmp_path):
    folder = tmp_path / "mine"
    assert f"coppice create {folder}" in output(local, "init", folder)
    assert "already" in local.run("init", folder).stderr
    cluster = output(local, "create", folder).strip()
    assert output(local, "exec", cluster, "client", "--", "curl -s server") == "Hello from server\n"
    assert output(local, "exec", cluster, "client", "--", "uname -m") == "x86_64\n"

    file = folder / "environment.toml"
    file.write_text(re.sub(r"(?m)^#(?=\S)", "", file.read_text()))
    (folder / "site").mkdir()
    (folder / "alpine.tar").write_bytes(docker_archive(b"", "arm64"))
    refusal = local.run("create", folder).stderr
    assert re.search(r"mine/environment.toml:\d+: alpine.tar: saved:1 is for linux/arm64", refusal)
    assert "--platform linux/amd64" in refusal

    output(local, "init", tmp_path / "copy", "--from=swarm")
    assert (tmp_path / "copy/files/opt/setup/make-images").exists()


def test_a_faster_cpu_works_sooner_keeps_time_and_survives_an_export(fleet, tmp_path):
    def create(speed: str, **options) -> coppice.Cluster:
        (tmp_path / speed).mkdir(exist_ok=True)
        (tmp_path / speed / "environment.toml").write_text(f'cpu_speed = "{speed}"')
        return fleet.create(tmp_path / speed, clock="stepped", **options)

    def seconds(cluster: coppice.Cluster, script: str) -> float:
        start_ns = cluster.clock_ns()["m0"]
        cluster["m0"].exec(script).check()
        return (cluster.clock_ns()["m0"] - start_ns) / 1e9

    slow, fast = create("1GHz"), create("4GHz")
    work = "perl -e '1 for 1..1e6'"
    assert seconds(slow, work) / seconds(fast, work) == pytest.approx(4, rel=0.05)
    assert seconds(fast, "sleep 2") == pytest.approx(2, rel=0.01)

    fast.export(tmp_path / "export")
    imported = fleet.import_(tmp_path / "export", clock="stepped")
    assert seconds(imported, work) == seconds(fast, work)
    assert imported.digest() == fast.digest()

    with pytest.raises(coppice.Error, match="needs machine version 4"):
        create("4GHz", machine_version=3)


def test_an_edit_reruns_only_what_follows_it_and_changes_no_byte(fleet, cache, tmp_path):
    (tmp_path / "data").write_text("one")

    def create(*commands: str) -> tuple[list[str], coppice.Cluster | None]:
        (tmp_path / "environment.toml").write_text(
            f'machines = 2\nmemory = "256MiB"\nsetup = {json.dumps(commands)}\n'
            'files = {from = "data", to = "/root/data"}'
        )
        lines: list[str] = []
        try:
            cluster = fleet.create(tmp_path, paused=True, progress=lines.append)
        except coppice.BadEnvironment:
            cluster = None
        return [line for line in lines if line in ("boot", "copy data", *commands)], cluster

    noise, ping = "head -c 99 /dev/urandom >>data", "ping -i0.01 m1 >pings &"
    assert create(noise, ping, "false") == (["boot", "copy data", noise, ping, "false"], None)
    assert create(noise, ping, "sleep 1")[0] == ["sleep 1"]
    assert create(noise, ping, "sleep 1", "sync")[0] == ["sync"]
    (tmp_path / "data").write_text("two")
    assert create(noise, ping, "true")[0] == ["copy data", noise, ping, "true"]
    ran, resumed = create(noise, ping, "sleep 2")
    assert ran == ["sleep 2"] and resumed

    # A stage that is damaged is no worse than one that is missing.
    for file in cache.glob("environments/*/store/*"):
        os.truncate(file, file.stat().st_size // 2)
    with LocalFleet("4GiB", env={"COPPICE_CACHE": str(cache)}) as other, other.connect() as fleet:
        ran, afresh = create(noise, ping, "sleep 2")
        assert ran[0] == "boot" and afresh
        assert afresh.digest() == resumed.digest()


def test_edits_share_their_pages_and_evict_earlier_edits_but_not_their_base(fleet, cache, tmp_path):
    def create(word: str, on=fleet) -> list[str]:
        run = f"(echo {word}; head -c 30M /dev/urandom) >noise"  # Its length shifts each page.
        (tmp_path / "environment.toml").write_text(
            f'base = "minimal"\nsetup = {{on = "m0", name = "edit", run = "{run}"}}'
        )
        lines: list[str] = []
        on.create(tmp_path, paused=True, progress=lines.append).prune()
        return [line for line in lines if line in ("boot", "edit")]

    def cached_mib() -> int:
        return sum(file.stat().st_size for file in cache.glob("environments/*/store/*")) >> 20

    def cached(environment) -> Path:
        env = os.environ | {"COPPICE_CACHE": str(cache)}
        said = subprocess.check_output([PROGRAM, "cached", environment], env=env, text=True)
        return Path(said.strip())

    shutil.rmtree(cache / "environments", ignore_errors=True)
    fleet.create("minimal", paused=True)
    assert create("one") == ["edit"]
    before_mib = cached_mib()
    assert create("second") == create("the third") == ["edit"]
    assert 60 <= cached_mib() - before_mib < 100

    # Another fleet's boot, which nobody may delete, takes the cache 10 MiB over its size.
    (other := cache / "environments/other.draft/store").mkdir(parents=True)
    with open(other / "pack", "w") as pack, open(cache / "environments/other.lock", "w") as lock:
        pack.truncate((8192 + 10 - cached_mib()) << 20)
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert create("and a fourth") == ["edit"]
        assert cached_mib() < 8192 + 10
    shutil.rmtree(other.parent)
    assert cached("minimal").exists()
    with LocalFleet("4GiB", env={"COPPICE_CACHE": str(cache)}) as new, new.connect() as fresh:
        assert create("the third", fresh) == []
        assert create("one", fresh) == ["edit"]
        # What `cached` names needs nothing else.
        assert create("and a fourth") == []
        whole = cached(tmp_path)
        for folder in cache.glob("environments/*/store"):
            if folder.parent != whole:
                shutil.rmtree(folder.parent)
        assert create("and a fourth", fresh) == []


def tar_of(files: dict[str, bytes]) -> bytes:
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        for name, content in files.items():
            entry = tarfile.TarInfo(name)
            entry.size, entry.mode = len(content), 0o755
            tar.addfile(entry, io.BytesIO(content))
    return archive.getvalue()


def config_of(layer: bytes, architecture: str) -> bytes:
    root = {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}
    return json.dumps({"os": "linux", "architecture": architecture, "rootfs": root}).encode()


def docker_archive(layer: bytes, architecture: str) -> bytes:
    manifest = [{"Config": "config.json", "RepoTags": ["saved:1"], "Layers": ["layer.tar"]}]
    files = {"config.json": config_of(layer, architecture), "layer.tar": layer}
    return tar_of({**files, "manifest.json": json.dumps(manifest).encode()})


def oci_archive(layers: dict[str, bytes]) -> bytes:
    """One image for several architectures, as `docker buildx --output type=oci` writes it."""
    files = {"oci-layout": b'{"imageLayoutVersion": "1.0.0"}'}

    def add(kind: str, content: object) -> dict[str, object]:
        data = content if isinstance(content, bytes) else json.dumps(content).encode()
        files[f"blobs/sha256/{(digest := hashlib.sha256(data).hexdigest())}"] = data
        kind = f"application/vnd.oci.image.{kind}"
        return {"mediaType": kind, "digest": f"sha256:{digest}", "size": len(data)}

    manifests = []
    for architecture, layer in layers.items():
        config = add("config.v1+json", config_of(layer, architecture))
        packed = add("layer.v1.tar+gzip", gzip.compress(layer))
        manifests.append(add("manifest.v1+json", {"config": config, "layers": [packed]}))
    index = add("index.v1+json", {"manifests": manifests})
    index["annotations"] = {"org.opencontainers.image.ref.name": "2"}
    return tar_of({**files, "index.json": json.dumps({"manifests": [index]}).encode()})


def test_images_from_docker_save_and_oci_archives_run(fleet, tmp_path):
    # With the swarm's packages, no new disk image has to be built.
    packages = tomllib.loads((ENVIRONMENTS / "swarm/environment.toml").read_text())["packages"]
    file = tmp_path / "environment.toml"
    file.write_text(f'memory = "1GiB"\npackages = {json.dumps(packages)}\n')
    busybox = fleet.create(tmp_path)["m0"].read("/usr/bin/busybox")

    def layer(word: str) -> bytes:
        return tar_of({"cat": busybox, "word": word.encode()})

    (tmp_path / "saved.tar.gz").write_bytes(
        gzip.compress(docker_archive(layer("saved"), "riscv64"))
    )
    platforms = {name: layer(name) for name in ("amd64", "riscv64", "arm64")}
    (tmp_path / "built.oci.tar").write_bytes(oci_archive(platforms))
    images = '["saved.tar.gz", "built.oci.tar", {from = "saved.tar.gz", name = "renamed"}]'
    file.write_text(f"{file.read_text()}images = {images}")

    machine = fleet.create(tmp_path, "stepped")["m0"]
    for image, word in {"saved:1": "saved", "built:2": "riscv64", "renamed": "saved"}.items():
        assert machine.exec(f"docker run --network none {image} /cat /word").check().stdout == word
