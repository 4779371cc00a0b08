# A result left without its digest, and a fork of the past without its check

**A result waits for its digest however long that takes. A fork of the past that cannot be checked is refused, unless the caller passes `allow_unchecked`.
Either gap needed a second bug to do harm, and neither fix adds a wait to the usual case.**

**How it showed.** With `digest.slow` and `replay.wrong_disk_byte` planted, a result left after 10 s, the host crashed, and the wrong replay was served.
A digest that failed was passed over in the same silence. A fork of the past whose later history was damaged was made with only a line in the host's log.

**The wait.** The limit of 10 s was there for one case: a cluster that is stalled within a step cannot be cut, and the client that waits may be the only one who would free the memory.
A limit on time also caught every busy host. Dropping it altogether would hang that client. So the limit now counts only looks at which the engine calls the cluster stalled and it is still uncut.
A digest that fails twice makes the call `Unavailable`, and the client asks again. A call's own `deadline` still ends the wait, since the other choice is to throw away finished results.

**The fork.** [The first version](new-replays-that-are-not-checked.md) argued that a refusal would withhold a sound past from those who need it most. It does not if the refusal names the way round.
The option is off by default because nothing can check such a fork. A replay that is found to differ is refused even with it.

**Tests.** `test_replay_checks.py: however_slow` and `cannot_be_checked`; `test_stalled_replays.py: no_longer_fits`.

**Cost.** One more fiber for each awaited digest. It asks the engine nothing unless the cut takes over half a second.
