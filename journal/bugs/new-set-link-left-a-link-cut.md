# The MCP tool `set_link` left a link cut that it was told to make slow

**It heals the link before it makes it slow or lossy.**

## How it showed
Found by a tester of the clients. Faults add up, so it said "Done." and no frame passed.

## The test
`test_a_link_that_is_made_slow_is_no_longer_cut` in `tests/test_mcp.py`.

## What it costs
One more input. The tool can no longer make a link both slow and lossy, and a delay or a loss that is refused leaves it healed.
