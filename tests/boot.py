"""Boots the environment that it is given, unless the user's cache has it already."""

import sys

from coppice.local import LocalFleet

if __name__ == "__main__":
    with LocalFleet("16GiB") as local:
        local.json("create", *sys.argv[1:], "--paused")
        # The suite does so, since a host evicts only the environments whose locks it can take.
        print(f"Lock {local.json('cached', *sys.argv[1:])['dir']}.lock to keep it.")
