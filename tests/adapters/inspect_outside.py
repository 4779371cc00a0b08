"""A sample in Inspect downloads, and calls a model, from its sandbox."""

import os
import sys
from pathlib import Path

import inspect_ai
from inspect_ai.dataset import Sample
from inspect_ai.solver import solver
from inspect_ai.util import sandbox

import coppice.adapters.inspect_sandbox  # noqa: F401

sys.path.append(str(Path(__file__).parents[1]))
from web_server import MODEL, WebServer  # noqa: E402


@solver
def running(command: str):
    async def solve(state, generate):
        state.output.completion = (await sandbox().exec(["sh", "-c", command])).stdout
        return state

    return solve


def run(command: str):
    metadata = {
        "allow": ["other.test"],
        "serve": {MODEL: model.address},
        "serve_keys": {MODEL: {"x-api-key": "MODELS_KEY"}},
    }
    sample = Sample("Ask.", metadata=metadata, sandbox=("coppice", sys.argv[1]))
    task = inspect_ai.Task([sample], solver=running(command))
    [log] = inspect_ai.eval(task, "mockllm/model", display="none")
    return log.samples[0]


os.environ["MODELS_KEY"] = "the real key"
with WebServer(lambda call: call.reply(b"said")) as model:
    sample = run(f"curl -sS https://other.test/file; curl -sS -d hi {MODEL}")
    assert sample.output.completion == "/filesaid", sample
    assert model.heard[0].headers["x-api-key"] == "the real key"
