// Forks, commands, checkpoints, prunes, collection and recovery (src/tree and src/host), in every
// order, with the engine or the whole host crashing at any point. commit.pml justifies treating a
// transaction as one step.
//
// A cluster is a function of its inputs, so its state here is simply its history: for each tick of
// guest time, two bits that say which command entered then, if any. After every step, each live
// cluster must be rebuildable from what is durable, and agree with all that clients have seen.

#ifndef TICKS
#define TICKS 2
#endif
#ifndef COMMANDS
#define COMMANDS 1
#endif
#ifndef FORKS
#define FORKS 2
#endif
#ifndef GROUP
#define GROUP 1
#endif

// Cluster 0 is the root. Each of FORKS requests makes GROUP more, from any parent.
#define CLUSTERS (1 + FORKS * GROUP)
#define FIRST_OF(request) (1 + (request) * GROUP)
#define LAST_OF(request) (((request) + 1) * GROUP)
#define NONE 7

#define BEFORE(tick) ((1 << 2 * (tick)) - 1)
#define BETWEEN(from, to) (BEFORE(to) & ~BEFORE(from))
#define COMMAND_AT(history, tick) ((history) >> 2 * (tick) & 3)
#define EACH(c) for (c : 0 .. CLUSTERS - 1)
#define WHEN(condition, action) if :: condition -> action :: else fi

mtype = { absent, live, pruned, idle, cut, planned, guarded }

// ---- Durable ----

typedef Node {
  mtype status = absent;
  byte parent, origin, horizon;
  byte inputs;       // Its own, as a history.
  byte collected;    // The part of that which has been deleted.
  byte checkpoints;  // A bit for each position.
  byte saved[TICKS + 1];
}
Node node[CLUSTERS];
bool recorded[FORKS + 1];  // The forks' request ids.

// ---- Lost in a crash ----

typedef Resident {
  bool running;
  byte now, state;
  byte forgotten;  // Request ids from before this tick are not remembered.
  byte queued_inputs, queued_horizon;
}
Resident host[CLUSTERS];

typedef Job {
  mtype phase = idle;
  byte request, cluster, position, state;
  bool overtaken;  // The guard has moved since it was planned.
}
Job fork, checkpoint;

// What a collector, perhaps on another host, has decided on and not yet committed.
typedef Sweep {
  bool pending, overtaken;
  bool nodes[CLUSTERS];
  byte inputs[CLUSTERS], checkpoints[CLUSTERS];
}
Sweep sweep;

// ---- What clients may know: every cluster that was recorded, and its history to its horizon ----

byte seen[CLUSTERS], seen_until[CLUSTERS];
bool made[CLUSTERS], gone[CLUSTERS];
byte target[COMMANDS + 1] = NONE;

// Scratch, within one step.
hidden byte i, j, n, from, to, rebuilt, base, count;
hidden byte needed_inputs[CLUSTERS], needed_checkpoints[CLUSTERS], covered[CLUSTERS];
hidden byte referenced[CLUSTERS], sound, found;

// ---- Reading the journal ----

// Sets `from` to n's latest checkpoint up to `to`, or else to its origin.
inline FindStart() {
  from = to;
  do
  :: from > node[n].origin && !(node[n].checkpoints >> from & 1) -> from--
  :: else -> break
  od;
  found = node[n].checkpoints >> from & 1
}

// recipe.cc. Sets `sound` and `rebuilt`.
inline Rebuild(cluster, position) {
  n = cluster; to = position; rebuilt = 0; sound = true;
  do
  :: FindStart();
     rebuilt = rebuilt | node[n].inputs & BETWEEN(from, to);
     WHEN(node[n].status == absent || (node[n].collected & BETWEEN(from, to)), sound = false);
     if
     :: found -> rebuilt = rebuilt | node[n].saved[from]; base = from; break
     :: !found && (n == 0 || !sound) -> sound = false; break
     :: else -> to = from; n = node[n].parent
     fi
  od;
  skip
}

// needs.cc.
inline FindNeeds() {
  EACH(i) { needed_inputs[i] = 0; needed_checkpoints[i] = 0; covered[i] = 0 }
  EACH(i) {
    n = i; to = TICKS;
    do
    :: node[i].status != live -> break
    :: else ->
#ifdef collect_pruned_ancestors
       WHEN(node[n].status == pruned, break);
#endif
       FindStart();
       needed_inputs[n] = needed_inputs[n] | BETWEEN(from, to);
       covered[n] = covered[n] | (2 << to) - (1 << from);
       WHEN(found || n == 0, needed_checkpoints[n] = needed_checkpoints[n] | 1 << from; break);
       to = from; n = node[n].parent
    od;
    skip
  }
}

// ---- The promises ----

inline CheckPromises() {
  EACH(i) {
    assert(i == 0 || made[i] == made[FIRST_OF((i - 1) / GROUP)]);  // A group is whole or absent.
    assert((node[i].status == live) == (made[i] && !gone[i]));  // Nothing is lost or returns.
    if
    :: node[i].status == live ->
       Rebuild(i, node[i].horizon);
       assert(sound);
       assert(node[i].horizon >= seen_until[i]);  // No clock goes back.
       assert((rebuilt & BEFORE(seen_until[i])) == seen[i]);
       assert(!host[i].running || rebuilt == (host[i].state & BEFORE(node[i].horizon)));
       seen[i] = rebuilt; seen_until[i] = node[i].horizon
    :: node[i].status == absent -> assert(node[i].inputs == 0 && node[i].checkpoints == 0)
    :: else
    fi
  }
}

// ---- Steps ----

inline Reveal(c, position) {
  WHEN(position > host[c].queued_horizon, host[c].queued_horizon = position)
}

// input_queues.cc. Every transaction carries what was queued before it.
inline Drain(c) {
  node[c].inputs = node[c].inputs | host[c].queued_inputs;
  WHEN(host[c].queued_horizon > node[c].horizon, node[c].horizon = host[c].queued_horizon);
  host[c].queued_inputs = 0; host[c].queued_horizon = 0
}

inline Drop(c) { host[c].running = false; host[c].now = 0; host[c].state = 0; host[c].forgotten = 0 }

inline Clear(job) {
  job.phase = idle; job.request = 0; job.cluster = 0; job.position = 0; job.state = 0;
  job.overtaken = false
}

// A command may be sent again at any time. It enters unless its request id is remembered.
inline Command(c, id) {
  target[id] = c; count = 0; found = false;
  for (i : node[c].origin .. TICKS - 1) {
    WHEN(COMMAND_AT(host[c].state, i) == id, count++; found = found || i >= host[c].forgotten)
  }
  if
  :: found
  :: else ->
     assert(count == 0);  // It runs once.
     host[c].state = host[c].state | id << 2 * host[c].now;
     host[c].queued_inputs = host[c].queued_inputs | id << 2 * host[c].now;
     host[c].now++;
     Reveal(c, host[c].now)
  fi
}

// recorder.cc: journal before you answer.
inline Answer(c) {
#ifndef answer_without_horizon
  Reveal(c, host[c].now);
#endif
#ifndef answer_before_journal
  Drain(c);
#endif
  seen[c] = host[c].state; seen_until[c] = host[c].now
}

// replayer.cc.
inline Recover(c) {
#ifndef recover_before_sync
  Drain(c);
#endif
  Rebuild(c, node[c].horizon);
  host[c].running = true; host[c].now = node[c].horizon; host[c].state = rebuilt;
#ifdef checkpoint_without_request_ids
  host[c].forgotten = base
#endif
}

inline Cut(job, c, at) {
  job.phase = cut; job.cluster = c; job.position = at; job.state = host[c].state & BEFORE(at);
#ifndef cut_without_reveal
  Reveal(c, at)
#endif
}

// plans.cc. Until it commits, the parent's host makes no other write. But any other cluster, and the
// collector, may be on another host.
#define FORK_IS_PLANNED (fork.phase == planned || fork.phase == guarded)
#define MAY_WRITE(c) (!FORK_IS_PLANNED || fork.cluster != c)
inline PlanFork() {
  n = fork.cluster; to = TICKS;
  FindStart();
  if
  :: node[fork.cluster].status != live -> Clear(fork)
  :: node[fork.cluster].status == live && fork.position >= from -> fork.phase = planned
  :: else ->
     FindNeeds();
#ifdef fork_from_garbage
     covered[fork.cluster] = 255;
#endif
     if
     :: covered[fork.cluster] >> fork.position & 1 -> fork.phase = guarded
     :: else -> Clear(fork)
     fi
  fi
}

inline CommitFork() {
  n = fork.cluster;
  Drain(n);
#ifndef no_guard
  WHEN(fork.phase == guarded && sweep.pending, sweep.overtaken = true);
#endif
  for (i : FIRST_OF(fork.request) .. LAST_OF(fork.request)) {
#ifdef member_by_member
    WHEN(i == 2, break);
#endif
    assert(!made[i]);  // A retried fork happens once.
    made[i] = true; seen[i] = fork.state; seen_until[i] = fork.position;
    node[i].status = live; node[i].parent = fork.cluster;
    node[i].origin = fork.position; node[i].horizon = fork.position;
    host[i].running = true; host[i].now = fork.position; host[i].state = fork.state
  }
#ifndef no_request_id
  recorded[fork.request] = true;
#endif
  Clear(fork)
}

// A pruned cluster's checkpoint is still recorded, for its descendants' sake.
inline RecordCheckpoint() {
  n = checkpoint.cluster;
  Drain(n);
  WHEN(node[n].status != absent,
       node[n].checkpoints = node[n].checkpoints | 1 << checkpoint.position;
       node[n].saved[checkpoint.position] = checkpoint.state);
  Clear(checkpoint)
}

inline Prune(c) {
  Drain(c);
  node[c].status = pruned; gone[c] = true; seen[c] = 0; seen_until[c] = 0;
  Drop(c)
}

// collector.cc. It decides on one tree, and deletes from a later one.
inline Survey() {
  FindNeeds();
  EACH(i) { referenced[i] = false }
  EACH(i) {
    n = i;
    do
    :: node[i].status != live -> break
    :: else -> referenced[n] = true; WHEN(n == 0, break); n = node[n].parent
    od;
    skip
  }
  EACH(i) {
    if
    :: node[i].status != absent ->
       sweep.nodes[i] = !referenced[i];
       sweep.inputs[i] = BETWEEN(node[i].origin, TICKS) & ~needed_inputs[i];
       WHEN(!(sweep.inputs[i] & node[i].inputs), sweep.inputs[i] = 0);
       sweep.checkpoints[i] = node[i].checkpoints & ~needed_checkpoints[i];
       WHEN(sweep.nodes[i] || sweep.inputs[i] || sweep.checkpoints[i], sweep.pending = true)
    :: else
    fi
  }
}

inline CommitSweep() {
  EACH(i) {
    if
    :: !sweep.overtaken ->
       node[i].collected = node[i].collected | sweep.inputs[i] & node[i].inputs;
       node[i].checkpoints = node[i].checkpoints & ~sweep.checkpoints[i];
       WHEN(sweep.nodes[i],
            node[i].status = absent; node[i].parent = 0; node[i].origin = 0; node[i].horizon = 0;
            node[i].inputs = 0; node[i].collected = 0; node[i].checkpoints = 0);
       node[i].inputs = node[i].inputs & ~node[i].collected;
       for (j : 0 .. TICKS) { WHEN(!(node[i].checkpoints >> j & 1), node[i].saved[j] = 0) }
    :: else
    fi;
    sweep.nodes[i] = false; sweep.inputs[i] = 0; sweep.checkpoints[i] = 0
  }
#ifndef no_guard
  WHEN(!sweep.overtaken && fork.phase == guarded, fork.overtaken = true);
#endif
  sweep.pending = false; sweep.overtaken = false
}

#define STEP(guard, action) d_step { guard -> action; CheckPromises(); skip }
#define CAN_FORK(c, r) (r < FORKS && host[c].running && fork.phase == idle && !recorded[r])
#define CAN_TAKE(c, id) \
  (id <= COMMANDS && host[c].running && host[c].now < TICKS && \
   (target[id] == NONE || target[id] == c))

// ---- Who takes them ----

active [CLUSTERS] proctype Cluster() {
#define me _pid
end:
  do
  :: STEP(host[me].running && host[me].now < TICKS, host[me].now++)
  :: STEP(CAN_TAKE(me, 1), Command(me, 1))
  :: STEP(CAN_TAKE(me, 2), Command(me, 2))
  :: STEP(host[me].running && MAY_WRITE(me), Answer(me))
  :: STEP(host[me].queued_horizon > 0 && MAY_WRITE(me), Drain(me))
  :: STEP(node[me].status == live && !host[me].running && MAY_WRITE(me), Recover(me))
  :: STEP(node[me].status == live && MAY_WRITE(me), Prune(me))
  :: STEP(CAN_FORK(me, 0), Cut(fork, me, host[me].now))
  :: STEP(CAN_FORK(me, 1) && made[1], Cut(fork, me, host[me].now); fork.request = 1)
  // A fork of the past, which is recomputed by replay.
  :: STEP(CAN_FORK(me, 1) && made[1] && host[me].now > node[me].origin,
          Cut(fork, me, host[me].now - 1); fork.request = 1)
  :: STEP(host[me].running && checkpoint.phase == idle, Cut(checkpoint, me, host[me].now))
  od
}

active proctype Host() {
  d_step { node[0].status = live; node[0].checkpoints = 1; made[0] = true }
end:
  do
  :: STEP(fork.phase == cut, PlanFork())
  :: STEP(FORK_IS_PLANNED && !fork.overtaken, CommitFork())
  :: STEP(fork.overtaken, fork.phase = cut; fork.overtaken = false)
  :: STEP(checkpoint.phase == cut && MAY_WRITE(checkpoint.cluster), RecordCheckpoint())
  // The engine dies, and the daemon's jobs and queues live on.
  :: STEP(true, EACH(j) { Drop(j) })
  :: STEP(true, Clear(fork); Clear(checkpoint);
          EACH(j) { Drop(j); host[j].queued_inputs = 0; host[j].queued_horizon = 0 })
  od
}

active proctype Collector() {
end:
  do
  :: STEP(!sweep.pending, Survey();
          // With nothing live and nothing to collect, nothing is left.
          found = sweep.pending;
          EACH(j) { found = found || node[j].status == live }
          EACH(j) { assert(found || node[j].status == absent) })
  :: STEP(sweep.pending, CommitSweep())
  od
}
