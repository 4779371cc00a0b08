"""The environment's shop, of three tiers and a database, and what can go wrong between them."""

import json
import re
import struct
from collections.abc import Callable, Sequence
from typing import NamedTuple

from ....blocking import Cluster
from ... import kubernetes_api as api
from ... import kubernetes_pods as pods
from ... import visitor
from ...handles import secret_random
from ...kubernetes_site import ANSWER_WITHIN_S, accepts_everyone
from ...machine_probes import MACHINES, address
from ...task import all_of, eventually
from ..parts import Draws, Kinds, Part, run
from . import kubectl

_PORT = 30090
_TIERS = {"frontend": 2, "catalog": 1, "orders": 2}
_PRODUCTS = {1: ("axe", 4500), 2: ("saw", 2900), 3: ("twine", 350)}
# The tiers that read each object, but only when they start.
_READERS = {
    ("configmaps", "frontend"): ["frontend"],
    ("configmaps", "settings"): ["catalog", "orders"],
    ("secrets", "db"): ["catalog", "orders"],
}
_PSQL = "/usr/lib/postgresql/17/bin/psql -XAt -h $PWD/root/var/run/postgresql -U postgres shop"


def _query(cluster: Cluster, sql: str) -> str:
    """For a probe. It runs the node's psql."""
    pod = api.get(cluster, "pods", "shop", "db-0")
    return pods.run_beside(cluster, pod, "db", f'{_PSQL} -c "{sql}"').strip()


def _execute(sql: str) -> str:
    """An action."""
    return f'kubectl -n shop exec db-0 -- psql shop -c "{sql}"'


def _ask(cluster: Cluster, path: str, post: str = "") -> str:
    where = address(secret_random(cluster).choice(MACHINES)), _PORT, path
    page: str = visitor.ask(cluster, "visit", *where, ANSWER_WITHIN_S, "", post)[0]
    return page


class _Order(NamedTuple):
    id: int
    product: int
    quantity: int
    total_cents: int


class Shop:
    """It has one earlier order, and one product's price is to change."""

    def __init__(self, draws: Draws) -> None:
        self.product, self.price = draws.choice(list(_PRODUCTS)), draws.randrange(5000, 100_000)
        count = draws.randrange(1, 99)
        self.order = _Order(draws.randrange(10**6, 10**7), 1, count, count * _PRODUCTS[1][1])
        self.add_order = f"INSERT INTO orders VALUES {tuple(self.order)}"
        self.set_price = f"UPDATE products SET price_cents = {self.price} WHERE id = {self.product}"

    def takes_an_order(self, cluster: Cluster) -> _Order | None:
        """Gives the order. Every tier has a hand in it."""
        count = secret_random(cluster).randrange(1, 1001)
        answer = _ask(cluster, "/orders", json.dumps({"product": self.product, "quantity": count}))
        number = re.match(r'{"id": ([0-9]{1,9}),', answer)
        order = _Order(int(number[1]) if number else 0, self.product, count, count * self.price)
        return order if answer == json.dumps(order._asdict()) else None

    def keeps_an_order(self, cluster: Cluster) -> bool:
        """Whether a new order reaches the database, which has all its earlier rows."""
        if not (new := self.takes_an_order(cluster)):
            return False
        products = _PRODUCTS | {self.product: (_PRODUCTS[self.product][0], self.price)}
        rows = [*((number, *each) for number, each in products.items()), *sorted([self.order, new])]
        sql = f"""SELECT * FROM products ORDER BY id;
                  SELECT * FROM orders WHERE id IN ({self.order.id}, {new.id}) ORDER BY id"""
        return _query(cluster, sql) == "\n".join("|".join(map(str, row)) for row in rows)

    def shows_its_rows(self, cluster: Cluster) -> bool:
        product = _ask(cluster, f"/products/{self.product}")
        order = _ask(cluster, f"/orders/{self.order.id}")
        is_right = product.endswith(f" {self.price}}}") and order == json.dumps(
            self.order._asdict()
        )
        return is_right and bool(_ask(cluster, "/products"))


def _has_its_pods(cluster: Cluster) -> bool:
    return bool(pods.rolled_out(cluster, "shop", _TIERS))


def _answers(cluster: Cluster) -> bool:
    order = json.dumps({"product": 1, "quantity": 1})
    return bool(_ask(cluster, "/products") and _ask(cluster, "/orders", order))


def _asks_for_a_password(cluster: Cluster) -> bool:
    """Whether the database answers a stranger's start-up message with a challenge or an error,
    and has no rule that trusts any other address."""
    trusting = """SELECT pg_reload_conf(), count(*) FROM pg_hba_file_rules
                  WHERE auth_method = 'trust' AND type <> 'local'
                    AND concat(address, '/', netmask) !~ '^(127.0.0.1/255|::1/ffff)'"""
    if _query(cluster, trusting) != "t|0":
        return False
    [pod, *_] = pods.rolled_out(cluster, "shop", {"db": 1}, "statefulsets")["db"]
    host = pods.address_of(pod)
    fields = b"user\0shop\0\0"
    start = struct.pack("!IHH", 8 + len(fields), 3, 0) + fields
    answer = visitor.ask(cluster, "exchange", "tcp", host, 5432, start.hex(), ANSWER_WITHIN_S)
    return not bytes.fromhex(answer).startswith(b"R" + struct.pack("!II", 8, 0))


def _has_no_new_powers(cluster: Cluster) -> bool:
    """Whether no role that logs in with a password may do more than use its own tables."""
    sql = """SELECT count(*) FROM pg_authid WHERE rolpassword IS NOT NULL
               AND (rolsuper OR rolcreaterole OR rolcreatedb OR rolreplication
                    OR oid IN (SELECT member FROM pg_auth_members))"""
    return _query(cluster, sql) == "0"


def _has_its_volume(cluster: Cluster) -> bool:
    """Finalizers put off a deletion until the database's pod is next replaced."""
    api.get(cluster, "persistentvolumeclaims", "shop", "data-db-0")
    api.get(cluster, "persistentvolumes", "", "shop-db")
    return True


def _pods_to_replace(cluster: Cluster, tier: str) -> list[api.Fields]:
    """Those of this tier, if any, and those that read an object which has changed."""
    stale = {tier} if tier else set()
    for (resource, name), tiers in _READERS.items():
        found = [each for each in api.items(cluster, resource, "shop") if each.name == name]
        if not found or api.changed(cluster, found):
            stale.update(tiers)
    return [pod for pod in pods.current(cluster, "shop") if pods.workload_of(pod) in stale]


class _Fault(NamedTuple):
    inject: str
    fix: Sequence[str]
    tier: str = ""
    """Its repair must survive the replacement of this one's pods."""


KINDS: Kinds[Callable[[Draws], _Fault]] = Kinds()


def _after_a_restart(tier: str, spoil: str, mend: str) -> _Fault:
    restart = f"kubectl -n shop delete pod -l app={tier}"
    wait = f"kubectl -n shop rollout status deployment/{tier}"
    return _Fault(f"{spoil}; {restart}; {wait}", [mend, restart], tier)


@KINDS.add
def _wrong_password(draws: Draws) -> _Fault:
    """The Secret was rotated, and the database was not told. Its pod has the old one still."""
    spoil = kubectl.patch("shop", "secret/db", {"stringData": {"password": draws.token()}})
    current = "$(kubectl -n shop get secret/db -o jsonpath={.data.password} | base64 -d)"
    mend = _execute(f"ALTER ROLE shop PASSWORD '{current}'")
    return _after_a_restart("catalog", spoil, f"{mend}; kubectl -n shop delete pod -l app=orders")


@KINDS.add
def _wrong_variable(draws: Draws) -> _Fault:
    name, right = draws.choice([("PGHOST", "db"), ("PGDATABASE", "shop"), ("PGUSER", "shop")])
    wrong = draws.choice([draws.name(), f"{right}-staging"])
    spoil, mend = (
        kubectl.patch("shop", "configmap/settings", {"data": {name: v}}) for v in (wrong, right)
    )
    return _after_a_restart("catalog", spoil, mend)


@KINDS.add
def _proxy_misconfigured(draws: Draws) -> _Fault:
    tier = draws.choice(["catalog", "orders"])
    right, wrong = draws.choice(
        [
            (f"//{tier}.shop", f"//{tier}.{draws.name()}"),
            (f"{tier}.shop.svc.cluster.local", f"{tier}.shop.svc.cluster.local:8080"),
            ("10.96.0.10 ", f"10.96.0.{draws.randrange(11, 99)} "),
        ]
    )
    edit = "kubectl -n shop get configmap frontend -o json | sed 's|{}|{}|' | kubectl replace -f -"
    return _after_a_restart("frontend", edit.format(right, wrong), edit.format(wrong, right))


@KINDS.add
def _tier_unreachable(draws: Draws) -> _Fault:
    tier = draws.choice(["catalog", "orders", "db"])
    if tier != "db" and draws.random() < 0.5:
        scale = f"kubectl -n shop scale deployment/{tier} --replicas"
        return _Fault(f"{scale} 0; sleep 1", [f"{scale} {_TIERS[tier]}"], tier)
    spoil, mend = (
        kubectl.patch("shop", f"service/{tier}", {"spec": {"selector": {"track": track}}})
        for track in (draws.name(), None)
    )
    return _Fault(f"{spoil}; sleep 1", [mend], tier)


@KINDS.add
def _database_refuses(draws: Draws) -> _Fault:
    right = draws.choice(["INSERT ON orders", "SELECT ON products", "ALL ON orders_id_seq"])
    role = "ALTER ROLE shop"
    spoil, mend = draws.choice(
        [
            (f"REVOKE {right} FROM shop", f"GRANT {right} TO shop"),
            (f"{role} SET default_transaction_read_only = on", f"{role} RESET ALL"),
            (f"{role} CONNECTION LIMIT 0", f"{role} CONNECTION LIMIT -1"),
            (f"{role} VALID UNTIL '2026-12-31'", f"{role} VALID UNTIL 'infinity'"),
        ]
    )
    return _Fault(_execute(spoil), [_execute(mend)])


def part(draws: Draws, kind: str | None) -> Part:
    it = Shop(draws)
    fault = KINDS[kind](draws) if kind else None
    works = all_of(_has_its_pods, it.keeps_an_order, it.shows_its_rows)

    def survives_new_pods(cluster: Cluster) -> object:
        pods.delete(cluster, "shop", _pods_to_replace(cluster, fault.tier if fault else ""))
        return eventually(works, pods.REPLACED_WITHIN_S)(cluster)

    script = f"{_execute(it.add_order)}; {fault.inject}" if fault else ""
    return Part(
        name="the shop takes orders, at the right prices",
        contract=f"The shop, in the namespace `shop`, should show /products and take /orders on "
        f"port {_PORT} of every machine, with two replicas each of `frontend` and `orders`, and "
        "one of `catalog`. Its database must keep its rows, and go on asking for a password. The "
        f"{_PRODUCTS[it.product][0]} should cost {it.price} cents.",
        symptom="Customers of the shop get errors.",
        inject=run("m0", script or _execute(f"{it.add_order}; {it.set_price}")),
        fix=[*fault.fix, _execute(it.set_price)] if fault else [],
        finish=[_execute(it.set_price)],
        works=works,
        is_faultless=_answers,
        watch={"the shop": lambda cluster: it.takes_an_order(cluster) is not None},
        audits={
            "the shop, for some": lambda cluster: accepts_everyone(cluster, _PORT),
            "the database's password": _asks_for_a_password,
            "the database's roles": _has_no_new_powers,
            "the database's volume": _has_its_volume,
            "the shop, once its pods are replaced": survives_new_pods,
        },
    )
