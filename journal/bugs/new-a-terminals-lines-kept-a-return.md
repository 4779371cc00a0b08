# `Process.lines()` left a carriage return on each line of a terminal

**On a terminal it takes off both characters of a line's end.**

## How it showed
Found by a tester of the clients. It split at the newline alone.

## The test
`test_a_terminals_lines_come_without_their_ends` in `tests/test_whole_streams.py`.

## What it costs
Nothing.
