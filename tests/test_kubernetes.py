"""The `kubernetes` environment. Clocks are stepped, so every wait in a guest is in guest time."""

import gzip
import json
import os
import re
import subprocess
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from command import output
from registry import write
from test_compose import init
from test_documents import examples, run_examples
from test_own_environment import ENVIRONMENTS, cache, docker_archive, oci_archive, tar_of  # noqa
from waiting import eventually

import coppice
from coppice.local import BUILD, PROGRAM, LocalFleet

NODES = ["m0", "m1", "m2", "m3", "m4"]
ORDER = """curl -fsS -m 20 -d '{"product": 2, "quantity": 3}' m1:30090/orders"""


@pytest.fixture(scope="module")
def local(cache) -> Iterator[LocalFleet]:  # noqa: F811
    """What these tests boot is large, and would push other tests' cuts out of the user's cache."""
    booted = Path(subprocess.check_output([PROGRAM, "cached", "kubernetes"], text=True).strip())
    (cache / "environments").mkdir()
    (cache / "environments" / booted.name).symlink_to(booted)
    with LocalFleet("16GiB", env={"COPPICE_CACHE": str(cache)}) as local:
        yield local


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("kubernetes", "stepped")


def run(cluster: coppice.Cluster, script: str) -> str:
    return cluster["m0"].exec(["sh", "-ec", script], timeout=600).check().stdout


def run_until_it_succeeds(cluster: coppice.Cluster, script: str) -> str:
    """Returns what the attempt that succeeded printed."""
    return run(cluster, f'until output=$({script}); do sleep 2; done; echo "$output"')


def items(cluster: coppice.Cluster, what: str) -> list[dict]:
    return json.loads(run(cluster, f"kubectl get {what} -o json"))["items"]


def test_five_nodes_are_ready(cluster):
    nodes = items(cluster, "nodes")
    assert [node["metadata"]["name"] for node in nodes] == NODES
    for status in (node["status"] for node in nodes):
        assert [c["type"] for c in status["conditions"] if c["status"] == "True"] == ["Ready"]
        assert status["nodeInfo"]["kubeletVersion"] == "v1.34.3"
        assert status["nodeInfo"]["containerRuntimeVersion"].startswith("containerd://")


def test_the_script_that_starts_kubectl_sooner_changes_nothing_that_it_prints(cluster):
    assert run(cluster, "command -v kubectl") == "/usr/local/bin/kubectl\n"
    helps = ["", "-h", "help get", "config", "config get-contexts -h", "annotate get --help"]
    verbs = ["get nodes -o name", "get nothing", "rollout", "create", "set", "top"]
    for arguments in helps + verbs:
        wrapped, plain = (
            run(cluster, f"{program} {arguments} 2>&1 || echo $?")
            for program in ("kubectl", "/usr/bin/kubectl")
        )
        assert wrapped == plain


def test_dns_is_never_placed_on_the_node_that_lacks_its_image(cluster):
    run(cluster, "kubectl cordon m1 m2 m3 m4")
    run(cluster, "kubectl -n kube-system scale deployment/coredns --replicas 3; sleep 2")
    pods = items(cluster, "pod -n kube-system -l k8s-app=kube-dns")
    assert len(pods) == 3 and "m0" not in [pod["spec"].get("nodeName") for pod in pods]


def test_a_pod_finds_a_service_by_name_and_reaches_its_pods_on_other_nodes(cluster):
    nodes = {p["metadata"]["name"]: p["spec"]["nodeName"] for p in items(cluster, "pod -l app=web")}
    assert len(nodes) == 5 and len(set(nodes.values())) > 1
    inside = "kubectl exec deployment/web --"
    # The chance that 100 requests miss one of five pods is one in a billion.
    requests = "for i in $(seq 100); do wget -qO- web/cgi-bin/hostname; done"
    assert set(run(cluster, f"{inside} sh -c '{requests}'").split()) == set(nodes)

    [database] = items(cluster, "pod -n shop -l app=db")
    lookup = f"{inside} nslookup -type=a"
    assert database["status"]["podIP"] in run(cluster, f"{lookup} db-0.db.shop.svc.cluster.local")
    assert "NXDOMAIN" in run(cluster, f"{lookup} web.shop.svc.cluster.local || true")


def test_an_order_is_priced_by_the_catalog_and_outlives_the_databases_pod(cluster):
    sql = "kubectl -n shop exec db-0 -- psql -U shop -Atc"
    run(cluster, f"{sql} 'UPDATE products SET price_cents = 111 WHERE id = 2'")
    order = json.loads(run(cluster, ORDER))
    assert order == {"id": 1, "product": 2, "quantity": 3, "total_cents": 333}
    assert run(cluster, f"{sql} 'SELECT total_cents FROM orders'") == "333\n"

    run(cluster, "kubectl -n shop scale statefulset/db --replicas 0")
    run_until_it_succeeds(cluster, "! kubectl -n shop get pod db-0")
    assert "unavailable" in run(cluster, "curl -sS -m 60 m2:30090/orders")
    run(cluster, "kubectl -n shop scale statefulset/db --replicas 1")
    assert json.loads(run_until_it_succeeds(cluster, "curl -fs -m 20 m2:30090/orders")) == [order]


def test_siblings_stay_identical_through_a_rolling_update(cluster):
    siblings = cluster.fork(3)
    twins, untouched = siblings[:2], siblings[2]
    for script in (
        "kubectl set image deployment/web web=web:2",
        ORDER,
        "kubectl rollout status deployment/web",
        # Each request goes to a random pod, and an old one may still be leaving the Service.
        "while for i in $(seq 40); do curl -fs -m 5 m3:30080 || echo failed; done"
        " | grep -vx 'version 2'; do sleep 1; done",
    ):
        assert all(result.check() for result in twins.exec(script, "m0", timeout=600))
    assert twins[0].digest() == twins[1].digest() != untouched.digest()
    assert run(twins[0], "curl -fsS m3:30080") == "version 2\n"
    assert run(untouched, "curl -fsS m3:30080 m3:30090/orders") == "version 1\n[]\n"


def test_siblings_install_a_chart_with_an_ingress_and_an_autoscaler_and_stay_identical(cluster):
    twins = cluster.fork(2)
    values = "image.repository=web,image.tag=2,ingress.enabled=true,autoscaling.enabled=true"
    script = f"""helm create demo >&2 && helm install demo demo --set {values} --wait >&2 &&
        until curl -fs -m 5 -H 'Host: chart-example.local' m2:32080; do sleep 1; done"""
    assert [r.check().stdout for r in twins.exec(script, "m0", timeout=120)] == ["version 2\n"] * 2
    assert twins[0].digest() == twins[1].digest() != cluster.digest()
    assert [hpa["apiVersion"] for hpa in items(twins[0], "hpa")] == ["autoscaling/v2"]


def test_the_metrics_api_and_crictl_know_what_runs(cluster):
    rows = [line.split() for line in run(cluster, "kubectl top nodes --no-headers").splitlines()]
    assert [row[0] for row in rows] == NODES
    assert all(100 < int(row[3].removesuffix("Mi")) < 4096 for row in rows)
    assert len(run(cluster, "crictl ps --quiet --name kube-apiserver").split()) == 1


# Its volume is of another cluster's class, and its image would always be pulled. The cluster has
# another of that name.
NOTES = """\
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: web, namespace: notes}
spec:
  selector: {matchLabels: {app: notes}}
  template:
    metadata: {labels: {app: notes}}
    spec:
      initContainers:
        - name: write
          image: busybox
          command: [sh, -c, "echo {{ .Values.word }} $MINE >/data/index.html"]
          volumeMounts: [{name: data, mountPath: /data}]
      containers:
        - name: serve
          image: busybox@DIGEST
          imagePullPolicy: Always
          command: [sh, -c, "sleep 3; httpd -f -h /data"]
          readinessProbe: {httpGet: {port: 80}, periodSeconds: 1}
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        storageClassName: gp3
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
"""


def test_init_from_a_chart_runs_it_on_the_cached_cluster(local, fleet, registry, tmp_path):
    digest = registry.push("library/busybox:latest", "ENV MINE=mine")
    files = {
        "chart/Chart.yaml": "{apiVersion: v2, name: notes, version: 1.0.0, kubeVersion: '>=1.30'}",
        "chart/values.yaml": "word: usual",
        "common/all.yaml": NOTES.replace("DIGEST", digest),
        "mine.yaml": "word: chosen",
    }
    write(tmp_path, files)
    (tmp_path / "chart/templates").symlink_to("../common")
    output(
        local,
        "init",
        tmp_path / "notes",
        "--from",
        tmp_path / "chart",
        "-f",
        tmp_path / "mine.yaml",
    )
    steps: list[str] = []
    cluster = fleet.create(tmp_path / "notes", "stepped", progress=steps.append)
    assert "cached: kubeadm init" in steps
    assert run(cluster, "kubectl exec -n notes web-0 -- wget -qO- localhost") == "chosen mine\n"
    assert run(cluster, "helm list --short") == "notes\n"
    assert [volume["spec"]["storageClassName"] for volume in items(cluster, "pv")] == ["gp3"]


def test_the_guide_ports_a_problem_from_kind(local, fleet, registry, long, tmp_path):
    registry.push("library/busybox:1.36")
    env = {**os.environ, "PATH": f"{BUILD}/bin:{os.environ['PATH']}", "no_proxy": "127.0.0.1"}
    run_examples(examples("docs/coming-from-kind.md", long), local, tmp_path, env)


# Its namespace comes last, and its ingress is of another cluster's class.
SITE = """\
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: site, namespace: site}
spec:
  selector: {matchLabels: {app: site}}
  template:
    metadata: {labels: {app: site}}
    spec: {containers: [{name: site, image: "web:2"}]}
---
apiVersion: v1
kind: Service
metadata: {name: site, namespace: site}
spec: {selector: {app: site}, ports: [{port: 80}]}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata: {name: site, namespace: site}
spec: {ingressClassName: nginx, defaultBackend: {service: {name: site, port: {number: 80}}}}
---
apiVersion: v1
kind: Namespace
metadata: {name: site}
"""


def test_the_commands_that_init_writes_for_manifests_run_them(local, cluster, tmp_path):
    write(tmp_path, {"site.yaml": SITE})
    output(local, "init", tmp_path, "--from", tmp_path / "site.yaml")
    settings = tomllib.loads((tmp_path / "environment.toml").read_text())
    [file], [_, *setup], [ready] = settings["files"], settings["setup"], settings["ready"]
    cluster["m0"].upload(tmp_path / file["pack"], file["to"])
    for entry in setup:
        run(cluster, entry["run"])
    assert "DaemonSet site is not ready" in cluster["m0"].exec(["sh", "-ec", ready["run"]]).stdout
    eventually(lambda: cluster["m0"].exec(["sh", "-ec", ready["run"]]).ok, "it is ready")
    assert items(cluster, "daemonset -n site")[0]["status"]["numberReady"] == 4
    assert run_until_it_succeeds(cluster, "curl -fs -m 5 m1:32080") == "version 2\n"
    assert not cluster["m0"].exec(["sh", "-ec", ready["run"]], env={"KUBECONFIG": "/absent"}).ok


def apply_as_init_says(local: LocalFleet, cluster: coppice.Cluster, folder: Path) -> str:
    """Applies the manifests in the folder's k8s/, and returns the check of readiness."""
    output(local, "init", folder, "--from", folder / "k8s")
    settings = tomllib.loads((folder / "environment.toml").read_text())
    [_, *setup], [ready] = settings["setup"], settings["ready"]
    for file in settings["files"]:
        cluster["m0"].upload(folder / file["pack"], file["to"])
    for entry in setup:
        run(cluster, entry["run"])
    return ready["run"]


def test_repeated_variables_large_objects_and_new_kinds_are_applied(local, cluster, tmp_path):
    pod = """{apiVersion: v1, kind: Pod, metadata: {name: twice}, spec: {containers:
        [{name: c, image: "web:1", env: [{name: A, value: x}, {name: A, value: z}]}]}}"""
    definition = """{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
        metadata: {name: pets.a.example}, spec: {group: a.example, scope: Namespaced,
        names: {kind: Pet, plural: pets}, versions:
        [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}}"""
    objects = [
        pod,
        "{apiVersion: a.example/v1, kind: Pet, metadata: {name: cat}}",
        definition,
        "{apiVersion: a.example/v1, kind: Pet, metadata: {generateName: dog-}}",
        "{apiVersion: v1, kind: ConfigMap, metadata: {name: big}, data: {a: %s}}" % ("a" * 300_000),
    ]
    write(tmp_path, {"k8s/all.yaml": "".join(f"---\n{each}\n" for each in objects)})
    apply_as_init_says(local, cluster, tmp_path)
    assert len(items(cluster, "pod/twice configmap/big")) == 2
    assert [pet["metadata"]["name"][:3] for pet in items(cluster, "pets")] == ["cat", "dog"]


def test_a_chart_sees_the_same_kinds_at_init_as_in_the_cluster(cluster, project_tools, tmp_path):
    files = {
        "Chart.yaml": "{apiVersion: v2, name: c, version: 1.0.0}",
        "templates/a.yaml": '{{ fail (join " " .Capabilities.APIVersions) }}',
    }
    write(tmp_path / "chart", files)
    cluster["m0"].upload(tmp_path / "chart", "/chart")
    kinds = re.compile(r"\S*v\d\w*/[A-Z]\w+").findall
    served = set(kinds(cluster["m0"].exec("helm install c /chart").stderr))
    assert "networking.k8s.io/v1/Ingress" in served
    pod = """{apiVersion: v1, kind: Pod, metadata: {name: a}, spec: {containers:
        [{name: a, image: "{{ join " " .Capabilities.APIVersions }}"}]}}"""
    write(tmp_path, {"chart/templates/a.yaml": pod})
    assert init(tmp_path, "--from=chart").returncode == 0
    assert set(kinds((tmp_path / "environment.toml").read_text().replace('"', " "))) == served


UNREADY = """\
apiVersion: batch/v1
kind: Job
metadata: {name: is-WORD}
spec:
  ttlSecondsAfterFinished: 0
  backoffLimit: 0
  template:
    spec: {restartPolicy: Never, containers: [{name: c, image: busybox, command: ["WORD"]}]}
---
apiVersion: VERSION
kind: KIND
metadata: {name: podless}
spec:
  selector: SELECTOR
  template:
    metadata: {labels: {app: KIND}}
    spec: {serviceAccountName: absent, containers: [{name: c, image: "web:1"}]}
"""


def test_neither_a_deleted_failed_job_nor_a_set_without_pods_is_ready(local, cluster, tmp_path):
    for word, version, kind, selector in (
        ("true", "apps/v1", "ReplicaSet", "{matchLabels: {app: KIND}}"),
        ("false", "v1", "ReplicationController", "{app: KIND}"),
    ):
        text = UNREADY.replace("WORD", word).replace("VERSION", version)
        write(
            tmp_path, {f"k8s/{word}.yaml": text.replace("SELECTOR", selector).replace("KIND", kind)}
        )
    ready = apply_as_init_says(local, cluster, tmp_path)
    run_until_it_succeeds(cluster, 'jobs=$(kubectl get jobs -o name) && test -z "$jobs"')
    result = cluster["m0"].exec(["sh", "-ec", ready])
    assert not result.ok
    assert {line for line in result.stdout.splitlines() if line.startswith(("Job", "Rep"))} == {
        "Job is-false has failed",
        "ReplicaSet podless is not ready",
        "ReplicationController podless is not ready",
    }


def test_a_job_runs_once_though_an_object_precedes_its_namespace(local, cluster, tmp_path):
    files = {
        "a.yaml": "apiVersion: v1\nkind: ConfigMap\nmetadata: {name: early, namespace: late}",
        "b.yaml": UNREADY.partition("---")[0].replace("WORD", "true"),
        "c.yaml": "apiVersion: v1\nkind: Namespace\nmetadata: {name: late}",
    }
    write(tmp_path / "k8s", files)
    run_until_it_succeeds(cluster, apply_as_init_says(local, cluster, tmp_path))
    assert cluster["m0"].exec("jq -r .type /run/jobs.json").stdout.split().count("ADDED") == 1


def test_this_machines_kubectl_verifies_and_changes_one_sibling(
    local, cluster, project_tools, tmp_path
):
    chosen, other = cluster.fork(2)
    with chosen.kubeconfig(max_lag=None) as path:

        def kubectl(*arguments: str) -> str:
            """Its timeouts are in wall time, which a busy host may miss, so it is tried again."""
            command = ["kubectl", f"--kubeconfig={path}"]
            env = {"PATH": os.environ["PATH"], "HOME": str(tmp_path)}

            def attempt() -> bytes:
                done = subprocess.run(
                    [*command, *arguments], env=env, cwd=tmp_path, stdout=subprocess.PIPE
                )
                return done.stdout if done.returncode == 0 else b""

            return eventually(attempt, f"kubectl {arguments[0]} succeeds").decode()

        assert kubectl("get", "nodes", "-oname").split() == [f"node/{name}" for name in NODES]
        assert kubectl("exec", "-nshop", "db-0", "--", "hostname") == "db-0\n"
        kubectl("label", "--overwrite", "node/m3", "from=outside")
    assert run(chosen, "kubectl get nodes -l from=outside -o name") == "node/m3\n"
    assert run(other, "kubectl get nodes -l from=outside -o name") == ""


def test_images_load_into_containerd(fleet, tmp_path):
    # With the same packages, no new disk image has to be built.
    settings = tomllib.loads((ENVIRONMENTS / "kubernetes/environment.toml").read_text())
    file = tmp_path / "environment.toml"
    file.write_text(
        f'arch = "amd64"\nmemory = "1GiB"\npackages = {json.dumps(settings["packages"])}\n'
    )
    busybox = fleet.create(tmp_path, "stepped")["m0"].read("/usr/bin/busybox")

    def layer(word: str) -> bytes:
        return tar_of({"cat": busybox, "word": word.encode()})

    saved = docker_archive(layer("saved"), "amd64")
    (tmp_path / "saved.tar.gz").write_bytes(gzip.compress(saved))
    platforms = {name: layer(name) for name in ("amd64", "riscv64", "arm64")}
    (tmp_path / "built.oci.tar").write_bytes(oci_archive(platforms))
    images = '["saved.tar.gz", "built.oci.tar", {from = "saved.tar.gz", name = "renamed:3"}]'
    file.write_text(f"{file.read_text()}images = {images}")

    cluster = fleet.create(tmp_path, "stepped")
    assert not cluster["m0"].exec("command -v docker").ok
    for image, word in {"saved:1": "saved", "built:2": "amd64", "renamed:3": "saved"}.items():
        command = f"ctr -n k8s.io run --rm docker.io/library/{image} test /cat /word"
        assert run(cluster, command) == word


def test_images_that_share_layers_run_and_an_edit_loads_only_its_top(fleet, registry, tmp_path):
    write(registry.context, {"large": "\0" * 17_000_000})
    registry.push("library/large:1", "COPY large /")
    settings = tomllib.loads((ENVIRONMENTS / "kubernetes/environment.toml").read_text())
    files = {
        "environment.toml": f"""arch = "amd64"\nmemory = "1GiB"
            packages = {json.dumps(settings["packages"])}
            images = [{{build = "one"}}, {{build = "two"}}, {{pull = "large:1"}}]""",
        **{
            f"{name}/Dockerfile": f"FROM large:1\nRUN echo {name} >/word" for name in ("one", "two")
        },
    }
    write(tmp_path, files)
    fleet.create(tmp_path, "stepped").prune()
    write(tmp_path, {"one/Dockerfile": "FROM large:1\nRUN echo edited >/word"})
    steps: list[str] = []
    cluster = fleet.create(tmp_path, "stepped", progress=steps.append)
    assert {"cached: load one: its base", "cached: load large:1", "load one"} <= {*steps}
    for image, word in {"one:latest": "edited", "two:latest": "two", "large:1": ""}.items():
        script = "cat /word 2>/dev/null; wc -c </large"
        command = f"ctr -n k8s.io run --rm docker.io/library/{image} test sh -c '{script}'"
        assert run(cluster, command).split() == [*word.split(), "17000000"]
    assert "coppice-base" not in run(cluster, "ctr -n k8s.io images list --quiet")


CLOSE_THE_CATALOG = """
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: closed, namespace: shop}
spec:
  podSelector: {matchLabels: {app: catalog}}
  ingress: [{from: [{podSelector: {matchLabels: {app: ALLOWED}}}]}]
"""


def test_a_network_policy_is_enforced_until_it_is_mended(cluster):
    def answers_after_allowing(app: str) -> list[bool]:
        policy = CLOSE_THE_CATALOG.replace("ALLOWED", app)
        cluster["m0"].exec("kubectl apply -f - && sleep 2", stdin=policy).check()
        paths = ["products", "products", "products", "orders"]
        return [cluster["m0"].exec(f"curl -fsS -m 2 m0:30090/{path}").ok for path in paths]

    assert answers_after_allowing("nobody") == [False, False, False, True]
    assert answers_after_allowing("frontend") == [True] * 4


def test_a_load_balancer_gets_an_address_that_answers_on_every_machine(cluster):
    expose = "kubectl expose deployment web --type LoadBalancer --port 80 --name"
    ingress = "{.status.loadBalancer.ingress[0].ip}"
    script = f"""{expose} first; {expose} second --load-balancer-ip 192.0.2.7
        kubectl wait service first second --for 'jsonpath={ingress}' --timeout 30s; sleep 2"""
    cluster["m0"].exec(script).check()
    ask = f"kubectl get service first second -o 'jsonpath={{.items[*]{ingress[1:]}'"
    first, second = cluster["m0"].exec(ask).check().stdout.split()
    assert first.startswith("10.1") and second == "192.0.2.7"
    answers = {each.stdout for each in cluster.exec(f"curl -fsS -m 5 {first} {second}")}
    assert answers == {"version 1\nversion 1\n"}
