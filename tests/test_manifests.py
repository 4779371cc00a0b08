"""What `coppice init --from` makes of manifests. test_kubernetes.py runs such an environment."""

import json
import re
import subprocess
import tomllib

import pytest
from registry import write
from test_compose import init

from coppice.local import PROGRAM

MANIFESTS = """\
apiVersion: v1
kind: Service
metadata: {name: web, namespace: shop}
spec:
  type: LoadBalancer
---
---
apiVersion: batch/v1
kind: CronJob
metadata: {name: nightly}
spec:
  jobTemplate:
    spec:
      template:
        spec:
          nodeSelector: {kubernetes.io/os: linux, pool: gpu}
          initContainers: [{name: wait, image: "busybox"}]
          containers:
            - name: work
              image: registry.example/team/work:2
              resources: {limits: {cpu: 1500m}}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata: {name: web}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: closed}
"""


def test_images_are_found_and_what_cannot_be_carried_over_is_named_with_its_line(tmp_path):
    write(
        tmp_path, {"k8s/apps/all.yml": MANIFESTS, "k8s/values.yaml": "a: 1", "k8s/.git/x.yaml": "{"}
    )
    notes = json.loads(init(tmp_path, "mine", "--json", "--from=k8s/").stdout)["not_carried_over"]
    assert sorted(note.split(": ")[0] for note in notes) == sorted(
        ["k8s/values.yaml", *(f"k8s/apps/all.yml:{line}" for line in (16, 21, 23))]
    )
    settings = tomllib.loads((tmp_path / "mine/environment.toml").read_text())
    assert settings["images"] == [{"pull": "busybox"}, {"pull": "registry.example/team/work:2"}]
    assert settings["files"] == [
        {"pack": "../k8s/apps/all.yml", "to": "/root/manifests/apps/all.yml", "on": "m0"}
    ]


def test_a_namespace_is_made_and_used_and_a_bad_one_is_refused(project_tools, tmp_path):
    chart = {
        "chart/Chart.yaml": "{apiVersion: v2, name: c, version: 1.0.0}",
        "chart/templates/pod.yaml": "apiVersion: v1\nkind: Pod\n"
        "spec: {containers: [image: {{ .Release.Namespace }}]}",
    }
    write(tmp_path, {**chart, "compose.yaml": "services: {}"})
    assert init(tmp_path, "mine", "--from=chart", "--namespace=hall").returncode == 0
    settings = tomllib.loads((tmp_path / "mine/environment.toml").read_text())
    assert settings["images"] == [{"pull": "hall"}]
    scripts = "".join(entry["run"] for entry in settings["setup"])
    assert re.search("create namespace 'hall'.*--namespace hall\nhelm install", scripts, re.DOTALL)
    for words, advice in [
        (("--from=chart", "-n", "My Shop"), "small letters"),
        (("--from=compose.yaml", "-n", "hall"), "is a Compose project"),
    ]:
        assert advice in init(tmp_path, "other", *words).stderr


ROLE = "node-role.kubernetes.io/control-plane"
HOSTNAME = "kubernetes.io/hostname"


@pytest.mark.parametrize(
    ("selector", "tolerations", "complaint"),
    [
        ({ROLE: ""}, [{"key": ROLE, "operator": "Exists"}], None),
        ({ROLE: "", HOSTNAME: "m0"}, [{"operator": "Exists"}], None),
        ({HOSTNAME: "m0"}, [{"key": ROLE, "effect": "NoSchedule"}], None),
        ({HOSTNAME: "m4", "beta.kubernetes.io/arch": "amd64"}, [], None),
        ({ROLE: ""}, [], "does not tolerate"),
        ({ROLE: ""}, [{"key": ROLE, "effect": "NoExecute"}], "does not tolerate"),
        ({ROLE: "true"}, [{"operator": "Exists"}], "waits for a node"),
        ({HOSTNAME: "m1", ROLE: ""}, [{"operator": "Exists"}], "waits for a node"),
        ({"pool": "linux"}, [], "waits for a node"),
    ],
)
def test_a_selector_is_named_only_if_no_node_takes_the_pod(
    tmp_path, selector, tolerations, complaint
):
    spec = {"nodeSelector": selector, "tolerations": tolerations, "containers": [{"image": "box"}]}
    write(tmp_path, {"pod.yaml": json.dumps({"apiVersion": "v1", "kind": "Pod", "spec": spec})})
    notes = json.loads(init(tmp_path, "mine", "--json", "--from=pod.yaml").stdout)[
        "not_carried_over"
    ]
    assert len(notes) == (0 if complaint is None else 1)
    assert all(complaint in note for note in notes)


def test_a_kustomization_is_applied_before_images_are_found(project_tools, tmp_path):
    kustomization = "{resources: [all.yaml], images: [{name: busybox, newTag: '9'}]}"
    write(tmp_path, {"all.yaml": MANIFESTS, "kustomization.yaml": kustomization})
    assert init(tmp_path, "mine", "--from=.").returncode == 0
    settings = tomllib.loads((tmp_path / "mine/environment.toml").read_text())
    assert settings["images"][0] == {"pull": "busybox:9"}


def test_an_edit_below_a_kustomization_is_taken_up(registry, tmp_path):
    registry.push("library/busybox:9")
    pod = "apiVersion: v1\nkind: Pod\nmetadata: {name: NAME}\nspec: {containers: [image: busybox]}"
    files = {
        "base/kustomization.yaml": "resources: [pod.yaml]",
        "base/pod.yaml": pod,
        "prod/kustomization.yaml": "{resources: [../base], images: [{name: busybox, newTag: '9'}]}",
    }
    write(tmp_path, files)
    assert init(tmp_path, "mine", "--from=prod").returncode == 0
    write(tmp_path, {"base/pod.yaml": pod.replace("NAME", "edited")})
    subprocess.run([PROGRAM, "build", "mine", "built"], cwd=tmp_path, check=True)
    sent = [path.read_bytes() for path in tmp_path.glob("built/**/*") if path.is_file()]
    [objects] = [each for each in sent if b"kind: Pod" in each]
    assert b"busybox:9" in objects and b"name: edited" in objects


def test_what_is_no_project_is_refused_and_nothing_is_written(project_tools, tmp_path):
    chart = (
        "{apiVersion: v2, name: c, version: 1.0.0, dependencies: [{name: redis, version: 1.0.0}]}"
    )
    write(
        tmp_path, {"broken/a.yaml": "a: 1\nb: ]\n", "empty/README": "", "chart/Chart.yaml": chart}
    )
    for source, complaint in {
        "broken": "broken/a.yaml:2: ",
        "empty": "has no Kubernetes object",
        "chart": "missing in charts/ directory: redis",
        "absent": "kubernetes, minimal, swarm",
    }.items():
        assert complaint in init(tmp_path, "mine", "--from", source).stderr
    assert not (tmp_path / "mine").exists()


POD = """\
apiVersion: v1
kind: Pod
metadata: {name: model}
spec:
  initContainers: [&usual {name: first, image: "first:1"}]
  containers:
    - <<: [{image: "merged:1"}, *usual]
      resources:
        requests: {memory: 1Gi}
        limits: {memory: 64Gi}
"""


def test_what_no_node_has_is_named_with_its_line(tmp_path):
    more = """\
    - {<<: *usual, resources: {limits: {nvidia.com/gpu: 1}}}
    - {<<: *usual, resources: {requests: {memory: 8Gi}}}
  volumes: [{name: data, hostPath: {path: /data}}]
---
{apiVersion: policy/v1beta1, kind: PodDisruptionBudget}
"""
    write(tmp_path, {"pod.yaml": POD + more})
    notes = json.loads(init(tmp_path, "--json", "--from=pod.yaml").stdout)["not_carried_over"]
    assert {note.split(": ")[0] for note in notes} == {f"pod.yaml:{n}" for n in (11, 12, 13, 15)}


def test_a_project_is_not_mistaken_by_its_files_name(project_tools, tmp_path):
    kustomization = "{resources: [composer.yaml], images: [{name: first, newTag: '2'}]}"
    write(tmp_path, {"k8s/composer.yaml": POD, "k8s/Kustomization": kustomization})
    for source, image in {"k8s": "first:2", "k8s/composer.yaml": "merged:1"}.items():
        assert init(tmp_path, "--force", "--from", source).returncode == 0
        assert f'pull = "{image}"' in (tmp_path / "environment.toml").read_text()


def test_a_stray_comma_is_refused_with_its_line(tmp_path):
    write(tmp_path, {"k8s/pod.yaml": POD, "k8s/cut.json": '{\n"a": 1\n},\n'})
    limited = ["prlimit", f"--data={1 << 30}", PROGRAM, "init", "--from=k8s"]
    done = subprocess.run(list(map(str, limited)), cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1 and "k8s/cut.json:3: a comma" in done.stderr


@pytest.mark.parametrize(
    "command, kept",
    [
        ("echo 'image: piped' | $0 init mine --from chart -f /dev/stdin", "image: piped"),
        ("$0 init mine --from <(helm template chart --set image=piped)", "image: piped"),
        ("$0 init mine --from shop -f /dev/stdin <more.yaml", ""),
        ("cat more.yaml | $0 init mine --from /dev/stdin", ""),
    ],
)
def test_a_file_may_come_from_a_pipe(project_tools, tmp_path, command, kept):
    pod = "apiVersion: v1\nkind: Pod\nspec:\n  containers:\n    - image: {{ .Values.image }}"
    files = {
        "chart/Chart.yaml": "{apiVersion: v2, name: app, version: 1.0.0}",
        "chart/templates/pod.yaml": pod,
        "shop/compose.yaml": "services: {a: {image: plain}}",
        "more.yaml": "services: {a: {image: piped}}",
    }
    write(tmp_path, files)
    subprocess.run(["bash", "-c", command, PROGRAM], cwd=tmp_path, check=True)
    settings = tomllib.loads((tmp_path / "mine/environment.toml").read_text())
    assert settings["images"] == [{"pull": "piped"}]
    packed = [tmp_path / "mine" / each["pack"] for each in settings["files"] if "pack" in each]
    assert kept in "".join(path.read_text() for path in packed if path.is_file())
