# A checkpoint was recorded that no host could load

**The engine loads every cut before it saves it, and a task log of any size is written and read a field at a time.
Whatever earlier builds could save now loads: an agent's queue of up to 1 GiB, and a log of over 2 GiB.
A checkpoint that is whole and yet does not load is gone round, like a damaged one.**

**How it showed.** In three ways, each at a clean restart, with the history already given up for the checkpoint.

1. Root in a guest asked for 24 MiB of standard input a byte at a time. Framed, that was a file of 288 MiB, and loading refused one of over 256.
2. A cluster held over 1 GiB of output. The store refused its task log, so exports, moves and `coppice down` failed. If the log happened to be of whole pages it was recorded,
   and over 2 GiB it could never be parsed.
3. Running commands held over 2 GiB. Protobuf's failure to serialize them went unchecked, and the checkpoint had none of them.

**Cause.** Saving and loading had different limits, and nothing compared them. The log was one message, in one string.

**Fix.** An agent's file may be as large as a manifest allows, which covers 64 MiB of input in frames of one byte. `Engine::Save` first runs `CutFromStateFiles` on what it is about to save.
`task_log_saving.cc` writes the same `TaskLogRecord` as before in pieces, padded to whole pages once it passes 4 MiB, and parses one in pieces. `Replayer::Reach` adds a checkpoint that
does not load to the damaged ones, and says DATA_LOSS only if no other way is left.

**Tests.** `cluster_test.cc: TheLongestQueueForAnAgent`, `task_log_test.cc: ALogOfOverTwoGibibytes`, and `test_held_output.py: over_a_gibibyte` and `gone_round`.
The first and the last failed with their fixes taken out, and the third fails on 3105860. No test has the engine refuse a save, since no cut is known that does not load.

**Cost.** A save parses its cut's small files once more. `TaskRecord` and `TaskLogRecord` reserve field 15 for padding, which earlier releases ignore. They still cannot load a log of over 2 GiB, nor such an agent's file.

**The queue's memory.** The queue is part of a guest's state, so its bytes cannot change. It took 12 times the input's size, up to 900 MiB for each machine, and could not be spilled.
Now `ByteQueue` compresses small pushes beyond its first mebibyte, also when it is loaded, and the cluster is charged for what that takes. Frames of one random byte come to under three bytes each.
The tests are `test_open_result_limits.py: takes_only_a_few_times`, which failed before, and `byte_queue_test.cc`. Only a queue that is over 1 MiB long pays for it, and no format or digest changes.

**What is left.** A save, a loan or a digest still spells the queue out, in several copies, for as long as that takes. A state file is one string unless it is of whole pages, and its bytes define the digest.
So it needs a streamed kind of state file throughout `src/pages` and `src/store`, which was not tried. `test_open_result_limits.py: is_saved_in` shows it, and is expected to fail.

Found by the review of commit 3105860 that covered the engine, and the one that covered the fleet, and the one that covered the API and the clients.
