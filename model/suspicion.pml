// Failing over on suspicion (src/tree/registration.cc, Planner::Adopt, src/host/fleet/suspicions.cc).
//
// Any host may accuse any other at any time, so every suspicion may be false, and no step waits for
// a timeout. Each plans from a snapshot of etcd that may be arbitrarily old, as after a pause or in
// a one-way partition. There is one cluster, whose owner records an input before it answers.
//
// It shows that only the owner's inputs are recorded, each after all that came before; that a host
// which has refuted an accusation keeps its lease; that one which is accused or lost expels nobody;
// and that accusations never end every lease.

#define HOSTS 3
#ifndef LEASE_WRITES
#define LEASE_WRITES 4
#endif
#define INPUTS 2
#define ABSENT 0

// etcd.
byte revision = 1;
byte alive[HOSTS] = 1;  // The revision of each host's key.
byte accused[HOSTS];    // Likewise of the accusation against it.
bool deposed[HOSTS];    // Its fence has been moved.
byte owner, inputs;

bool has_lapsed;  // Some lease ran out by itself.

#define MAY_WRITE (revision <= LEASE_WRITES)
#define IS_SOUND(h) (alive[h] != ABSENT && accused[h] == ABSENT)
#define OTHER(i) ((_pid + i) % HOSTS)

#ifdef accuser_is_not_checked
#define ACCUSER_STANDS true
#else
#define ACCUSER_STANDS (alive[_pid] == own_revision && accused[_pid] == ABSENT)
#endif
#ifdef refutation_is_not_checked
#define ACCUSATION_STANDS (alive[target] != ABSENT)
#else
#define ACCUSATION_STANDS (accused[target] == target_revision)
#endif
#ifdef adopt_from_the_living
#define IS_STILL_LOST true
#else
#define IS_STILL_LOST (alive[target] == ABSENT)
#endif

mtype = { nothing, accuse, expel, adopt }

inline Plan(what, whom) {
  plan = what; target = whom; own_revision = alive[_pid];
  target_revision = (what == expel -> accused[whom] : alive[whom])
}
inline Forget() { plan = nothing; target = 0; target_revision = 0; own_revision = 0 }

active [HOSTS] proctype Host() {
  mtype plan = nothing;
  byte target, target_revision, own_revision;
  bool runs = _pid == 0;  // It has the cluster in memory, and may not know that it has lost it.
  byte applied;           // The inputs that this copy has had.
end:
  do
  // The cluster.
  :: d_step { !runs && owner == _pid && !deposed[_pid] -> runs = true; applied = inputs }
  :: d_step {
       runs && !deposed[_pid] && inputs < INPUTS ->
       assert(owner == _pid && applied == inputs);
       inputs++; applied++
     }
  // Its own lease: a refutation, a new lease, a lapse, and joining again once deposed.
  :: d_step { accused[_pid] != ABSENT -> accused[_pid] = ABSENT }
  :: d_step {
       MAY_WRITE && alive[_pid] == ABSENT && !deposed[_pid] -> revision++; alive[_pid] = revision
     }
  :: d_step {
       !has_lapsed && alive[_pid] != ABSENT ->
       has_lapsed = true; alive[_pid] = ABSENT; accused[_pid] = ABSENT
     }
  :: d_step {
       MAY_WRITE && deposed[_pid] ->
       revision++; alive[_pid] = revision; accused[_pid] = ABSENT; deposed[_pid] = false;
       runs = false; applied = 0; Forget()
     }
  // Plans.
  :: d_step { plan == nothing && IS_SOUND(_pid) && IS_SOUND(OTHER(1)) -> Plan(accuse, OTHER(1)) }
  :: d_step { plan == nothing && IS_SOUND(_pid) && IS_SOUND(OTHER(2)) -> Plan(accuse, OTHER(2)) }
  :: d_step { plan == nothing && IS_SOUND(_pid) && accused[OTHER(1)] -> Plan(expel, OTHER(1)) }
  :: d_step { plan == nothing && IS_SOUND(_pid) && accused[OTHER(2)] -> Plan(expel, OTHER(2)) }
  :: d_step { plan == nothing && owner != _pid && alive[owner] == ABSENT -> Plan(adopt, owner) }
  // Their transactions.
  :: d_step {
       plan == accuse ->
       if
       :: MAY_WRITE && ACCUSER_STANDS && alive[target] == target_revision &&
          accused[target] == ABSENT -> revision++; accused[target] = revision
       :: else
       fi;
       Forget()
     }
  :: d_step {
       plan == expel ->
       if
       :: ACCUSER_STANDS && ACCUSATION_STANDS ->
          assert(accused[target] && IS_SOUND(_pid));
          alive[target] = ABSENT; accused[target] = ABSENT;
          assert(has_lapsed || alive[0] != ABSENT || alive[1] != ABSENT || alive[2] != ABSENT)
       :: else
       fi;
       Forget()
     }
  :: d_step {
       plan == adopt ->
       if
       :: !deposed[_pid] && owner == target && IS_STILL_LOST ->
          assert(alive[target] == ABSENT);
#ifndef adopt_without_fence
          deposed[target] = true;
#endif
          owner = _pid
       :: else
       fi;
       Forget()
     }
  od
}
