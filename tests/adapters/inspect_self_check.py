"""Inspect's own conformance suite for a sandbox."""

import pytest
from inspect_ai.util._sandbox.self_check import *  # noqa: F401, F403

from coppice.adapters.inspect_sandbox import CoppiceSandbox

pytestmark = pytest.mark.anyio

DENIED_TO_NO_ROOT = (
    "test_read_file_not_allowed",
    "test_write_text_file_without_permissions",
    "test_write_binary_file_without_permissions",
)


@pytest.fixture
def anyio_backend():
    return "asyncio"


@pytest.fixture
async def sandbox_env(request):
    if request.node.originalname in DENIED_TO_NO_ROOT:
        request.node.add_marker(pytest.mark.xfail(reason="the default user is root", strict=True))
    # Those need `adduser`.
    environment = "swarm" if request.node.originalname.endswith("as_user") else "minimal"
    machines = await CoppiceSandbox.sample_init("self-check", environment, {"clock": "stepped"})
    yield machines["m0"]
    await CoppiceSandbox.sample_cleanup("self-check", environment, machines, False)
