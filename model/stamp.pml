// How hosts change clusters that they do not own (Stamp in src/tree/plans.cc, and writer.cc).
//
// One cluster, three hosts. Each plans on its own mirror, which may be any distance behind etcd, and
// its transaction arrives at any later time. The owner adds inputs, forks, and hands the cluster
// over. Anyone updates it, prunes it with its descendants, or adopts it.
//
// It shows that each write lands on the very record that it was planned on: no update is lost, no
// pruned cluster comes back or takes an input, no fork escapes a prune, and there is one owner.
// commit.pml shows that a transaction happens at most once.

#define HOSTS 3
#define WRITES 2  // By each host.

typedef Tree {
  byte owner;
  byte version;  // Of the cluster's record and of its children's.
  bool pruned;
  byte stamp[HOSTS];
}
Tree etcd;

mtype = { INPUT, CHANGE, PRUNE, HAND_OVER, ADOPT }

inline CatchUp() {
  d_step {
    seen.owner = etcd.owner;
    seen.version = etcd.version;
    seen.pruned = etcd.pruned;
    for (i : 0 .. HOSTS - 1) { seen.stamp[i] = etcd.stamp[i] }
    i = 0
  }
}

#define CURRENT(host) (seen.stamp[host] == etcd.stamp[host])
#if defined(owner_does_not_compare)
#define APPLIES (seen.owner == _pid || CURRENT(seen.owner))
#elif defined(others_do_not_compare)
#define APPLIES CURRENT(_pid)
#else
#define APPLIES (CURRENT(_pid) && CURRENT(seen.owner))
#endif

inline Apply() {
  assert(seen.version == etcd.version && seen.owner == etcd.owner && !etcd.pruned);
  if
  :: write == INPUT
  :: else ->
     etcd.version++;
     etcd.pruned = write == PRUNE;
     etcd.owner = (write == HAND_OVER -> (_pid + 1) % HOSTS : (write == ADOPT -> _pid : etcd.owner));
#ifndef owner_does_not_stamp
     etcd.stamp[_pid]++;
#endif
#ifndef others_do_not_stamp
     etcd.stamp[seen.owner] = etcd.stamp[seen.owner] + (seen.owner != _pid);
#endif
     skip
  fi
}

active [HOSTS] proctype Host() {
  Tree seen;
  mtype write;
  byte writes, i;
end:
  do
  :: CatchUp()
  :: writes < WRITES && !seen.pruned ->
     atomic {
       writes++;
       if
       :: seen.owner == _pid -> write = INPUT
       :: seen.owner == _pid -> write = HAND_OVER
       :: seen.owner != _pid -> write = ADOPT
       :: write = CHANGE  // An update, or the owner's fork.
       :: write = PRUNE
       fi
     }
     atomic {
       if
       :: APPLIES -> Apply()
       :: else
       fi;
       write = 0
     }
  od
}
