# A refused command had emptied its file

**On a live cluster, `coppice exec … 'cat >f'` was refused for a full disk after it had emptied the file, and a refused upload had made its folders.
A task that has started now waits for room instead.**

**Found by** a model that checked clients' records against the promises.

**Cause.** An earlier fix took a live cluster's task for harmless until it had had some input, though its start had run.

**Fix.** Live clusters follow the rule of stepped ones: an upload asks for room before it starts, and no later piece is refused.

**Cost.** On a full disk, even a small streamed upload to a live cluster is refused.

**Test.** `test_large_inputs.py`: `changed_a_live_cluster`.
