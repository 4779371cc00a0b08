# A refused `set_link` healed the link

**The MCP tool checks its delay and loss before it changes anything. Found by a tester of the clients.**

## How it showed
On a link that was cut, `set_link(state="lossy", loss=30)` was refused, and the partition was gone.

## The cause
An earlier fix made a state replace the last, by healing the link first. The new fault was checked only after that.

## The test
`test_a_link_stays_cut_if_its_new_state_is_refused` in `tests/test_mcp.py`.

## What it costs
Nothing.
