# Thirty hosts, for the release

## What only more machines can say

These were written down before any machine was borrowed.

1. **What is *usable* once siblings wait for a shell's pages,** over three hops of a network that uses the hosts' own cores?
2. **Does the [steered stream](an-ageing-tree.md) keep an old tree's first command short** when nine hosts fault at once, and what does its speed cost other forks?
3. **What do forks and commands wait for** when one of thirty busy hosts is frozen, destroyed or restarted?
4. **Do 30,000 rollouts an hour hold** for longer than three minutes?
