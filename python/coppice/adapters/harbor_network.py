"""A trial's network in Harbor: what each phase may download, and the way to its agent's model.

Harbor tells an environment neither which model its agent calls nor when, so `install` wraps the
method that runs the agent.
"""

import ipaddress
import json
import re
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import urlsplit

from harbor.agents.installed.base import BaseInstalledAgent
from harbor.models.task.config import NetworkMode, NetworkPolicy
from harbor.trial.trial import Trial

from .. import upstream

_PATIENCE_S = 60
_TIMEOUT_S = 600
# An agent's client may check what its key begins with.
_KEPT_OF_KEY = re.compile("([a-z]{2,6}-){0,2}")
_DOCKERS_HOST = "host.docker.internal"
_LOCAL_ENDINGS = (".arpa", ".invalid", ".local", ".localhost", ".svc")


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


@dataclass(frozen=True)
class Model:
    """A server that this process calls for an agent in a container."""

    origin: str
    """As the agent is to call it."""
    to: str
    told: str
    """The origin that Harbor tells the agent. If no guest could find it, `origin` replaces it."""
    key: str = ""

    @classmethod
    def at(cls, url: str, key: str, number: int) -> "Model":
        parts = urlsplit(url)
        host, told = parts.hostname or "", f"{parts.scheme}://{parts.netloc}"
        is_findable = (
            "." in host and not host.endswith(_LOCAL_ENDINGS) and not _is_address(host)
        ) and parts.port is None
        origin = told if is_findable else f"{parts.scheme}://model-{number}.coppice.example"
        return cls(origin, told.replace(_DOCKERS_HOST, "127.0.0.1"), told, key)

    @property
    def dummy_key(self) -> str:
        kept = _KEPT_OF_KEY.match(self.key)
        return f"{kept[0] if kept else ''}coppice-has-the-real-key"

    def for_guest(self, text: str) -> str:
        text = re.sub(re.escape(self.told) + r"(?![\w.:-])", self.origin, text)
        return text.replace(self.key, self.dummy_key) if self.key else text


class ModelServer:
    """Answers for a model. It puts the real key where the agent has put the dummy."""

    def __init__(self, model: Model) -> None:
        self.model = model
        self.is_wanted = True
        self._server = upstream.Upstream(model.to, _PATIENCE_S, _TIMEOUT_S, is_repeatable=True)
        self._keys = upstream.Keys({"key": model.key})

    def __call__(self, request: upstream.Request) -> upstream.Answer:
        if key := self.model.key:
            dummy = self.model.dummy_key
            headers = {name: value.replace(dummy, key) for name, value in request.headers.items()}
            request = replace(request, headers=headers, path=request.path.replace(dummy, key))
        answer = self._server.answer(request, lambda: self.is_wanted)
        assert isinstance(answer.body, bytes)
        headers = {name: self._keys.mask_text(value) for name, value in answer.headers.items()}
        return upstream.Answer(self._keys.mask(answer.body), answer.status, headers)


def models_of(trial: Trial) -> list[Model]:
    """Other agents call their models from Harbor's own process."""
    models: dict[str, Model] = {}
    for agent in trial.agent, trial.user_agent:
        if not isinstance(agent, BaseInstalledAgent):
            continue
        connection = agent.model_connection
        if url := connection.execution_base_url or connection.inference_base_url:
            # Servers that need no key are given a word such as "EMPTY".
            key = (
                connection.api_key if len(connection.api_key or "") >= upstream.SHORTEST_KEY else ""
            )
            model = Model.at(url, key, len(models))
            models.setdefault(model.told, model)
    return list(models.values())


def allowed_by(policy: NetworkPolicy, models: Iterable[Model]) -> list[str]:
    if policy.network_mode == NetworkMode.PUBLIC:
        return ["*"]
    served = {urlsplit(model.told).hostname for model in models}
    hosts = [host for host in policy.allowed_hosts if host not in {*served, _DOCKERS_HOST}]
    for host in hosts:
        if _is_address(host) or "." not in host:
            raise ValueError(f"the task allows {host}, but guests reach only names that have a dot")
    return hosts


def outside_table(allowed: list[str], recording: str, is_offline: bool) -> str:
    settings = {"allow": allowed, "recording": recording, "offline": is_offline}
    return "\n[outside]\n" + "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items())


def install(environment_type: type) -> None:
    """Trials in other environments are left as they are."""
    harbors = Trial._run_agent_phase

    async def run_agent_phase(trial: Trial, *args: Any, **options: Any) -> Any:
        environment = trial.agent_environment
        if not issubclass(type(environment), environment_type):
            return await harbors(trial, *args, **options)
        async with environment.serving(models_of(trial)):
            return await harbors(trial, *args, **options)

    Trial._run_agent_phase = run_agent_phase
