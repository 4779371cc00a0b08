"""Faults that keep customers from an application's pods, which run: in its Service or Ingress."""

from collections.abc import Callable

from ..parts import Draws, Kinds, Part
from . import app
from .app import NODE_PORTS, App, Fault
from .kubectl import Manifest

KINDS: Kinds[Callable[[App, Draws], str]] = Kinds()
"""Each gives its fix."""


@KINDS.add
def _wrong_selector(it: App, draws: Draws) -> str:
    other = draws.name()
    selectors = [{"app": f"{it.name}-v2"}, {"app": it.name, "track": other}, {"name": it.name}]
    it.service["selector"] = draws.choice(selectors)
    return it.patch("service", selector={"$patch": "replace", "app": it.name})


@KINDS.add
def _wrong_target_port(it: App, draws: Draws) -> str:
    if wrong := draws.choice([443, 8080, "web", None]):
        it.service_port["targetPort"] = wrong
    else:
        it.container["ports"][0]["containerPort"] = draws.port()
    return it.patch("service", ports=[{"port": 80, "targetPort": 80}])


@KINDS.add
def _wrongly_published(it: App, draws: Draws) -> str:
    right = {**it.service_port, "protocol": "TCP"}
    match draws.choice(["port", "protocol", "type", "policy"]):
        case "port":
            it.service_port["nodePort"] = draws.fresh(NODE_PORTS)
        case "protocol":
            it.service_port["protocol"] = "UDP"
        case "type":
            _make_internal(it)
        case "policy":
            it.service["externalTrafficPolicy"] = "Local"
    return it.patch("service", type="NodePort", externalTrafficPolicy="Cluster", ports=[right])


def _make_internal(it: App) -> None:
    del it.service["type"], it.service_port["nodePort"]


@KINDS.add
def _broken_ingress(it: App, draws: Draws) -> str:
    _make_internal(it)
    it.host = f"{it.name}.example.com"

    def spec(
        class_: str = "traefik", host: str = it.host, service: str = it.name, port: int = 80
    ) -> Manifest:
        backend = {"service": {"name": service, "port": {"number": port}}}
        paths = [{"path": "/", "pathType": "Prefix", "backend": backend}]
        return {"ingressClassName": class_, "rules": [{"host": host, "http": {"paths": paths}}]}

    wrong = [spec(class_="nginx"), spec(host=f"{it.name}.example.org")]
    wrong += [spec(service=f"{it.name}-svc"), spec(port=8080)]
    it.others.append(it.manifest("Ingress", spec=draws.choice(wrong)))
    return it.patch("ingress", **spec())


def part(draws: Draws, kind: str | None) -> Part:
    it = App(draws)
    return app.part(it, draws, Fault([KINDS[kind](it, draws)], it.replicas) if kind else None)
