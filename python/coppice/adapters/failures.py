"""Keeps the fleet's failures apart from a guest's, for frameworks that drive a sandbox."""

from collections.abc import Callable
from typing import TypeVar

from .. import errors
from ..rl.aio import in_thread

Value = TypeVar("Value")


class FleetFailure(RuntimeError):
    """It fails the rollout. A framework would show some of Coppice's own errors to the model."""


async def call(function: Callable[[], Value]) -> Value:
    """Makes a blocking call, and tells a guest's failure from the fleet's."""
    try:
        return await in_thread(function)
    except errors.Error as error:
        if errors.is_guests_doing(error):
            raise
        raise FleetFailure(f"{type(error).__name__}: {error}") from error
