// Splicing (src/tree/splice.h and sweep.cc) along one lineage, by two collectors that each decide on
// one tree and commit to a later one, while checkpoints of any ancestor arrive at any time.
//
// Node n starts at tick n, may be given an input in that tick, and is forked at tick n + 1. All but
// the last are pruned. A pruned node may have gone on after its fork, and have a late checkpoint of
// that. A stub takes the slot of the first node that it stands for. After every step, the last node
// must be rebuildable from what is durable.

#ifndef LAST
#define LAST 5
#endif

#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) >> (n) & 1)
#define WHEN(condition, action) if :: condition -> action :: else fi

byte given;  // The ticks in which an input entered. This and the next few are sets of nodes.

// ---- Durable ----

byte present = BIT(LAST + 1) - 1, stubs, inputs;
byte at_fork;             // Has a checkpoint of tick n + 1.
byte beyond_fork;         // Has one of its own later history, which is no part of the lineage.
bool first_checkpoint = true;  // The root's, at tick 0.

// ---- Under way ----

byte unrecorded = BIT(LAST) - 1;  // Each ancestor's owner may yet record one checkpoint.

typedef Sweep {
  bool pending, overtaken, first_checkpoint;
  byte history;   // The nodes whose inputs and checkpoints it deletes.
  byte nodes, top;  // The nodes that it splices, if any.
}
Sweep sweep[2];

hidden byte n, t, to, replayed, start, sound;

// recipe.cc and needs.cc. Sets `sound`, the nodes that are `replayed` from their origins, and the
// one at whose checkpoint the recipe starts, which is LAST for the root's first.
inline Outline() {
  to = LAST; n = LAST; replayed = 0; start = LAST; sound = true;
  do
  :: n == 0 -> sound = sound && first_checkpoint; break
  :: else ->
     n--;
     if
     :: HAS(present, n) ->
        WHEN(HAS(beyond_fork, n) && to > n + 1, sound = false);
        for (t : n + 1 .. to - 1) { WHEN(HAS(given, t), sound = false) }
        WHEN(HAS(at_fork, n), start = n; break);
        WHEN(HAS(given, n) && !HAS(inputs, n), sound = false);
        replayed = replayed | BIT(n); to = n
     :: else
     fi
  od;
  skip
}

#ifdef splice_needed_inputs
#define HAS_NEEDED_INPUT(n) false
#else
#define HAS_NEEDED_INPUT(n) HAS(given & replayed, n)
#endif
#ifdef splice_needed_checkpoint
#define STARTS_THE_RECIPE(n) false
#else
#define STARTS_THE_RECIPE(n) (n == start)
#endif

// Finds the garbage, and a run of redundant nodes that ends at `bottom`.
inline Survey(it, bottom) {
  Outline();
  it.pending = true;
  it.first_checkpoint = start != LAST;
  it.history = present & ~replayed & ~BIT(start) & (BIT(LAST) - 1) & (inputs | at_fork);
  t = 0;
  n = bottom;
  do
  :: n == 0 || (HAS(present, n) && (HAS_NEEDED_INPUT(n) || STARTS_THE_RECIPE(n))) -> break
  :: else -> WHEN(HAS(present, n), it.nodes = it.nodes | BIT(n); it.top = n; t++); n--
  od;
  WHEN(t < 2, it.nodes = 0; it.top = 0)
}

inline Commit(it, other) {
  if
  :: !it.overtaken ->
     WHEN(it.first_checkpoint, first_checkpoint = false);
     inputs = inputs & ~(it.history | it.nodes);
     at_fork = at_fork & ~(it.history | it.nodes);
     beyond_fork = beyond_fork & ~it.nodes;
     WHEN(it.nodes, present = present & ~it.nodes | BIT(it.top); stubs = stubs & present | BIT(it.top));
#ifndef no_guard
     other.overtaken = other.pending
#endif
  :: else
  fi;
  it.pending = false; it.overtaken = false; it.first_checkpoint = false;
  it.history = 0; it.nodes = 0; it.top = 0
}

// It is written under the ancestor's own id, so no recipe finds it once that node has gone.
inline RecordCheckpoint(set, node) {
  unrecorded = unrecorded & ~BIT(node);
#ifdef stub_keeps_the_id
  WHEN(HAS(present, node), set = set | BIT(node))
#else
  WHEN(HAS(present & ~stubs, node), set = set | BIT(node))
#endif
}

#define STEP(guard, action) d_step { guard -> action; Outline(); assert(sound) }

proctype Owner(byte node) {
end:
  if
  :: STEP(HAS(unrecorded, node), RecordCheckpoint(at_fork, node))
  :: STEP(HAS(unrecorded, node), RecordCheckpoint(beyond_fork, node))
  fi
}

// The parent of the live node is never spliced.
proctype Collector(byte me) {
end:
  do
  :: STEP(!sweep[me].pending, Survey(sweep[me], LAST - 2))
  :: STEP(!sweep[me].pending, Survey(sweep[me], LAST - 3))
  :: STEP(sweep[me].pending, Commit(sweep[me], sweep[1 - me]))
  od
}

init {
  byte node;
  atomic {
    do :: given < BIT(LAST) - 1 -> given++ :: break od;
    inputs = given;
    for (node : 0 .. LAST - 1) { run Owner(node) }
    run Collector(0); run Collector(1)
  }
}
