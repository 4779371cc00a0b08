# Old and young code

**Decision:** a full store of translations drops only its young code. A page that two machines had run is translated once more, as old code, and then stays.
In the test, siblings add no code at all after the second flush and each later one, where they had translated everything again.
All code is dropped only when the old fills three quarters of the store.

## The problem

Each diverged JVM adds [27 MiB of translations](slow-loops.md) that no other machine will run, so twenty of them fill a store of 512 MiB. It was emptied whole,
and every neighbour then translated its kernel and its daemons again. With a cold store, four Swarms run about 750 million instructions a second, and with a warm one 900 to 1,100, though on other commands.

## The options

- **Translate written pages later.** [That was tried](slow-loops.md): a fifth less code, for two fifths more time.
- **Free a translation when its page is freed.** Code of many pages lies side by side, and other pages jump into it, so this needs an allocator and a list of the jumps into each page. And a checkpoint
  keeps pages alive that will never run again.
- **Call a page old if its hash is already known**, as those of an image or a checkpoint are. But running a page makes its hash known, so each flush would promote every live page of every JVM.
- **Promote a page as soon as a second machine runs it.** Its doors would then turn away every caller that had been linked to them.
- **Decide at the flush**, when nothing runs. We built only this one. It costs one more translation of shared code in a host's life, and nothing on a host whose store never fills.

## How it works

Old code grows from the bottom of the store, and young code from the top, so either can use all of it. A flush remembers the hashes of the young pages that had more than one user.
The only pointers from old code to young are jumps to doors. The store notes where each led before it was linked, and a flush points it there again.

Our first test ran real guests through five flushes, and passed with that last step left out. So `code_store_test` checks the jump itself.

We have not run real JVMs on this. The tests' guests generate code in the same way, in a store of 8 MiB. Every machine still empties its TLB at a flush.
