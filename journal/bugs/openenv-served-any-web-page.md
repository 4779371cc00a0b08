# The OpenEnv server obeyed any web page

**It took a WebSocket with a foreign `Origin`, so a page in the user's browser could play episodes on the fleet.** S06 of ee228749's list.

**Found by.** A model that tested the guards.

**Cause.** Browsers let any page open a WebSocket to the loopback, and OpenEnv checks nothing.

**Fix.** A request with an `Origin` is refused unless that equals its `Host`, and is an address or a name with no dot. A site can point its own name at the loopback, so equality alone would not do.

**Cost.** A client that sends an `Origin`, and reaches the server by a name with a dot, must leave that header out.

**Test.** `test_adapters.py: openenv`.
