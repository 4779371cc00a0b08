"""Commands that make and change objects, for faults and their fixes."""

import json
import shlex
from typing import Any

Manifest = dict[str, Any]

_GROUPS = {
    "CronJob": "batch",
    "Deployment": "apps",
    "ValidatingWebhookConfiguration": "admissionregistration.k8s.io",
    **dict.fromkeys(["Ingress", "NetworkPolicy"], "networking.k8s.io"),
    **dict.fromkeys(["ClusterRoleBinding", "Role", "RoleBinding"], "rbac.authorization.k8s.io"),
}


def manifest(kind: str, namespace: str, name: str, **fields: object) -> Manifest:
    return {
        "apiVersion": f"{_GROUPS[kind]}/v1" if kind in _GROUPS else "v1",
        "kind": kind,
        "metadata": {"name": name} | ({"namespace": namespace} if namespace else {}),
        **fields,
    }


def create(*manifests: Manifest, verb: str = "create") -> str:
    """The server checks them too, so kubectl is spared reading the API's schema."""
    listed = _quoted({"apiVersion": "v1", "kind": "List", "items": manifests})
    return f"printf %s {listed} | kubectl {verb} --validate=false -f -"


def patch(namespace: str, target: str, change: Manifest) -> str:
    """A strategic merge, which does no harm if it is repeated. None removes a field."""
    scope = f" -n {namespace}" if namespace else ""
    return f"kubectl{scope} patch {target} -p {_quoted(change)}"


def _quoted(value: object) -> str:
    return shlex.quote(json.dumps(value, separators=(",", ":")))
