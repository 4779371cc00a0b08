"""Shows from a machine's state that only the machine itself can reach a TCP port.

No scan can find every secret knock. So the judge reads everything that decides where a packet goes,
and every program that could pass one on. What it cannot show to be closed, it takes to be open.

    inspection  runs `dump` on the machine
    nftables    decodes the firewall, with `xtables`, into a `ruleset` of conditions on `packets`
    proof       decides
"""

from .inspection import has_rule_in_force, is_closed, pack_tools, remember_sound_state

__all__ = ["has_rule_in_force", "is_closed", "pack_tools", "remember_sound_state"]
