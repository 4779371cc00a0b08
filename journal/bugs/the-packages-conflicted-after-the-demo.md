# The packages conflicted after the demo

**B1 and K54 of ee228749's list. On a new Debian 12, `make demo` worked, and then `make` and `make test` stopped at a conflict of packages.
`scripts/packages.txt` now lists `python3-munkres`.**

**Found by** a model that ran CI on a new machine.

**The cause.** `python3-matplotlib` leads to `python3-scipy | python3-munkres`. apt takes the first, which brings `libboost1.74-dev`, and that conflicts with the 1.81 that the demo has installed.

**The cost.** One more package.

**The test.** `test_packages.py` has apt plan both steps, from an empty system.
