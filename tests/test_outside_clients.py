"""Real clients reach the outside unchanged, from machines, containers and pods."""

import gzip
import hashlib
import io
import json
import os
import subprocess
import tarfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from web_server import MODEL, Handler, WebServer

from coppice import Answer
from coppice.local import LocalFleet

OUTSIDE = '[outside]\nallow = ["*.test"]\n'
IMAGE = "registry.test/tool:amd64"
# It has the machine's programs, and none of its settings.
CALL = f"curl -fsS {MODEL}/a && python3 -c 'import urllib.request as r; r.urlopen(\"{MODEL}/b\")'"
FILES: dict[str, tuple[str, bytes]] = {}  # By path: a content type and a body.
REPOSITORIES: dict[str, Path] = {}  # Likewise.


def answer_as_git(call: Handler, repository: Path) -> None:
    is_listing, heard = call.heard.method == "GET", call.heard
    is_packed = heard.headers.get("content-encoding") == "gzip"
    said = subprocess.check_output(
        ["git", "upload-pack", "--stateless-rpc", *["--advertise-refs"] * is_listing, repository],
        input=gzip.decompress(heard.body) if is_packed else heard.body,
        env={**os.environ, "GIT_PROTOCOL": heard.headers["git-protocol"]},
    )
    kind = "advertisement" if is_listing else "result"
    call.reply(said, content_type=f"application/x-git-upload-pack-{kind}")


def answer(call: Handler) -> None:
    if repository := REPOSITORIES.get("/" + call.path.split("/")[1]):
        return answer_as_git(call, repository)
    is_registry = call.heard.headers["x-forwarded-host"] == "registry.test"
    if is_registry and call.heard.headers.get("authorization") != "Bearer t":
        return call.reply(status=401, www_authenticate='Bearer realm="https://auth.test/token"')
    if is_registry and "/blobs/" in call.path:
        return call.reply(status=307, location=f"https://cdn.test{call.path}?signature=1")
    if (path := call.path.partition("?")[0]) not in FILES:
        return call.reply(status=404)
    kind, body = FILES[path]
    call.reply(body, content_type=kind, docker_content_digest=digest_of(body))


def digest_of(body: bytes) -> str:
    return "sha256:" + hashlib.sha256(body).hexdigest()


def publish_image(architecture: str = "amd64") -> None:
    def publish(folder: str, kind: str, body: bytes) -> dict[str, object]:
        kind = f"application/vnd.oci.image.{kind}"
        FILES[f"/v2/tool/{folder}/{digest_of(body)}"] = kind, body
        return {"mediaType": kind, "digest": digest_of(body), "size": len(body)}

    with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w") as archive:
        for name in ("bin", "lib", "lib64"):
            link = tarfile.TarInfo(name)
            link.type, link.linkname = tarfile.SYMTYPE, f"usr/{name}"
            archive.addfile(link)
    root = {"type": "layers", "diff_ids": [digest_of(layer.getvalue())]}
    settings = {"architecture": architecture, "os": "linux", "config": {}, "rootfs": root}
    manifest = {
        "schemaVersion": 2,
        "mediaType": "application/vnd.oci.image.manifest.v1+json",
        "config": publish("blobs", "config.v1+json", json.dumps(settings).encode()),
        "layers": [publish("blobs", "layer.v1.tar", layer.getvalue())],
    }
    listed = publish("manifests", "manifest.v1+json", json.dumps(manifest).encode())
    FILES[f"/v2/tool/manifests/{architecture}"] = FILES[f"/v2/tool/manifests/{listed['digest']}"]
    FILES["/v2/"] = "application/json", b"{}"
    FILES["/token"] = "application/json", b'{"token": "t"}'


def publish_deb(folder: Path) -> None:
    (folder / "tool/DEBIAN").mkdir(parents=True)
    control = "Package: tool\nVersion: 1\nArchitecture: all\nMaintainer: a\nDescription: b\n"
    (folder / "tool/DEBIAN/control").write_text(control)
    subprocess.run(["dpkg-deb", "-b", folder / "tool"], check=True, capture_output=True)
    deb = (folder / "tool.deb").read_bytes()
    index = (
        f"{control}Filename: tool.deb\nSize: {len(deb)}\nSHA256: {digest_of(deb)[7:]}\n".encode()
    )
    # By the guest's clock, this was released in the future.
    release = f"Date: Fri, 01 Jan 2100 00:00:00 UTC\nSHA256:\n {digest_of(index)[7:]} {len(index)}"
    FILES["/debs/tool.deb"] = "text/plain", deb
    FILES["/debs/Packages"] = "text/plain", index
    FILES["/debs/Release"] = "text/plain", f"{release} Packages\n".encode()


def publish_wheel() -> None:
    with zipfile.ZipFile(wheel := io.BytesIO(), "w") as archive:
        archive.writestr("tool.py", "print('installed')")
        archive.writestr(
            "tool-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: tool\nVersion: 1"
        )
        archive.writestr("tool-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true")
        archive.writestr("tool-1.dist-info/RECORD", "")
    FILES["/simple/tool/"] = (
        "text/html",
        b'<a href="https://cdn.test/tool-1-py3-none-any.whl">a</a>',
    )
    FILES["/tool-1-py3-none-any.whl"] = "application/zip", wheel.getvalue()


@pytest.fixture(scope="module")
def local(tmp_path_factory) -> Iterator[LocalFleet]:
    publish_image()
    publish_deb(tmp_path_factory.mktemp("deb"))
    publish_wheel()
    with WebServer(answer) as server:
        with LocalFleet("16GiB", outside=[f"*.test={server.address}"]) as local:
            yield local


def create(fleet, folder, text):
    (folder / "environment.toml").write_text(text + OUTSIDE)
    return fleet.create(str(folder), "stepped")


def run_alike(parent, script):
    """Returns the output, which two siblings must share along with their digests."""
    group = parent.fork(2)
    with group.serve(MODEL, lambda request: Answer("answered")):
        first, second = group.exec(["sh", "-ec", script], "m0", timeout=120)
    assert first.check().stdout == second.stdout and len(set(group.digests())) == 1
    return first.stdout


def test_apt_docker_and_containers(fleet, tmp_path):
    packages = '["ca-certificates", "curl", "docker-cli", "docker.io", "python3-pip"]'
    settings = f'arch = "amd64"\nmemory = "1GiB"\ncpu_speed = "4GHz"\npackages = {packages}\n'
    parent = create(fleet, tmp_path, settings)
    install = """
      rm -f /etc/apt/sources.list.d/*
      echo 'deb [trusted=yes] https://files.test/debs /' >/etc/apt/sources.list
      apt-get -qq update && apt-get -qq install tool >/dev/null && dpkg-query -W tool
      pip -q install --target . -i https://files.test/simple tool && python3 -m tool"""
    assert run_alike(parent, install) == "tool\t1\ninstalled\n"

    (tmp_path / "call").write_text(CALL)
    parent["m0"].upload(tmp_path / "call", "/usr/call")
    contained = f"""
      docker run -qd --name tool --read-only -u 1000 -v /usr:/usr {IMAGE} sleep 99 >/dev/null
      docker exec tool sh /usr/call
      docker run -e SSL_CERT_FILE=own -v /usr:/usr {IMAGE} printenv SSL_CERT_FILE CURL_CA_BUNDLE"""
    assert run_alike(parent, contained) == "answeredown\n/etc/ssl/certs/ca-certificates.crt\n"


def test_a_kubelet_pulls_an_image_whose_pod_calls_out(fleet, tmp_path, long):
    if not long:
        pytest.skip("it takes minutes of CPU time")
    parent = create(fleet, tmp_path, 'base = "kubernetes"\n')
    container = {
        "name": "c",
        "image": IMAGE,
        "command": ["sh", "-c", f"{CALL} && sleep 999"],
        "securityContext": {"runAsUser": 1000, "readOnlyRootFilesystem": True},
        "volumeMounts": [{"name": "usr", "mountPath": "/usr"}],
    }
    spec = {"containers": [container], "volumes": [{"name": "usr", "hostPath": {"path": "/usr"}}]}
    pod = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": "p"}, "spec": spec}
    parent["m0"].write("/root/pod.json", json.dumps(pod))
    script = f"""
      kubectl create -f pod.json >/dev/null
      kubectl wait --for condition=Ready --timeout 60s pod/p >/dev/null
      kubectl exec p -- curl -fsS {MODEL}"""
    assert run_alike(parent, script) == "answered"


def fetched(script: str) -> Path:
    program = Path(__file__).parents[1] / "scripts" / script
    return Path(subprocess.check_output([program], text=True).strip())


def publish_repository(folder: Path) -> None:
    script = """
      git init -q -b main . && git config user.name a && git config user.email a@b
      for n in $(seq 80); do echo $n >count; git add count; git commit -qm $n; done"""
    folder.mkdir()
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
    REPOSITORIES["/tool.git"] = folder


def tarball(files: dict[str, str]) -> bytes:
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w:gz") as archive:
        for name, text in files.items():
            member = tarfile.TarInfo(name)
            member.size = len(text)
            archive.addfile(member, io.BytesIO(text.encode()))
    return packed.getvalue()


def publish_node_package_and_chart() -> None:
    package = {"name": "tool", "version": "1.0.0"}
    files = {"package/package.json": json.dumps(package), "package/index.js": "console.log('npm')"}
    FILES["/tool.tgz"] = "application/gzip", tarball(files)
    versions = {"1.0.0": package | {"dist": {"tarball": "https://cdn.test/tool.tgz"}}}
    listed = {"name": "tool", "dist-tags": {"latest": "1.0.0"}, "versions": versions}
    FILES["/npm/tool"] = "application/json", json.dumps(listed).encode()

    chart = package | {"apiVersion": "v2"}
    FILES["/charts/tool.tgz"] = "application/gzip", tarball({"tool/Chart.yaml": json.dumps(chart)})
    index = {"apiVersion": "v1", "entries": {"tool": [chart | {"urls": ["tool.tgz"]}]}}
    FILES["/charts/index.yaml"] = "text/yaml", json.dumps(index).encode()


JAVA = f"""class Call {{ public static void main(String[] words) throws Exception {{
  new java.net.URL("{MODEL}").openStream().transferTo(System.out); }} }}"""


def test_git_uv_npm_helm_node_and_java(fleet, tmp_path, long):
    if not long:
        pytest.skip("its image takes minutes to build")
    publish_repository(tmp_path / "repository")
    publish_node_package_and_chart()
    packages = '["ca-certificates", "default-jdk-headless", "git", "npm", "python3"]'
    settings = f'arch = "amd64"\nmachines = 1\nmemory = "2GiB"\npackages = {packages}\n'
    (tmp_path / "clients").mkdir()
    parent = create(fleet, tmp_path / "clients", settings + 'cpu_speed = "4GHz"\n')
    parent["m0"].upload(fetched("fetch-project-tools") / "helm", "/usr/local/bin/helm")
    parent["m0"].upload(fetched("fetch-uv"), "/usr/local/bin/uv")
    parent["m0"].write("/root/Call.java", JAVA)
    said = {
        "git clone -q --depth 1 https://files.test/tool.git; git -C tool fetch -q --unshallow;"
        "git -C tool rev-list --count HEAD": "80\n",
        "uv -q pip install --target . -i https://files.test/simple tool; python3 -m tool": (
            "installed\n"
        ),
        "npm -s install --registry https://files.test/npm tool; node -r tool -e ''": "npm\n",
        "helm repo add own https://files.test/charts >&2; helm show chart own/tool | grep ^name": (
            "name: tool\n"
        ),
        f"node -e 'fetch(\"{MODEL}\").then(r => r.text()).then(console.log)'": "answered\n",
        "java Call.java": "answered",
    }
    assert {script: run_alike(parent, script) for script in said} == said


def test_a_swarm_pulls_an_image_whose_service_calls_out(fleet, tmp_path, long):
    if not long:
        pytest.skip("it takes minutes of CPU time")
    publish_image("riscv64")
    parent = create(fleet, tmp_path, 'base = "swarm"\n')
    call = f"import urllib.request as r; print(r.urlopen('{MODEL}').read().decode())"
    script = f"""
      docker service create -q --name call --mode replicated-job \\
        --constraint node.hostname==m3 --mount type=bind,src=/usr,dst=/usr \\
        registry.test/tool:riscv64 python3 -c "{call}" >&2
      docker service logs --raw call"""
    assert run_alike(parent, script) == "answered\n"

    parent["m0"].reimage()
    script = f'docker run -q -v /usr:/usr registry.test/tool:riscv64 python3 -c "{call}"'
    assert run_alike(parent, script) == "answered\n"
