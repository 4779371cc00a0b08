# The web page showed other things than happened

**It cut and joined commands, lost them behind typed keys, called a living cluster pruned, and showed another episode than was asked for.
It now shows what was asked for whole, or says what is missing.** W12 of ee228749's list.

**Who found it.** A model that used the page in Chromium.

**The cause.** A style clipped commands. The host sent the last 100 inputs, and the page then dropped those of streams. Any id that was not in the tree counted as pruned. The rewards page read its address once, and fell back to the first episode.

**The fix.** Commands keep their lines. The host pages back past streams' inputs, and the list says if there are earlier ones. The start of an id opens its cluster. The address and the chosen episodes follow each other, and a failed load is tried again. Steps are compared without their timeouts, and one that did not finish is marked. An answer that is 3 s late brings the warning, and dims the hosts. A search counts pruned clusters and knows roots' names. The footer wraps.

**What it costs.** Up to 21 reads of the history, in place of one, while a selected cluster streams.

**What remains.** A rollout that raises is in no log, so its group shows without it.

**The test.** The last four of `test_web.py`, and `follow_each_other` in `test_rewards_page.py`.
