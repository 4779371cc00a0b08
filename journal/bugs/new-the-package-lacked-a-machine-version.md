# The package lacked the machine version that an upgrade from 2e434e9 needs

**The package now has each environment booted for every machine version.**

## How it showed

Found by the tester of the operator's tools, by reading. While a host of 2e434e9 is left, new clusters get machine version 2. [deployment.md](../../docs/deployment.md) says that the package has
what upgraded hosts then need, but it had only versions 3 and 4. A server with no Debian mirror could not create a cluster.

## The cause

`scripts/package` took the earlier release to be one machine version behind. 2e434e9 is two.

## The fix

It goes from `kOldestMachineVersion` to the newest.

## The test

[test_package.py](../../tests/test_package.py) asks the unpacked package for each version. Without the fix, version 2 "has not been booted on this machine".

## What it costs

One more booted copy of each environment, so that part of the package grows by half.
