"""Faults that keep an application's pods from being created, scheduled, started or ready."""

from collections.abc import Callable

from ....blocking import Cluster
from ... import kubernetes_api as api
from ..parts import Draws, Kinds, Part, run
from . import app
from .app import App, Fault
from .kubectl import Manifest

_POD_SECURITY = "pod-security.kubernetes.io/enforce"

KINDS: Kinds[Callable[[App, Draws], Fault]] = Kinds()


@KINDS.add
def _wrong_image(it: App, draws: Draws) -> Fault:
    right, other = it.container["image"], f"web:{3 - it.version}"
    wrong = draws.choice([f"web:{it.version}.1", f"wbe:{it.version}", f"localhost/{right}", other])
    it.container["image"] = wrong
    return Fault([it.patch_container(image=right)], running=it.replicas if wrong == other else 0)


@KINDS.add
def _bad_command(it: App, draws: Draws) -> Fault:
    field = draws.choice(["command", "args"])
    commands = [f"httpd -f -h /srv/{draws.name()}", f"{draws.name()}d --serve", "httpd -h /www"]
    it.container[field] = draws.choice(commands).split()
    return Fault([it.patch_container(**{field: None})])


def _probe_that_fails(it: App, draws: Draws, field: str) -> Fault:
    mistakes: list[Manifest] = [{"port": draws.port()}, {"path": f"/{draws.name()}/health"}]
    wrong = draws.choice(mistakes)
    right: Manifest = {"port": 80, "path": "/"}
    it.container[field] = {"httpGet": {**right, **wrong}, "periodSeconds": 1, "failureThreshold": 1}
    return Fault([it.patch_container(**{field: {"httpGet": right, "failureThreshold": 3}})])


@KINDS.add
def _never_ready(it: App, draws: Draws) -> Fault:
    return _probe_that_fails(it, draws, "readinessProbe")


@KINDS.add
def _killed_by_a_probe(it: App, draws: Draws) -> Fault:
    """It is killed before it can be ready."""
    ready = {"tcpSocket": {"port": 80}, "initialDelaySeconds": 3, "periodSeconds": 2}
    it.container["readinessProbe"] = ready
    return _probe_that_fails(it, draws, draws.choice(["livenessProbe", "startupProbe"]))


@KINDS.add
def _stuck_init_container(it: App, draws: Draws) -> Fault:
    def waiting_for(address: str) -> list[Manifest]:
        script = f"trap exit TERM; until nc -w 1 {address} </dev/null; do sleep 5; done"
        return [{"name": "wait-for-web", "image": "web:1", "command": ["sh", "-c", script]}]

    wrong = draws.choice(["web 80", f"web.{draws.name()} 80", "web.default 30080"])
    it.pod["initContainers"] = waiting_for(wrong)
    return Fault([it.patch_pod(initContainers=waiting_for("web.default 80"))])


def _wrong_reference(it: App, draws: Draws, variable: str, field: str, key: Manifest) -> Fault:
    fix = it.patch_container(env=[{"name": variable, "valueFrom": {field: key}}])
    wrong = draws.choice(["name", "key"])
    key[wrong] = draws.choice([f"{key[wrong]}-v2", f"{draws.name()}-{key[wrong]}"])
    return Fault([fix])


@KINDS.add
def _missing_config(it: App, draws: Draws) -> Fault:
    return _wrong_reference(it, draws, "REGION", "configMapKeyRef", it.config_key)


@KINDS.add
def _missing_secret(it: App, draws: Draws) -> Fault:
    if draws.random() < 0.5:
        return _wrong_reference(it, draws, "PASSWORD", "secretKeyRef", it.secret_key)
    it.secret["metadata"]["namespace"] = "default"
    read = f"kubectl -n default get secret {it.secret_key['name']} -o json"
    return Fault([f"{read} | jq '.metadata |= {{name}}' | {it.kubectl('apply -f -')}"])


@KINDS.add
def _too_few_replicas(it: App, draws: Draws) -> Fault:
    running = it.deployment["replicas"] = draws.randrange(it.replicas)
    return Fault([it.patch("deployment", replicas=it.replicas)], running)


@KINDS.add
def _huge_request(it: App, draws: Draws) -> Fault:
    resource, unit = draws.choice([("memory", "Gi"), ("cpu", ""), ("ephemeral-storage", "Ti")])
    it.container["resources"] = {"requests": {resource: f"{draws.choice([8, 16, 64, 128])}{unit}"}}
    return Fault([it.patch_container(resources=None)])


@KINDS.add
def _unmet_node_selector(it: App, draws: Draws) -> Fault:
    labels = {"hostname": f"m{draws.randrange(5, 10)}", "os": "windows", "arch": "arm64"}
    label = draws.choice(list(labels))
    it.pod["nodeSelector"] = {f"kubernetes.io/{label}": labels[label]}
    return Fault([it.patch_pod(nodeSelector=None)])


@KINDS.add
def _tainted_node(it: App, draws: Draws) -> Fault:
    key = draws.choice(["dedicated", "maintenance", "example.com/upgrade"])
    taint = f"kubectl taint node {it.confine(draws)} {key}={draws.name()}:NoSchedule"
    return Fault([f"{taint}-"], before=run("m0", taint))


@KINDS.add
def _cordoned_node(it: App, draws: Draws) -> Fault:
    node = it.confine(draws)
    return Fault([f"kubectl uncordon {node}"], before=run("m0", f"kubectl cordon {node}"))


def _and_try_again(it: App, fix: str) -> list[str]:
    """A ReplicaSet whose pods are refused waits ever longer, and a new one does not."""
    return [f"{fix}; {it.kubectl(f'rollout restart deployment/{it.name}')}"]


@KINDS.add
def _quota_exceeded(it: App, draws: Draws) -> Fault:
    """Its fix leaves room for the pods of two rollouts at once."""
    resource, tight, enough = draws.choice(
        [("pods", "0", "10"), ("requests.cpu", "5m", "1"), ("requests.memory", "4Mi", "1Gi")]
    )
    it.container["resources"] = {"requests": {"cpu": "10m", "memory": "8Mi"}}
    it.others.append(it.manifest("ResourceQuota", spec={"hard": {resource: tight}}))
    # A quota limits nothing until its controller has counted what is in use.
    counted = it.kubectl(f"wait resourcequota/{it.name} --for jsonpath={{.status.hard}}")
    it.deployment["replicas"] = 0
    scale = f"{counted}; {it.patch('deployment', replicas=it.replicas)}; sleep 1"
    fix = it.patch("resourcequota", hard={resource: enough})
    return Fault(_and_try_again(it, fix), after=run("m0", scale))


@KINDS.add
def _refused_by_pod_security(it: App, draws: Draws) -> Fault:
    if field := draws.choice(["hostPID", "hostIPC", None, None]):
        it.pod[field] = True
        return Fault([it.patch_pod(**{field: None})])
    capability = draws.choice(["NET_ADMIN", "SYS_ADMIN", "SYS_PTRACE"])
    contexts: list[Manifest] = [{"privileged": True}, {"capabilities": {"add": [capability]}}]
    it.container["securityContext"] = draws.choice(contexts)
    return Fault([it.patch_container(securityContext=None)])


@KINDS.add
def _missing_service_account(it: App, draws: Draws) -> Fault:
    account = it.pod["serviceAccountName"] = f"{draws.name()}-runner"
    return Fault(_and_try_again(it, it.kubectl(f"create serviceaccount {account}")))


def part(draws: Draws, kind: str | None) -> Part:
    it = App(draws)
    it.space["metadata"]["labels"] = {_POD_SECURITY: "baseline"}

    def enforces_it(cluster: Cluster) -> bool:
        space = api.get(cluster, "namespaces", "", it.namespace)
        return space.text("metadata", "labels", _POD_SECURITY) in ("baseline", "restricted")

    more = " Its namespace should go on enforcing pod security."
    return app.part(it, draws, KINDS[kind](it, draws) if kind else None, more, enforces_it)
