// Hosts that leave, and whose disks go if they exit with 0 (src/host/blobs/leaver.h).
//
// There is one object. Its maker has it copied to two hosts, which it chooses from a mirror of any
// age, and names it in the journal at any time after that. Three hosts may get SIGTERM at any time,
// and any lease may lapse. A leaver's count is many steps, between which all else goes on.
//
// It shows that an object which the journal names is always on two disks.

#define HOSTS 4
#ifndef LEAVERS
#define LEAVERS 3
#endif
#define NEEDED 2
#define BIT(h) (1 << (h))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define EVERY_HOST (BIT(HOSTS) - 1)

// Sets of hosts.
byte leaving;  // As the journal records it.
byte closed;   // They confirm no more copies.
byte gone;     // They have exited with 0.
byte whole;    // Their disks have the object.
byte given;    // They have confirmed a copy to the maker, and so know of its claim.
bool is_named;

#ifdef takes_copies_to_the_end
#define CONFIRMS(h) true
#else
#define CONFIRMS(h) !(closed & BIT(h))
#endif
#ifdef ignores_claims
#define IS_WANTED is_named
#else
#define IS_WANTED true
#endif
#ifdef counts_other_leavers
#define STAYING (EVERY_HOST & ~BIT(_pid))
#else
#define STAYING (EVERY_HOST & ~leaving & ~BIT(_pid))
#endif
#ifdef no_second_look
#define IS_STILL_SO true
#else
#define IS_STILL_SO (staying == STAYING)
#endif

inline ChooseHost() {
  if :: other = 0 :: other = 1 :: other = 2 :: other = 3 fi
}

inline LoseDisk() {
  gone = gone | BIT(_pid); whole = whole & ~BIT(_pid);
  assert(!is_named || COUNT(whole) >= NEEDED)
}

active [LEAVERS] proctype Host() {
  byte staying, holders, other;
  bool must_leave_it;
end_serving:
#ifdef exits_before_it_joins
  if :: atomic { LoseDisk(); goto end_exited } :: skip fi;
#endif
#ifndef does_not_record
  leaving = leaving | BIT(_pid);
#endif
  closed = closed | BIT(_pid);
count:
  atomic { staying = STAYING; holders = 0 }
  must_leave_it = (whole & BIT(_pid)) && IS_WANTED;
end_counting:
  do
  // It asks a host, or has it fetch a copy.
  :: atomic {
       must_leave_it; ChooseHost();
       if
       :: staying & ~gone & whole & BIT(other) -> holders = holders | BIT(other)
       :: staying & ~gone & BIT(other) -> whole = whole | BIT(other)
       :: skip
       fi;
       other = 0
     }
  :: atomic { staying != STAYING -> staying = 0; holders = 0; must_leave_it = false; goto count }
  :: (!must_leave_it || COUNT(holders) >= NEEDED) && IS_STILL_SO -> break
#ifdef lapsed_hosts_do_not_stay
  :: break  // All the others' leases have lapsed, so it finds that no host stays.
#endif
  od;
  atomic { LoseDisk(); staying = 0; holders = 0; must_leave_it = false }
end_exited:
  skip
}

active proctype Maker() {
  byte other;
end_copying:
  do
  // A copy that is refused at its end is on the disk all the same.
  :: atomic {
       COUNT(given) < NEEDED; ChooseHost();
       if
       :: !(gone & BIT(other)) ->
          whole = whole | BIT(other);
          if :: CONFIRMS(other) -> given = given | BIT(other) :: else fi
       :: else
       fi;
       other = 0
     }
  :: atomic { COUNT(given) >= NEEDED -> is_named = true; assert(COUNT(whole) >= NEEDED) }; break
  od
}
