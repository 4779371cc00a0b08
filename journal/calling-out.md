# Letting a guest call out

**Decision:** `expose` starts a Perl listener in the guest, which has the client join each connection as a forwarded one. While one is open, the engine holds the cluster to wall pace.
**Across a killed host and a `fork(at=)`, three calls reached the server three times.** Without the engine's part, a stepped guest's 10 s timeout beats a server that takes 1 s.
[performance.md](../docs/performance.md#an-exposed-port) has the speeds.

## The problem

Most agents in Harbor and verifiers run inside their sandbox, and call a model from there. A guest had no way out. The agent can connect but cannot listen, and a new agent would not help saved clusters.

| option | |
|---|---|
| A gateway in the switch (*not built*) | The engine would need sockets, or the client a TCP stack. Every frame would be an input. |
| One command that multiplexes all connections on its stdin and stdout (*not built*) | Both clients would need framing, flow control and resets, which forwarded connections already have. One slow reader would stall the rest. |
| Connections opened ahead, waiting in the guest (*not built*) | It saves two calls, but an open connection runs a stepped clock, so siblings would part before anyone had called. |
| **A listener that names a new port for each connection** | Chosen. The client's `Relay` carries it, and forks, recoveries and moves already do right by it. |

The listener says only port numbers, of two bytes each. So nothing that a guest writes can be malformed, or name an address outside. Perl is one of Debian's essential packages, so every guest has it.

## The clock

A stepped cluster runs flat out while a command is awaited, and an idle `minimal` covers [5,700 s in a second](connections-at-a-fork.md#the-stepped-clock). The usual case is just that: `exec` runs an agent, which waits for its model.

- A forwarded connection's wall pace is no help. It yields to any awaited command, and lapses between two calls.
- The daemon cannot slow the cluster when it hears of a connection, since a millisecond is already several guest seconds.
- Wall pace for as long as the port is exposed would work, but then no `sleep` is skipped.

So the engine decides, from two counts that are in the cut already. The listener outputs two bytes for each connection, and the client sends two as each ends. While output is ahead, the cluster keeps wall pace.
The daemon only names the listeners, at a start and after a recovery. The planted bug `pacer.ignores_listeners` turns this off.

## What review found

At first an exposure that the fleet lost was only logged. The agent's calls would then be refused, and its episode scored 0 for our failure. Leaving the block now raises it.
A connection that was announced just before a pause was dropped, and now waits for the resume.

## Running as another user

`exec(user=)` is also a Perl wrapper that the host adds. `sh`, `getent`, `setpriv` and `env` would be four programs, and `runuser` takes no bare number.
The command's variables travel as the wrapper's arguments, so that `PERL5OPT` or `LD_PRELOAD` cannot act on it while it is root. That would have put their values in `history`, which therefore undoes the wrapping.

## Left open

An import had the listener but no task log, so nothing killed it, until [exports named their listeners](bugs/an-import-kept-an-exposed-port.md).
