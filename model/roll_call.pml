// Resuming etcd without a quorum (src/etcd_supervisor/election_state.cc and local_etcd_supervise.cc).
//
// Raft, with one entry for each leader. Any member may stop, be slow or be unreachable at any time,
// and a candidate or leader that is slow keeps the votes and acknowledgements that it has been sent.
// The first FORGETFUL members may also come back with an earlier log and term, and without their
// vote. An empty disk is one that has gone all the way back, and whose member never resumes.
// A stopped member resumes after a roll call that up to SILENT members did not answer.
// With FOUNDERS, a disk that has gone all the way back may be an image of a founder's folder.
// With CATCHES_UP, a member copies the longest log before it resumes, and then has every confirmed
// entry. Without, it is one that is too far behind for that.
// Up to REJOINS times, a member gives up its vote and its log, and gets both back from a leader.
//
// It shows that no disk gets an entry without every confirmed entry of an earlier term, and that no
// two entries have one term. Roll calls take turns, though any may be given up half way. All members
// learn of a change of voters at once: election_state_test.cc covers disks that go by earlier voters.

#ifdef two_of_three
#define MEMBERS 3
#endif
#ifdef three_of_five
#define SILENT 2
#endif
#ifdef two_old_disks
#define FORGETFUL 2
#endif

#ifndef MEMBERS
#define MEMBERS 5
#endif
#ifndef SILENT
#define SILENT 1
#endif
#ifndef FORGETFUL
#define FORGETFUL 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS FORGETFUL
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 2  // At most 3. The first has been won when the model starts.
#endif
#ifndef CALLS
#define CALLS ROLLBACKS
#endif
#ifndef FOUNDERS
#define FOUNDERS false
#endif
#ifndef CATCHES_UP
#define CATCHES_UP 0
#endif
#ifndef REJOINS
#define REJOINS 0
#endif
#if REJOINS > 0 && SILENT > 0
#error "Changes of voters are modelled only with roll calls that all answer."
#endif
#ifndef STOPS
#define STOPS 1  // Besides those of members that are rolled back or call the roll.
#endif

// More terms than elections can use up.
#define ERA (CAMPAIGNS + 1)

#define VOTERS (MEMBERS - absent)
#define MAJORITY (VOTERS / 2 + 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define EVERYONE (BIT(MEMBERS) - 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

// All that is known of a member is in one row, so that members can be sorted.
#define FIELDS 12
typedef Row { byte field[FIELDS] }
Row row[MEMBERS];
#define TERM(m) row[m].field[0]
#define VOTED(m) row[m].field[1]
#define LOG(m) row[m].field[2]   // The set of campaigns whose entries it has.
#define LAST(m) row[m].field[3]  // The term of its last entry.
#define RESERVED(m) row[m].field[4]
#define STOPPED(m) row[m].field[5]
#define MUST_INTERRUPT(m) row[m].field[6]  // It has not interrupted everyone since its rollback.
#define LEADS(m) row[m].field[7]           // The campaign that its process has, as a set.
#define ANSWERED(m) row[m].field[8]        // The campaigns that hold its vote or acknowledgement.
#define PART(m) row[m].field[9]            // In the roll call that is under way:
#define HEARD 1
#define INTERRUPTED 2
#define CALLER 4
#define IS_FOUNDER(m) row[m].field[10]
#define SEAT(m) row[m].field[11]  // Zero for a voter that is not rejoining.
#define LEAVING 1                 // It has looked at the voters, and will have itself removed.
#define ABSENT 2

typedef Campaign {
  bool live;  // Until its process ends, or sees a later term.
  bool won;
  byte term;
  byte log;  // With its own entry.
  byte last  // Without.
}
Campaign campaign[3];
byte campaigns, confirmed, rollbacks, calls, stops, rejoins, leaving, absent;

bool calling, missed_one, logs_changed;
byte new_term, to_interrupt;

byte pick;  // Zero between steps.
hidden byte i, j, k, swap, heard, answers, longest, second, behind_longest, behind_second, has_place;

// The members that keep their disks are alike, so states that differ only in their order are one.
inline Sort() {
  i = FORGETFUL;
  do
  :: i + 1 >= MEMBERS -> break
  :: else ->
     j = 0;
     do :: j < FIELDS - 1 && row[i].field[j] == row[i + 1].field[j] -> j++ :: else -> break od;
     if
     :: row[i].field[j] >= row[i + 1].field[j] -> i++
     :: else ->
        for (j : 0 .. FIELDS - 1) {
          swap = row[i].field[j]; row[i].field[j] = row[i + 1].field[j]; row[i + 1].field[j] = swap
        }
        i = FORGETFUL
     fi
  od;
  pick = 0
}

// Raft.

inline EndCampaign() {
  for (i : 0 .. CAMPAIGNS - 1) { campaign[i].live = campaign[i].live && !HAS(LEADS(_pid), i) }
  for (i : 0 .. MEMBERS - 1) { ANSWERED(i) = ANSWERED(i) & ~LEADS(_pid) }
  LEADS(_pid) = 0
}

inline Stop() { STOPPED(_pid) = true; EndCampaign() }

inline Adopt(later) {
  if
  :: later > TERM(_pid) -> TERM(_pid) = later; VOTED(_pid) = false; EndCampaign()
  :: else
  fi
}

inline Answer(c) {
  ANSWERED(_pid) = ANSWERED(_pid) | BIT(c);
  answers = 0;
  for (i : 0 .. MEMBERS - 1) { answers = answers + HAS(ANSWERED(i), c) }
}

// It may first have heard of the term of member `pick`.
inline Stand() {
  EndCampaign();
  TERM(_pid) = TERM(pick) + 1;
  VOTED(_pid) = true;
  LEADS(_pid) = BIT(campaigns);
  campaign[campaigns].live = true;
  campaign[campaigns].term = TERM(_pid);
  campaign[campaigns].log = LOG(_pid) | BIT(campaigns);
  campaign[campaigns].last = LAST(_pid);
  Answer(campaigns);
  campaigns++
}

inline Win(c) {
  for (i : 0 .. MEMBERS - 1) { ANSWERED(i) = ANSWERED(i) & ~BIT(c) }
  campaign[c].won = true
}

#define HEARS(c) (campaign[c].live && !STOPPED(_pid) && !HAS(ANSWERED(_pid), c) && \
                  campaign[c].term >= TERM(_pid))

inline Vote(c) {
  HEARS(c) && !campaign[c].won && campaign[c].last >= LAST(_pid) &&
  (campaign[c].term > TERM(_pid) || !VOTED(_pid)) ->
  Adopt(campaign[c].term);
  VOTED(_pid) = true;
  Answer(c);
  if :: answers >= MAJORITY -> Win(c) :: else fi
}

// A leader too writes its entry in a step of its own, since etcd sends before it writes.
inline Append(c) {
  HEARS(c) && campaign[c].won ->
  Adopt(campaign[c].term);
  if :: !HAS(LEADS(_pid), c) -> EndCampaign() :: else fi;
  logs_changed = logs_changed || PART(_pid) != 0 && LAST(_pid) != campaign[c].term;
  LOG(_pid) = campaign[c].log;
  LAST(_pid) = campaign[c].term;
  Answer(c);
  confirmed = confirmed | (answers >= MAJORITY -> BIT(c) : 0);
  for (i : 0 .. MEMBERS - 1) {
    assert(LAST(i) != campaign[c].term || HAS(LOG(i), c));
    for (j : 0 .. CAMPAIGNS - 1) {
      assert(!HAS(confirmed, j) || LAST(i) < campaign[j].term || HAS(LOG(i), j))
    }
  }
}

// To the entry of campaign `pick`, or to no entry if it does not have that one.
inline RollBack() {
  Stop();
  rollbacks++;
  // No voter changes from here on, so states that differ only in who meant to rejoin are one.
  for (i : 0 .. MEMBERS - 1) { SEAT(i) = SEAT(i) & ABSENT }
  rejoins = 0; leaving = 0;
  j = HAS(LOG(_pid), pick);
  LOG(_pid) = (j -> campaign[pick].log : 0);
  j = (j -> campaign[pick].term : 0);
  logs_changed = logs_changed || PART(_pid) != 0 && LAST(_pid) != j;
  LAST(_pid) = j;
  TERM(_pid) = j;
  VOTED(_pid) = false;
  RESERVED(_pid) = 0;
  IS_FOUNDER(_pid) = FOUNDERS && pick == CAMPAIGNS;
  MUST_INTERRUPT(_pid) = true
}

// Rejoining (Etcd::Readmit).

// Sets `k` if the first leader can commit a change of voters, which follows its entry if that is
// confirmed.
inline CanChangeVoters() {
  answers = 0;
  for (i : 0 .. MEMBERS - 1) { answers = answers + (!STOPPED(i) && (!confirmed || LOG(i))) }
  k = campaign[0].live && answers >= MAJORITY
}

#if defined(any_voter_may_leave)
#define MAY_LEAVE true
#elif defined(no_claim)
#define MAY_LEAVE (absent == 0)
#else
#define MAY_LEAVE (absent == 0 && leaving == 0)
#endif

inline MeanToLeave() { Stop(); SEAT(_pid) = LEAVING; leaving++; rejoins++ }

inline Leave() {
  Stop();
  CanChangeVoters();
  if
  :: k -> SEAT(_pid) = ABSENT; leaving--; absent++;
          LOG(_pid) = 0; LAST(_pid) = 0; ANSWERED(_pid) = 0
  :: else
  fi
}

inline Join() {
  CanChangeVoters();
  if
  :: k -> SEAT(_pid) = 0; absent--; STOPPED(_pid) = false;
          LOG(_pid) = confirmed; LAST(_pid) = (confirmed -> campaign[0].term : 0)
  :: else
  fi
}

// The roll call.

// MayResume, for this member, from the answers of those who are `heard`.
inline FindPlace() {
  longest = 0; second = 0; behind_longest = 0; behind_second = 0;
  for (i : 0 .. MEMBERS - 1) {
    j = (HAS(heard, i) -> LAST(i) : 0);
    second = MAX(second, (j < longest -> j : longest));
    longest = MAX(longest, j)
  }
  for (i : 0 .. MEMBERS - 1) {
    j = HAS(heard, i) && (!STOPPED(i) || i == _pid);
    behind_longest = behind_longest + (j && LAST(i) < longest);
    behind_second = behind_second + (j && LAST(i) < second)
  }
#ifndef silent_member_is_stopped
  behind_second = behind_second + MEMBERS - COUNT(heard);
#endif
#ifdef any_majority
  longest = 0; second = 0;
#endif
  has_place = (LAST(_pid) >= longest || behind_longest < MAJORITY) &&
              (LAST(_pid) >= second || behind_second < MAJORITY);
#ifndef founder_always_votes
  has_place = has_place && (!IS_FOUNDER(_pid) || longest == 0 && heard == EVERYONE);
#endif
}

// It hears from the set `pick`. If that is not everyone, they all reserve a term of a new era.
inline Call() {
  Stop();
  calls++;
  heard = pick;
  FindPlace();
#ifdef interrupt_before_taking_a_place
  has_place = true;
#endif
#if defined(founder_always_votes) || defined(founder_does_not_interrupt)
  STOPPED(_pid) = !(has_place && IS_FOUNDER(_pid));
  has_place = has_place && !IS_FOUNDER(_pid);
#endif
  heard = (has_place -> heard : 0);
  calling = has_place;
  missed_one = has_place && heard != EVERYONE;
  to_interrupt = COUNT(heard);
  for (i : 0 .. MEMBERS - 1) {
    PART(i) = (HAS(heard, i) -> HEARD | (i == _pid -> CALLER : 0) : 0);
#ifndef no_raise
    j = (MAX(TERM(i), RESERVED(i)) / ERA + 1) * ERA;
    new_term = (missed_one && HAS(heard, i) -> MAX(j, new_term) : new_term)
#endif
  }
  for (i : 0 .. MEMBERS - 1) { RESERVED(i) = MAX(RESERVED(i), (HAS(heard, i) -> new_term : 0)) }
}

inline Interrupt() {
  PART(_pid) = PART(_pid) | INTERRUPTED;
  to_interrupt--;
#ifndef no_interruption
  EndCampaign();
#endif
  k = new_term;
#ifdef raise_own_term_only
  k = (PART(_pid) & CALLER -> k : 0);
#endif
  Adopt(k)
}

inline EndCall() {
  for (i : 0 .. MEMBERS - 1) { PART(i) = 0 }
  calling = false; missed_one = false; logs_changed = false; new_term = 0; to_interrupt = 0
}

// It takes what it lacks of the longest log that was heard, with that entry's term.
inline CatchUp() {
  for (j : 0 .. MEMBERS - 1) {
    if
    :: HAS(heard, j) && LAST(j) > LAST(_pid) -> LOG(_pid) = LOG(j); LAST(_pid) = LAST(j)
    :: else
    fi
  }
  Adopt(LAST(_pid))
}

inline CallAgain() {
  MUST_INTERRUPT(_pid) = MUST_INTERRUPT(_pid) && missed_one;
  heard = 0;
  for (i : 0 .. MEMBERS - 1) { heard = heard | (PART(i) != 0 -> BIT(i) : 0) }
  FindPlace();
#ifdef logs_may_change
  logs_changed = false;
#endif
  STOPPED(_pid) = !has_place || logs_changed;
  IS_FOUNDER(_pid) = IS_FOUNDER(_pid) && STOPPED(_pid);
#if CATCHES_UP
  if
  :: !STOPPED(_pid) ->
#ifndef votes_before_catching_up
     CatchUp();
#endif
     assert(!confirmed || (LOG(_pid) & confirmed) == confirmed)
  :: else
  fi;
#endif
  EndCall()
}

inline ResumeIfLongest() {
  heard = EVERYONE;
  FindPlace();
  STOPPED(_pid) = LAST(_pid) < longest || !has_place
}

#define STEP(action) d_step { action; Sort() }
// Unless a member that was rolled back resumes, this is plain Raft. So the last roll call is left for one.
#define IS_WORTH_A_CALL (calls + 1 < CALLS || _pid < FORGETFUL || !STOPPED(0))
// To keep the search short, only members that keep their disks rejoin, under the first leader, and
// before any rollback.
#define IS_EARLY (campaigns == 1 && rollbacks == 0)
#define CHOOSE(last, allowed, action) \
  select (pick : 0 .. last); if :: STEP(allowed -> action) :: else -> pick = 0 fi

active [MEMBERS] proctype Member() {
end:
  do
  :: STEP(campaigns == 0 -> for (i : 0 .. MEMBERS - 1) { TERM(i) = 1; VOTED(i) = true };
          TERM(_pid) = 0; pick = _pid; Stand(); Win(0))
  :: STEP(Vote(1))
  :: STEP(Vote(2))
  :: STEP(Append(0))
  :: STEP(Append(1))
  :: STEP(Append(2))
  :: atomic { campaigns > 0 && campaigns < CAMPAIGNS && !STOPPED(_pid) ->
              CHOOSE(MEMBERS - 1, pick == _pid || !STOPPED(pick) && TERM(pick) > TERM(_pid), Stand()) }
  :: atomic { campaigns > 0 && _pid < FORGETFUL && rollbacks < ROLLBACKS && !(PART(_pid) & CALLER) ->
              CHOOSE(CAMPAIGNS, true, RollBack()) }
  :: STEP(rollbacks > 0 && (calling || calls < CALLS) && stops < STOPS && !STOPPED(_pid) -> stops++; Stop())
  :: atomic { rollbacks > 0 && calls < CALLS && !calling && IS_WORTH_A_CALL && SEAT(_pid) != ABSENT ->
              CHOOSE(EVERYONE, HAS(pick, _pid) && COUNT(pick) >= MEMBERS - SILENT, Call()) }
  :: STEP((PART(_pid) & (HEARD | INTERRUPTED)) == HEARD -> Interrupt())
  :: STEP(PART(_pid) & CALLER && to_interrupt == 0 -> CallAgain())
  :: STEP(PART(_pid) & CALLER && calls < CALLS -> EndCall())
  :: STEP(STOPPED(_pid) && !MUST_INTERRUPT(_pid) && !(PART(_pid) & CALLER) && SEAT(_pid) != ABSENT ->
          ResumeIfLongest())
#if REJOINS > 0
  :: STEP(IS_EARLY && rejoins < REJOINS && _pid >= FORGETFUL && !SEAT(_pid) && MAY_LEAVE ->
          MeanToLeave())
  :: STEP(IS_EARLY && SEAT(_pid) == LEAVING -> Leave())
  :: STEP(IS_EARLY && SEAT(_pid) == ABSENT -> Join())
#endif
  od
}
