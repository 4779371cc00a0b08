# A reply ran on the wrong machine, or ended its episode

**`m3:` before a code fence ran on m0, and the `done` of an unfenced loop ended the episode. A reply that can be read in two ways is now a format error.** R01 of ee228749's list.

**Found by.** A model that tested the connectors.

**How it showed.** The right repair earned 0, and the model was told nothing.

**Cause.** The parser looked for other actions only in whole lines of the prose, and gave any fence without a name to the first machine. It also stopped looking inside a fence at the first `<<`.

**Fix.** [replies.py](../../python/coppice/rl/replies.py) refuses a fence without a name if the prose, a comment or a shell's prompt names another machine; a `done` after a `do` or after `MACHINE: `; a command that begins an earlier sentence; and a second action inside a command, outside its here-documents. To run `m3:` and a fence on m3 was rejected: "m3 is down, so:" would need a guess.

**Cost.** Some harmless replies cost a step, such as "Fixed m3: it was down" and then `done`.

**What remains.** Prose that means another machine without naming it, such as "on the last node", still runs on the first.

**Test.** `test_replies.py: two_ways`, and a seeded run of 20,000 random replies.
