"""Run by `coppice job`, as `python -m coppice.job OPTIONS_AS_JSON COMMAND...`."""

import json
import signal
import subprocess
import sys
import threading
from contextlib import ExitStack

from ..errors import Error
from .options import JobError, Options
from .servers import say
from .task import Task


def main() -> int:
    options = Options(**json.loads(sys.argv[1]))
    signalled = threading.Event()
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGUSR1:
        signal.signal(number, lambda *_: signalled.set())
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # As it is under `nohup`.
        signal.signal(signal.SIGHUP, lambda *_: signalled.set())
    try:
        with ExitStack() as cleanup:
            code = Task(options, cleanup, signalled).run(sys.argv[2:])
        return code
    except (JobError, Error, OSError, subprocess.CalledProcessError) as error:
        say(str(error))
        return 1


if __name__ == "__main__":
    sys.exit(main())
