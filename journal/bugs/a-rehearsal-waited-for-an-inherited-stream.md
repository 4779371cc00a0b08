# A rehearsal waited for an inherited stream

**`echo new | coppice exec FORK m0 'flock ... cat >f'` emptied the file, or never began, if the lock's holder was a streamed command that the fork had inherited.
That command never ended in the rehearsal.
The rehearsal's copy now frees such commands, as a fork does.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** A fork lets an inherited command write without a reader by an input that enters only once the fork goes on. The copy was cut before that, and was given no such input.

**Fix.** The copy gets a fork's task log, and the grants that follow from it.

**Cost.** None.

**Test.** `test_piped_input.py`: `waits_for_an_inherited_stream`.
