# Gymnasium's async vector garbled text

**`RepairEnv` refuses to run in a worker of `AsyncVectorEnv`. Found by a tester of the clients.**

## How it showed
With `vectorization_mode="async"`, every observation was 16,384 zeros. With `shared_memory=False` as well, a correct repair earned 0 after a `reset()`.

## The cause
Both are in Gymnasium 1.3.0. It decodes a `Text` space's shared memory once, when the vector is made.
Without shared memory, a worker whose episode had ended resets again at the step after a `reset()`, and drops that action.

## The fix
An environment cannot mend either from inside a worker, so `reset` raises there. The default vector steps all its episodes at once, and forks them together.

## The test
`test_a_vector_of_processes_is_refused` in `tests/test_gymnasium.py`.

## What it costs
That mode cannot be used, even with a later Gymnasium that has mended it.
