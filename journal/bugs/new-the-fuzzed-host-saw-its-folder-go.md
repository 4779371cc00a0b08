# The fuzzed host saw its folder go

**`fuzz-api` ends its host before it removes the host's folder. Found by CI.**

## How it showed

`fuzz-api` failed 8 of 72 runs, each after its last input, with "host/lock has been deleted or replaced, so this host stops".

## The cause

The test's host runs on threads of the test's own process. At exit the test removed its temporary folder and then ended with status 0.
Since [a host exits when its folder goes](new-a-host-outlived-its-folder.md), and looks every 50 ms, the host sometimes ended the process first, with status 1.
The host was right, and the test was wrong. No other test runs a host in its own process.

## The fix

The process now replaces itself with `rm`. That ends every thread of the host before a file is removed. No check has changed.

## The test

`fuzz-api` itself, which then passed 160 of 160 runs on a busy machine.

## What it costs

Nothing.
