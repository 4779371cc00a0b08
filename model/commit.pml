// How a host's writes reach etcd (src/tree/writer.cc and registration.cc).
//
// Two processes of one host overlap: the first was paused, cut off or killed, and the second took
// its name. A transaction that was ever sent may arrive at any later time, any number of times, even
// after its sender has gone. Replies get lost, and a full etcd's refusal is treated as a lost
// reply, since the write may have happened. Meanwhile other hosts make a key that plans expect to
// be absent come and go.
//
// It shows that a write happens at most once, on the very tree that it was planned on, and that its
// caller is told the truth. tree.pml builds on that.

#define PROCESSES 2
#define REQUESTS 2      // For each process.
#define TRANSACTIONS 4  // Likewise.
#define ALL (PROCESSES * TRANSACTIONS)
#define NOTHING 255

typedef Transaction {
  bool sent;
  byte from_fence;
  byte to_fence;
  byte request;  // NOTHING if it only moves the fence.
  byte planned_on;
}
Transaction transactions[ALL];

// etcd.
byte fence;
byte version;  // Of the host's part of the tree.
bool contested;

byte times_applied[PROCESSES * REQUESTS];
bool refused[PROCESSES * REQUESTS];

#ifdef no_fence
#define FENCE_HOLDS(t) true
#else
#define FENCE_HOLDS(t) (fence == transactions[t].from_fence)
#endif
#define APPLIES(t) (FENCE_HOLDS(t) && (transactions[t].request == NOTHING || !contested))

inline Apply(t) {
  fence = transactions[t].to_fence;
  if
  :: transactions[t].request != NOTHING ->
     assert(transactions[t].planned_on == version);
     assert(!refused[transactions[t].request]);
     assert(times_applied[transactions[t].request] == 0);
     times_applied[transactions[t].request]++;
     version++
  :: else
  fi
}

inline Refuse(r) {
  assert(times_applied[r] == 0);
  refused[r] = true
}

active [PROCESSES] proctype Writer() {
  byte t = _pid * TRANSACTIONS, request = _pid * REQUESTS;
  byte epoch, known_fence, known_version;
  bool giving_up;

  // Opening: claim the name, and then load the tree.
#ifdef load_before_claim
  known_version = version;
  d_step { epoch = fence / 16 + 1; fence = epoch * 16; known_fence = fence }
#else
  d_step { epoch = fence / 16 + 1; fence = epoch * 16; known_fence = fence }
  known_version = version;
#endif

  do
  :: t == (_pid + 1) * TRANSACTIONS || request == (_pid + 1) * REQUESTS -> break
  :: else ->
     d_step {
       transactions[t].from_fence = known_fence;
#if defined(epoch_only)
       transactions[t].to_fence = known_fence;
#elif defined(reuse_fence_after_conflict)
       transactions[t].to_fence = known_fence + 1;
#else
       transactions[t].to_fence = epoch * 16 + t + 1;
#endif
       transactions[t].request = (giving_up -> NOTHING : request);
       transactions[t].planned_on = known_version;
       transactions[t].sent = true
     }

     // It is resent until a reply comes. Attempts that got none are Network's.
     atomic {
       if
       :: APPLIES(t) -> Apply(t); goto committed
       :: !APPLIES(t) && fence == transactions[t].to_fence -> goto committed
       :: !APPLIES(t) && fence != transactions[t].to_fence && fence == known_fence ->
          // A conflict: plan again, or give up.
          if
          :: skip
#ifdef refuse_without_commit
          :: Refuse(request); request++
#else
          :: giving_up = true
#endif
          fi;
          goto next
       :: else -> break  // Deposed. Its caller is told nothing either way.
#ifdef guess_on_timeout
       :: Refuse(request); request++; goto next
#endif
       fi;
committed:
       known_fence = transactions[t].to_fence;
       if
       :: giving_up -> Refuse(request); giving_up = false
       :: else -> assert(times_applied[request] == 1); known_version++
       fi;
       request++;
next:
       t++
     }
  od
}

active proctype Network() {
  byte t;
end:
  do
  :: atomic {
       select (t : 0 .. ALL - 1);
       if
       :: transactions[t].sent && APPLIES(t) -> Apply(t)
       :: else
       fi;
       t = 0
     }
  :: contested = !contested
  od
}
