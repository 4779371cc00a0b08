"""Uses `coppice mcp` with the official Python client. Its arguments are `coppice` and a fleet."""

import asyncio
import sys

from mcp import Client, StdioServerParameters, stdio_client

SERVER = StdioServerParameters(command=sys.argv[1], args=["mcp", f"--dir={sys.argv[2]}"])


async def use(mode: str, version: str) -> None:
    async with Client(stdio_client(SERVER), mode=mode) as client:
        assert client.protocol_version == version, client.protocol_version
        assert "exec" in [tool.name for tool in (await client.list_tools()).tools]
        made = await client.call_tool("create", {"environment": "minimal"})
        where = {"cluster": made.structured_content["cluster"], "machine": "m1"}
        ran = await client.call_tool("exec", {**where, "command": "hostname"})
        assert ran.structured_content["stdout"] == "m1\n"
        assert (await client.call_tool("exec", where)).is_error


asyncio.run(use("auto", "2026-07-28"))
asyncio.run(use("2026-07-28", "2026-07-28"))
asyncio.run(use("legacy", "2025-11-25"))
