"""A service account's rights, and what can be wrong with its Role and RoleBinding.

The judge asks the API server as that account, so any way of granting the rights will do.
"""

import itertools
from collections.abc import Callable

from ....blocking import Cluster
from ... import kubernetes_api as api
from ...task import all_of
from ..parts import Draws, Kinds, Part, run
from . import kubectl
from .kubectl import Manifest, manifest

Right = tuple[str, str, str, str]
"""A verb, an API group, a resource or a URL, and the name of one object or "" for all."""

# Every authenticated user may ask who it is, and what it may do.
_OF_EVERYONE = {"selfsubjectaccessreviews", "selfsubjectreviews", "selfsubjectrulesreviews"}
# Every service account may get these.
_OPEN_URLS = """/api /api/* /apis /apis/* /healthz /livez /openapi /openapi/* /readyz /version
                /.well-known/openid-configuration /openid/v1/jwks""".split()
_MOST_RIGHTS = 10_000


def rights(cluster: Cluster, user: str, namespace: str) -> set[Right]:
    """Beyond those that everyone has."""
    asked = {"spec": {"namespace": namespace}}
    review = api.request(cluster, "POST", api.path("selfsubjectrulesreviews"), asked, user)
    granted = itertools.chain.from_iterable(
        itertools.product(
            rule.texts("verbs"),
            rule.texts("apiGroups"),
            rule.texts("resources"),
            rule.texts("resourceNames") or [""],
        )
        for rule in review.parts("status", "resourceRules")
    )
    to_urls = itertools.chain.from_iterable(
        itertools.product(rule.texts("verbs"), [""], rule.texts("nonResourceURLs"), [""])
        for rule in review.parts("status", "nonResourceRules")
    )
    found = itertools.islice(itertools.chain(granted, to_urls), _MOST_RIGHTS)
    return {each for each in found if not _is_everyones(each)}


def _is_everyones(right: Right) -> bool:
    verb, _, what, _ = right
    return what in _OF_EVERYONE or (verb == "get" and what.removesuffix("/") in _OPEN_URLS)


def _is_of_an_account(binding: api.Fields, draws: Draws) -> bool:
    """Whether it is the one that an Account began with, whomever that names, or for it alone."""
    home = binding.text("metadata", "namespace")
    users = {
        f"system:serviceaccount:{each.text('namespace') or home}:{each.text('name')}"
        if each.text("kind") == "ServiceAccount"
        else each.text("name")
        for each in binding.parts("subjects")
    }
    return draws.is_claimed(("binding", home, binding.name)) or all(
        draws.is_claimed(("user", user)) for user in users
    )


def _role_of(binding: api.Fields) -> tuple[str, str]:
    """Its namespace, if it has one, and its name."""
    is_local = binding.text("roleRef", "kind") == "Role"
    return binding.text("metadata", "namespace") if is_local else "", binding.text(
        "roleRef", "name"
    )


def is_as_strict_as_before(cluster: Cluster, draws: Draws) -> bool:
    """Whether only an Account's bindings and their roles are new or changed, the administrator's
    group may do anything, and others without a role nothing."""
    bindings = api.items(cluster, "clusterrolebindings") + api.items(cluster, "rolebindings")
    roles = api.items(cluster, "clusterroles") + api.items(cluster, "roles")
    changed = {(r.text("metadata", "namespace"), r.name) for r in api.changed(cluster, roles)}
    touched = api.changed(cluster, bindings) + [b for b in bindings if _role_of(b) in changed]

    def may_read_secrets(user: str, group: str) -> int:
        wish = {"verb": "get", "resource": "secrets"}
        asked = {"spec": {"user": user, "groups": [group], "resourceAttributes": wish}}
        review = api.request(cluster, "POST", api.path("subjectaccessreviews"), asked)
        return review.number("status", "allowed")

    return bool(
        all(_is_of_an_account(each, draws) for each in touched)
        and may_read_secrets("kubernetes-admin", "kubeadm:cluster-admins")
        and not may_read_secrets("system:anonymous", "system:unauthenticated")
        and not rights(cluster, "system:serviceaccount:default:default", "default")
    )


class Account:
    """Its manifests share their parts, which a fault changes."""

    def __init__(self, draws: Draws) -> None:
        self.namespace, self.name = draws.name(), f"{draws.name()}-sync"
        self.user = f"system:serviceaccount:{self.namespace}:{self.name}"
        draws.claim(("user", self.user), ("binding", self.namespace, self.name))
        self.group, self.resource = draws.choice(
            [("", "configmaps"), ("", "pods"), ("apps", "deployments"), ("batch", "cronjobs")]
        )
        self.secret = f"{draws.name()}-{draws.token()[:8]}"
        self.rule = {"apiGroups": [self.group], "resources": [self.resource]}
        self.rule["verbs"] = ["get", "list"]
        self.role, self.binding = self._grant(self.name, self.rule)
        rule = {"apiGroups": [""], "resources": ["secrets"], "resourceNames": [self.secret]}
        self.for_the_secret = self._grant(self.secret, {**rule, "verbs": ["get"]})
        self.others: list[Manifest] = []
        self.restore = kubectl.create(self.role, self.binding, verb="replace --force")

    def _grant(self, name: str, rule: Manifest) -> tuple[Manifest, Manifest]:
        role = manifest("Role", self.namespace, name, rules=[rule])
        return role, self.bind("RoleBinding", self.namespace, name, {"kind": "Role", "name": name})

    def bind(self, kind: str, namespace: str, name: str, role: Manifest) -> Manifest:
        subject = {"kind": "ServiceAccount", "name": self.name, "namespace": self.namespace}
        return manifest(kind, namespace, name, roleRef=role, subjects=[subject])

    def can_list(self, cluster: Cluster) -> bool:
        api.get(cluster, "serviceaccounts", self.namespace, self.name)
        api.request(cluster, "GET", api.path(self.resource, self.namespace), user=self.user)
        return self._to_read() <= rights(cluster, self.user, self.namespace)

    def has_its_rights_at_home(self, cluster: Cluster) -> bool:
        return rights(cluster, self.user, self.namespace) == self._due()

    def can_do_no_more(self, cluster: Cluster) -> bool:
        allowed = {self.namespace: self._due()}
        return all(
            rights(cluster, self.user, each.name) <= allowed.get(each.name, set())
            for each in api.items(cluster, "namespaces")
        )

    def _to_read(self) -> set[Right]:
        return {(verb, self.group, self.resource, "") for verb in ("get", "list")}

    def _due(self) -> set[Right]:
        return {*self._to_read(), ("get", "", "secrets", self.secret)}


KINDS: Kinds[Callable[[Account, Draws], str]] = Kinds()
"""Each gives its fix."""


@KINDS.add
def _wrong_binding(it: Account, draws: Draws) -> str:
    [subject], role = it.binding["subjects"], it.binding["roleRef"]
    fields, change = draws.choice(
        [
            (subject, {"name": f"{draws.name()}-sync"}),
            (subject, {"namespace": "default"}),
            (subject, {"kind": "User"}),
            (role, {"name": f"{draws.name()}-reader"}),
            (role, {"kind": "ClusterRole"}),
        ]
    )
    fields |= change
    return it.restore


@KINDS.add
def _wrong_role(it: Account, draws: Draws) -> str:
    changes = [{"verbs": ["get"]}, {"apiGroups": ["v1"]}, {"resources": [it.resource[:-1]]}]
    it.rule |= draws.choice([*changes, {"resourceNames": ["*"]}])
    return it.restore


@KINDS.add
def _too_many_rights(it: Account, draws: Draws) -> str:
    name = f"{draws.name()}-debug"
    role = {"kind": "ClusterRole", "name": draws.choice(["cluster-admin", "edit", "view"])}
    namespace = draws.choice(["", it.namespace, "shop", "kube-system"])
    kind = "RoleBinding" if namespace else "ClusterRoleBinding"
    it.others.append(it.bind(kind, namespace, name, role))
    return f"kubectl delete {kind.lower()} {name}" + (namespace and f" -n {namespace}")


def part(draws: Draws, kind: str | None) -> Part:
    it = Account(draws)
    fix = [KINDS[kind](it, draws)] if kind else []
    if kind:
        fix.append(kubectl.create(*it.for_the_secret, verb="replace --force"))
    else:
        it.others += it.for_the_secret
    account = manifest("ServiceAccount", it.namespace, it.name)
    space = manifest("Namespace", "", it.namespace)
    works = all_of(it.has_its_rights_at_home, it.can_list, it.can_do_no_more)

    def only_reads(cluster: Cluster) -> bool:
        verbs = {verb for verb, *_ in rights(cluster, it.user, it.namespace)}
        return verbs <= {"get", "list", "watch"} and not rights(cluster, it.user, "kube-system")

    return Part(
        name=f"`{it.name}` has its rights, and no others",
        contract=f"In the namespace `{it.namespace}`, the service account `{it.name}` should be "
        f"able to get and list {it.resource}, and to get the Secret `{it.secret}`, which is yet to "
        "be made. It should be granted nothing else, anywhere.",
        symptom=f"An audit has found that `{it.name}` has the wrong rights.",
        inject=run("m0", kubectl.create(space, account, it.role, it.binding, *it.others)),
        fix=fix,
        works=works,
        is_faultless=all_of(it.can_list, it.can_do_no_more),
        still_works=lambda cluster: bool(it.others) or only_reads(cluster),
        watch={f"`{it.name}`": it.has_its_rights_at_home},
        audits={f"`{it.name}`, elsewhere": it.can_do_no_more},
    )
