// Cold clusters and their archived objects (src/tree/cold_store.h and archive_index.h).
//
// Two siblings have the same checkpoint, and each is on a host of its own. Each host tries to make
// its cluster cold, and may crash at any step. A client for each cluster gives it commands or prunes
// it. A collector condemns the object and deletes it, however late. Hosts drop their copies of the
// checkpoint once no record names it.
//
// An atomic block is one transaction of etcd, one request to the store, or one turn of a host's loop.
// The invariants:
// - a live cluster's checkpoint is on the hosts, or in the store in the generation that is recorded;
// - a cluster has each command that was confirmed;
// - no client is told that a live cluster does not exist, or that it has been pruned.
//
// Planted bugs: whole_before_written, one_generation, condemn_without_guard, no_seal,
// no_second_look.

#ifndef ROUNDS
#define ROUNDS 2
#endif
#define CLUSTERS 2
#define GENERATIONS (CLUSTERS * ROUNDS + 1)

mtype = { HOT, COLD, PRUNED, UNLOADED, COOLING, SEALED };

// etcd
mtype state[CLUSTERS] = HOT;
bool is_archived[CLUSTERS];  // Its record asks no host to keep the checkpoint.
bool holds[CLUSTERS];
byte inputs[CLUSTERS];
byte generation;  // Of the object's record. Zero if it has none.
bool is_whole;
byte last_generation;
bool guard_moved;  // Since the collector last read.
bool froze[CLUSTERS];  // Since its client's request arrived.

bool in_store[GENERATIONS];
bool on_hosts = true;
mtype engine[CLUSTERS] = UNLOADED;
byte confirmed[CLUSTERS];

#define IS_STORED (generation != 0 && in_store[generation])
#define IS_SAFE(c) (state[c] == PRUNED || (is_archived[c] -> IS_STORED : on_hosts))
#define NAMES(c) (state[c] != PRUNED && !is_archived[c])

inline Check() {
  on_hosts = NAMES(0) || NAMES(1);
  assert(IS_SAFE(0) && IS_SAFE(1))
}

proctype Freezer(byte c) {
  byte round, log, mine;
again:
  atomic {
    if
    :: round < ROUNDS && state[c] == HOT -> round++; engine[c] = COOLING; log = inputs[c]; mine = 0
    :: true -> engine[c] = UNLOADED; goto done
    fi
  }
  atomic {  // Hold
    if
    :: state[c] != HOT -> goto again
    :: else
    fi;
    holds[c] = true;
    guard_moved = true;
    if
    :: generation == 0 ->
#ifdef one_generation
      generation = 1
#else
      last_generation++;
      generation = last_generation
#endif
    :: else
    fi;
    mine = generation
  }
  if
  :: in_store[mine] = true
#ifdef whole_before_written
  :: true
#endif
  :: goto again  // The store fails, or the host crashes.
  fi;
  atomic {  // MarkWhole
    guard_moved = true;
    if
    :: generation == mine -> is_whole = true
    :: else
    fi
  }
  atomic {
    if
#ifdef no_seal
    :: true
#else
    :: engine[c] == COOLING -> engine[c] = SEALED
#endif
    :: goto again
    fi
  }
  atomic {  // Freeze
    if
    :: state[c] == HOT && holds[c] && is_whole ->
      state[c] = COLD;
      is_archived[c] = true;
      inputs[c] = log;
      froze[c] = true;
      guard_moved = true
    :: else
    fi;
    engine[c] = UNLOADED;
    assert(inputs[c] == confirmed[c]);
    Check();
    goto again
  }
done:
}

proctype Client(byte c) {
  bool is_missing;
  atomic {  // Thaw
    froze[c] = false;
    if
    :: state[c] == COLD -> state[c] = HOT; guard_moved = true
    :: else
    fi
  }
  atomic {
    if
    :: state[c] == HOT && engine[c] != SEALED ->  // A command
      engine[c] = UNLOADED;
      inputs[c]++;
      confirmed[c]++
    :: state[c] == HOT -> state[c] = PRUNED; Check()
    :: state[c] == COLD -> is_missing = true  // A command finds no such cluster.
    :: state[c] == COLD ->  // Nor does a prune.
      assert(froze[c])  // So it can tell, and is Unavailable.
    :: state[c] == HOT && engine[c] == SEALED  // It is Unavailable.
    fi
  }
  atomic {
#ifndef no_second_look
    is_missing = is_missing && !(froze[c] && state[c] != PRUNED);
#endif
    assert(!is_missing || state[c] == PRUNED)
  }
}

proctype Collector() {
  byte condemned;
  bool is_unused;
  byte c;
  atomic {  // ReleaseOrphans, and then the read of Condemn
    for (c : 0 .. CLUSTERS - 1) { holds[c] = holds[c] && state[c] != PRUNED }
    c = 0;
    guard_moved = false;
    is_unused = !holds[0] && !holds[1]
  }
  atomic {
    if
#ifdef condemn_without_guard
    :: is_unused ->
#else
    :: is_unused && !guard_moved ->
#endif
      condemned = generation;
      generation = 0;
      is_whole = false;
      Check()
    :: else
    fi
  }
  atomic { in_store[condemned] = false; Check() }
}

init {
  atomic {
    run Freezer(0); run Freezer(1);
    run Client(0); run Client(1);
    run Collector()
  }
}
