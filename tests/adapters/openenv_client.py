"""Plays three siblings with OpenEnv's client. Its arguments are a URL, a seed and a fix."""

import asyncio
import sys

from openenv import GenericEnvClient

import coppice

URL, SEED, FIX = sys.argv[1:]


async def play(action: str, lose_it: bool = False) -> tuple[str, object]:
    async with GenericEnvClient(base_url=URL, message_timeout_s=600) as client:
        first = await client.reset(seed=int(SEED), level="easy")
        assert "You are on call" in first.observation["text"]
        look = await client.step({"reply": "Let me see.\n`m0: date +%N; echo $RANDOM`"})
        assert (look.reward, look.done, look.observation["exit_code"]) == (0, False, 0)
        assert (await client.step({"reply": "reboot is an idea"})).observation["format_error"]
        await client.step({"reply": action})
        if lose_it:
            with coppice.connect() as fleet:
                fleet.get((await client.state())["episode_id"]).prune()
        try:
            last = await client.step({"reply": "done"})
        except RuntimeError:
            return look.observation["text"], "error"
        assert last.done and list(last.observation["goals"].values()) == [bool(last.reward)]
        return look.observation["text"], last.reward


async def main() -> None:
    seen, rewards = zip(*await asyncio.gather(play(FIX), play("wait 1"), play(FIX, lose_it=True)))
    assert (len(set(seen)), rewards) == (1, (1, 0, "error")), (seen, rewards)


asyncio.run(main())
