"""The one machine of an episode's cluster that the agent cannot reach.

No action runs on it, and the switch loses its frames, except in the forks that are judged.
"""

from ..blocking import Cluster

JUDGE = "coppice-judge"
"""Its name, for a probe's `on`. It has the first machine's files, and runs none of its services."""


def boot(cluster: Cluster) -> None:
    """Requires a cluster that was created with it as its spare."""
    disconnect(cluster)
    cluster[JUDGE].reboot(rescue=True)
    cluster[JUDGE].exec("true").check()


def disconnect(cluster: Cluster) -> None:
    cluster.partition(JUDGE)


def connect(copy: Cluster) -> None:
    """The delays and losses on its links stay, since they are the task's.

    A task may also be asked to judge a cluster that is no episode's, and has no such machine.
    """
    if JUDGE not in copy._record.machines:
        return
    links = [link for link in copy.faults() if JUDGE in (link.source, link.target)]
    copy.heal(JUDGE)
    for link in links:
        if link.delay:
            copy.delay(link.source, link.target, seconds=link.delay, one_way=True)
        if link.loss:
            copy.drop(link.source, link.target, rate=link.loss, one_way=True)
