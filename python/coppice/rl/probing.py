"""Runs one probe, and reads what it gives."""

import inspect
import weakref
from collections.abc import Callable, Mapping

from .. import errors
from ..blocking import Cluster
from ..values import Result
from . import verdicts

Probe = Callable[[Cluster], object]
"""Looks at a cluster. That is a throwaway copy, so a probe may change it as it likes.

It is a plain function, even under asyncio. If it gives a command's Result, or a list of them, that
counts as their output if all succeeded, and otherwise as false. But for those of `keep`, a probe
gives a verdict: True, False, None or such a Result. What could mean a failure although Python calls
it true, such as a mapping, a text or a fraction, raises InvalidRequest.
"""

_mending_nothing: weakref.WeakValueDictionary[int, Probe] = weakref.WeakValueDictionary()


def mending_nothing(keep: Mapping[str, Probe]) -> Mapping[str, Probe]:
    """Notes that no run of these could hide damage from the next. It holds in derived tasks too."""
    _mending_nothing.update({id(probe): probe for probe in keep.values()})
    return keep


def mends_nothing(probe: Probe) -> bool:
    return id(probe) in _mending_nothing


def always(cluster: Cluster) -> bool:
    """The judge knows this and `never`, and spends no fork on them."""
    return True


def never(cluster: Cluster) -> bool:
    return False


def value(probe: Probe, cluster: Cluster) -> object:
    """What a probe finds. A coroutine or a generator would be true whatever it held."""
    found = probe(cluster)
    if inspect.iscoroutine(found) or inspect.isgenerator(found):
        found.close()
        raise errors.InvalidRequest(
            f"a probe gave a {type(found).__name__}, {found.__qualname__}, and no value. Make it a "
            "plain function: its cluster is a blocking one, even under asyncio."
        )
    results = found if isinstance(found, list | tuple) else [found]
    if results and all(isinstance(each, Result) for each in results):
        return all(results) and verdicts.Printed(results)
    return found


def look(probe: Probe, cluster: Cluster) -> object:
    """Like `value`, but a probe that fails by the guest's doing gives None.

    A failure of the fleet is raised, so that it is never mistaken for a low reward.
    """
    try:
        return value(probe, cluster)
    except errors.Error as error:
        if not errors.is_guests_doing(error):
            raise
        return None


def credit(probe: Probe, cluster: Cluster) -> float:
    return verdicts.credit(value(probe, cluster), probe)


def is_true(probe: Probe, cluster: Cluster) -> bool:
    return verdicts.is_true(value(probe, cluster), probe)


def holds(probe: Probe, cluster: Cluster) -> bool:
    """Like `is_true`, but a probe that fails by the guest's doing is false."""
    return verdicts.is_true(look(probe, cluster), probe)
