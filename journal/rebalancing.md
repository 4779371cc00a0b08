# Rebalancing

**Decision:** a host whose clusters in use have needed more than it has for 2 s moves some to hosts that stay under 0.9 of theirs.
