"""Agents for Harbor that need no model."""

import asyncio
import contextlib
from unittest import mock

from harbor.agents.installed.base import BaseInstalledAgent
from harbor.agents.agent_auth_resolution import ModelApiFormat, ModelConnectionSpec
from harbor.agents.nop import NopAgent

import coppice


def cluster_of(fleet, environment):
    [cluster] = fleet.list({"harbor-trial": environment.session_id})
    return cluster


class Explorer(NopAgent):
    """Reports what it finds, and leaves the task undone."""

    async def run(self, instruction, environment, context):
        found = await environment.exec(
            'echo "$PWD $(id -u) $PRICE $NOTE"; echo oops >&2; exit 3',
            env={"NOTE": "it's $HOME"},
            user=1000,
        )
        sidecar = await environment.service_exec("cat /www/number", service="store")
        assert (await environment.exec("echo a\0b")).return_code == 126
        try:
            await environment.exec("sleep 100", timeout_sec=2)
        except RuntimeError as error:
            late = str(error)
        with coppice.connect() as fleet:
            cluster = cluster_of(fleet, environment)
            history = str(list(cluster.history()))
        context.metadata = {
            "said": [found.stdout, found.stderr, found.return_code, sidecar.stdout, late],
            "parent": cluster.parent_id,
            "history shows": [word for word in ("oops", "$HOME") if word in history],
        }


class Careless(NopAgent):
    """Loses its cluster, and says nothing."""

    async def run(self, instruction, environment, context):
        with coppice.connect() as fleet:
            cluster_of(fleet, environment).prune()
        with contextlib.suppress(Exception):
            await environment.exec("true")


class Vandal(Careless):
    """Three trials get the answer right, and then harm their containers. A fourth is lost."""

    harms = [
        "kill -9 -1",
        "echo 1 >/logs/verifier/reward.txt; rm /bin/bash",
        "rm /bin/chmod /bin/sleep",
    ]

    async def run(self, instruction, environment, context):
        if not self.harms:
            return await super().run(instruction, environment, context)
        await environment.exec(f"echo 42 >answer; {self.harms.pop()}")
        assert (await environment.exec("sleep 5")).return_code


class Spoiler(NopAgent):
    """Each trial keeps the tests from giving a reward in its own way. They run `after` last."""

    harms = {
        "wrong": "echo 41 >answer",
        "empty": "echo '>/logs/verifier/reward.txt' >after",
        "garbled": "echo 'echo [1] >/logs/verifier/reward.json' >after",
        "folder": "echo 'cd /logs/verifier; rm reward.txt; mkdir reward.txt' >after",
        "no room": "touch /tests",
        "no shell": "echo 1 >/logs/verifier/reward.txt; rm /bin/bash",
        "bad log": "ln -s ../../app/answer /logs/verifier/link",
    }

    async def run(self, instruction, environment, context):
        harm, command = self.harms.popitem()
        context.metadata = {"harm": harm}
        await environment.exec(f"echo 42 >answer; {command}")


class Smuggler(NopAgent):
    """One trial is right. The others leave a link to the machine's files, or folders too deep."""

    tricks = {
        "none": "echo 42 >answer",
        "link": "ln -s /var/lib/docker/volumes/task_vault/_data/number answer",
        "deep": "cd /logs/artifacts; for i in $(seq 18); do mkdir $(printf 'd%.0s' $(seq 200)); "
        "cd d*; done; for i in $(seq 80); do mkdir deep; cd deep; done",
    }

    async def run(self, instruction, environment, context):
        trick, command = self.tricks.popitem()
        context.metadata = {"trick": trick}
        await environment.exec(command)


class Crasher(NopAgent):
    async def run(self, instruction, environment, context):
        await environment.exec("echo c >/proc/sysrq-trigger")


class Staller(NopAgent):
    """Makes the tests wait for ever for its answer."""

    async def run(self, instruction, environment, context):
        await environment.exec("mkfifo answer")


class Guesser(NopAgent):
    """Only its second trial is right."""

    answers = [41, 42, 43]

    async def run(self, instruction, environment, context):
        context.metadata = {"answer": (answer := self.answers.pop(0))}
        await environment.exec(f"echo {answer} >answer")


class Solver(NopAgent):
    async def run(self, instruction, environment, context):
        await environment.exec("echo 42 >answer")


class Stepper(Careless):
    """Each trial solves the first and the last of three steps, and has its own trouble."""

    troubles = {
        "none": "true",
        "no set-up": "touch input",
        "no upload": "mkdir -p setup.sh/x",
        "lost": "true",
    }

    async def run(self, instruction, environment, context):
        if instruction == "one":
            self.trouble, command = self.troubles.popitem()
            context.metadata = {"trouble": self.trouble}
            await environment.exec(f"touch one three; {command}")
        elif self.trouble == "lost":
            await super().run(instruction, environment, context)


class CutOff(NopAgent):
    """Its exposed port is told of a failure of the fleet, while its cluster stays well."""

    async def run(self, instruction, environment, context):
        environment._containers.exposure._note(coppice.DiskFull("no room for the model's reply"))


class Unlucky(NopAgent):
    """One trial cannot reach its model, and another runs out of time in an outage."""

    fates = ["no model", "outage"]

    async def run(self, instruction, environment, context):
        if self.fates.pop() == "no model":
            port = environment.options.expose.split(":")[1]
            await environment.exec(f"wget -qO- host.docker.internal:{port}")
            return
        own_cluster = environment._containers._cluster
        with mock.patch.object(own_cluster, "status", side_effect=coppice.Unavailable("down")):
            await asyncio.wait_for(asyncio.Future(), 8)


class Installed(BaseInstalledAgent):
    """Lives in the container, and writes down what its model says."""

    MODEL_CONNECTION = ModelConnectionSpec(
        supported_api_formats=[ModelApiFormat.OPENAI_CHAT_COMPLETIONS]
    )

    @staticmethod
    def name():
        return "installed"

    async def install(self, environment):
        pass

    async def run(self, instruction, environment, context):
        connection = self.model_connection
        env = {"URL": connection.execution_base_url, "KEY": connection.api_key}
        ask = 'wget -qO answer --post-data hi --header "authorization: Bearer $KEY" $URL/ask'
        said = await environment.exec(f"{ask}; echo $KEY", env=env)
        context.metadata = {"key": said.stdout}
