/* The rules for votes, epochs and saves, for the model checker Spin. test_model.py runs it.
 *
 * It follows choice.cpp (who may begin an epoch), replicator.cpp (when a record is chosen),
 * member.cpp (what a node writes) and watcher.cpp (how a client votes).
 * Elections and timeouts are left out, since nothing may rest on
 * them: every epoch has a coordinator of its own, and all of them run at once.
 *
 * A message is a fact that stays true, so a node may act on it at any later time, or never. That
 * covers delay, loss, cuts and pauses. Epoch 1 is already running on machines 0 and 1, and the
 * others are spares. Each epoch saves once, so a checkpoint is known by its epoch; 0 is the job's start.
 * The last epoch only begins, since nothing could follow its save.
 *
 *   -DN=n          there are three to five machines
 *   -DEPOCHS=n     and two or three epochs
 *   -DRESTARTS=n   so many nodes restart, with their own disk or an empty one, or with -DOLD an old one
 *   -DCLIENT       a client may be attached to any coordinator
 *   -DCOPIES       the tiles are written and pruned too, not only the record
 *   -DSHRINK=e     epoch e may vote out some of its spares
 *   -DSPLIT        epoch 2 reaches only machines 0 and 2, which are half of four
 *   -DENDS         the job may end in epoch 1, as in ending.cpp. For two epochs only
 *   -DBUG=...      one rule is broken, and Spin must notice
 */
#ifndef N
#define N 4
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif

#define NO_MAJORITY 1
#define NO_FENCE 2
#define NO_JOINT_CONFIGURATION 3
#define SHRINKS_IN_ONE_STEP 4
#define HOLDERS_SUFFICE 5
#define OLD_DISKS_VOTE 6
#define EMPTY_DISK_KEEPS_ITS_NAME 7
#define ONE_COPY 8
#define PRUNES_EARLY 9
#define IGNORES_THE_WITNESS 10
#define OLD_DISKS_ACCEPT 11
#define SPARES_HALT_FOR_HOLDERS 12
#define HALF_HALT 13
#define CLIENT_ONLY_PROMISES 14
#define CLIENT_BREAKS_ITS_PROMISE 15
#define NO_LEAP 16
#ifndef BUG
#define BUG 0
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

/* A set of nodes is a mask, and a set of configurations is a mask of such masks. */
#define ONE(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* A record's version is a number that sorts like RecordVersion. */
#define VERSION(e, committed, revision) (8 * (e) + 4 * (committed) + (revision))
#define EPOCH(v) ((v) / 8)
#define COMMITTED(v) ((v) / 4 % 2)
#define REVISION(v) ((v) % 4)
#define CHECKPOINT(v) (COMMITTED(v) -> EPOCH(v) : epoch[EPOCH(v)].origin)
#define ITERATION(checkpoint) epoch[checkpoint].iteration

typedef Node {
  byte promised, record, copies;  /* On its disk. `copies` is a set of checkpoints. */
  bit listens;                    /* It has not restarted since it promised. */
  bit current, holder, erased, halted
}

typedef Epoch {
  byte promisers, current, informed, halted, latest;  /* What the promises said. */
  byte voters, remaining, holders;
  int earlier;                                /* The configurations that it took over. */
  byte origin, iteration;
  byte issued, stored, accepted[N];           /* `issued` is 0 until it leads. */
  bit announced, needs_client
}

Node node[N];
Epoch epoch[EPOCHS + 1];
byte restarts, disks_lost, witnessed, halt_answers;
byte client_promised, client_accepted;  /* Its `Vote`. */
byte excused;  /* The epochs in which a client has vouched for an old disk: see docs/guarantees.md. */
byte leapt;    /* The last of them whose number had to leap. */

/* Scratch, which is no part of the state. */
hidden int configurations;
hidden byte k, set, present, counted, trusted, ok, pair, leaps;

inline configurations_of(v) {
  configurations = (REVISION(v) == 0 -> epoch[EPOCH(v)].earlier : 0) |
                   (REVISION(v) < 3 -> ONE(epoch[EPOCH(v)].voters) : 0) |
                   (REVISION(v) > 1 -> ONE(epoch[EPOCH(v)].remaining) : 0)
}

/* Replicator::is_chosen, for a version with at least this commit and this revision. */
inline is_chosen(e, committed, revision) {
  present = 0;
  for (k : 0 .. N - 1) {
    present = present | ((epoch[e].accepted[k] > 0 && COMMITTED(epoch[e].accepted[k]) >= committed &&
                          REVISION(epoch[e].accepted[k]) >= revision) << k)
  }
  ok = (present & epoch[e].holders) == epoch[e].holders;
  trusted = (REVISION(epoch[e].issued) > 0 || BUG == OLD_DISKS_ACCEPT -> ONE(N) - 1 : epoch[e].current);
  configurations_of(epoch[e].issued);
  for (set : 1 .. ONE(N) - 1) {
    ok = ok && (!HAS(configurations, set) || BUG == HOLDERS_SUFFICE ||
                2 * SIZE(present & set & trusted) > SIZE(set) || (present & set) == (epoch[e].voters & set))
  }
}

/* quorum_lacking in choice.cpp. */
inline may_lead(e, watched) {
  configurations_of(epoch[e].latest);
  leaps = 0;
  ok = !watched || BUG == IGNORES_THE_WITNESS || ITERATION(CHECKPOINT(epoch[e].latest)) >= witnessed;
  ok = ok && (watched || epoch[e].halted == 0);
  ok = ok && (!watched || (e > client_promised && EPOCH(epoch[e].latest) >= client_accepted));
  for (set : 1 .. ONE(N) - 1) {
    present = SIZE(epoch[e].promisers & set);
    counted = (watched || BUG == OLD_DISKS_VOTE -> present : SIZE(epoch[e].current & set));
    ok = ok && (!HAS(configurations, set) || 2 * counted + watched > SIZE(set) ||
                (present == SIZE(set) && ((epoch[e].informed & set) != 0 || 2 * counted >= SIZE(set))) ||
                (BUG == NO_MAJORITY && counted > 0));
    leaps = leaps || (HAS(configurations, set) && watched && 2 * SIZE(epoch[e].current & set) < SIZE(set) &&
                      (present < SIZE(set) || (epoch[e].informed & set) == 0))
  }
#ifdef OLD
  /* may_have_a_rival. An epoch that leaps is above all that have been led, and only a client lets another follow it there.
   * rivals.pml has the numbers themselves. */
  for (k : e + 1 .. EPOCHS) { ok = ok && (!leaps || epoch[k].issued == 0 || BUG == NO_LEAP) }
  ok = ok && (e < leapt || watched || EPOCH(epoch[e].latest) >= leapt || BUG == NO_LEAP);
#endif
  skip
}

inline promise(e, i) {
  printf("node %d promises epoch %d; record %d, current %d\n", i, e, node[i].record, node[i].current);
  node[i].promised = e;
  node[i].listens = 1;
  epoch[e].promisers = epoch[e].promisers | ONE(i);
  /* A node that has restarted may promise again, and only one of its lives is seated. */
  epoch[e].current = (epoch[e].current & ~ONE(i)) | (node[i].current << i);
  epoch[e].informed = (epoch[e].informed & ~ONE(i)) | (node[i].holder << i);
  epoch[e].halted = (epoch[e].halted & ~ONE(i)) | (node[i].halted << i);
  epoch[e].latest = (node[i].record > epoch[e].latest -> node[i].record : epoch[e].latest)
}

/* The user is told that the job has ended. */
#define HAS_ENDED (((halt_answers & epoch[1].holders) == epoch[1].holders || BUG == SPARES_HALT_FOR_HOLDERS) && \
                   2 * SIZE(halt_answers) + (BUG == HALF_HALT) > SIZE(epoch[1].voters))

inline lead(e, watched) {
  may_lead(e, watched);
  if
  :: ok ->
     printf("epoch %d is led, with holders %d; watched %d\n", e, pair, watched);
     client_promised = (watched -> e : client_promised);
     epoch[e].needs_client = watched;
#ifdef OLD
     excused = excused | ((watched && restarts > 0) << e);
     leapt = (leaps -> e : leapt);
#endif
     epoch[e].voters = epoch[e].promisers;
     epoch[e].holders = pair;
     epoch[e].earlier = (BUG == NO_JOINT_CONFIGURATION -> 0 : configurations);
     epoch[e].origin = CHECKPOINT(epoch[e].latest);
     epoch[e].iteration = ITERATION(epoch[e].origin) + 1;
     epoch[e].issued = VERSION(e, 0, 0);
     assert(!watched || ITERATION(epoch[e].origin) >= witnessed);  /* Whatever else is excused. */
     assert(watched || !HAS_ENDED);
     epoch[e].promisers = 0; epoch[e].informed = 0; epoch[e].halted = 0; epoch[e].latest = 0
  :: else
  fi
}

/* No epoch that has begun may have gone back behind what an earlier one announces, then or later.
 * An excuse covers only the epochs before its own. */
inline check_order() {
  for (k : 2 .. EPOCHS) {
    for (set : 1 .. k - 1) {
      assert((excused & (ONE(k + 1) - ONE(set + 1))) != 0 || REVISION(epoch[k].issued) == 0 || !epoch[set].announced ||
             ITERATION(epoch[k].origin) >= ITERATION(set))
    }
  }
}

/* The last epoch to begin finds both copies of its checkpoint, but for those on lost disks. */
inline check_copies(e) {
#ifdef COPIES
  counted = 0;
  ok = excused || epoch[e].origin == 0;
  for (k : 0 .. N - 1) { counted = counted + HAS(node[k].copies, epoch[e].origin) }
  for (k : e + 1 .. EPOCHS) { ok = ok || epoch[k].issued > 0 }
  assert(ok || counted + disks_lost >= 2);
#endif
  skip
}

inline accept(e, i) {
  printf("node %d accepts version %d of epoch %d\n", i, epoch[e].issued, e);
  node[i].record = epoch[e].issued;
  node[i].current = 1;
  node[i].holder = HAS(epoch[e].holders, i);
  epoch[e].accepted[i] = epoch[e].issued;
  if
  :: epoch[e].announced || BUG == PRUNES_EARLY -> node[i].copies = node[i].copies & ~(ONE(e) - 1)
  :: else -> if
     :: REVISION(epoch[e].issued) > 0 -> node[i].copies = node[i].copies & (~(ONE(e) - 1) | ONE(epoch[e].origin))
     :: else
     fi
  fi
}

/* Acting at once loses no behaviour: a node that is to lag behind can accept before the others. */
inline advance(e) {
  if
  :: REVISION(epoch[e].issued) == 0 ->
     is_chosen(e, 0, 0);
     ok = ok && (!epoch[e].needs_client || client_promised == e || BUG == CLIENT_BREAKS_ITS_PROMISE);
     client_accepted = (ok && epoch[e].needs_client && BUG != CLIENT_ONLY_PROMISES -> e : client_accepted);
     if :: ok -> epoch[e].issued++; epoch[e].needs_client = 0; epoch[e].current = 0; check_order(); check_copies(e) :: else fi
  :: else ->
     is_chosen(e, 1, 0);
     if :: ok -> epoch[e].announced = 1; check_order() :: else fi;
     is_chosen(e, 0, 2);
     epoch[e].issued = epoch[e].issued + (ok && REVISION(epoch[e].issued) == 2)
  fi
}

#define OBEYS(e, i) (HAS(epoch[e].voters, i) && node[i].listens && !node[i].erased && \
                     (node[i].promised == e || BUG == NO_FENCE))
#define GOES_ON(e) (e < EPOCHS && REVISION(epoch[e].issued) > 0)

/* The holders are the first two machines that have promised, or the last two. */
#define LOWEST(set) ((set) & -(set))
#define FIRST_TWO(set) (LOWEST(set) | LOWEST((set) - LOWEST(set)))
#define HIGHEST(set) ((set) >= 16 -> 16 : ((set) >= 8 -> 8 : ((set) >= 4 -> 4 : ((set) >= 2 -> 2 : 1))))
#define LAST_TWO(set) (HIGHEST(set) | HIGHEST((set) - HIGHEST(set)))
#define LEADS(e, watched, two) \
  :: d_step { epoch[e].issued == 0 && epoch[e].latest > 0 && SIZE(epoch[e].promisers) >= 2 -> \
              pair = two(epoch[e].promisers); lead(e, watched) }

/* All spares are voted out but those in `kept`. */
#define SHRINKS(e, kept) \
  :: d_step { e == SHRINK && REVISION(epoch[e].issued) == 1 && (epoch[e].voters & ~epoch[e].holders & ~(kept)) -> \
              epoch[e].remaining = epoch[e].voters & (epoch[e].holders | (kept)); \
              epoch[e].issued = epoch[e].issued + (BUG == SHRINKS_IN_ONE_STEP -> 2 : 1) }

#ifdef COPIES
#define IS_STORED(e) (SIZE(epoch[e].stored) >= (BUG == ONE_COPY -> 1 : 2))
#define STORES(e, i) \
  :: d_step { GOES_ON(e) && HAS(epoch[e].holders & ~epoch[e].stored, i) && OBEYS(e, i) -> \
              node[i].copies = node[i].copies | ONE(e); epoch[e].stored = epoch[e].stored | ONE(i) }
#else
#define IS_STORED(e) true
#define STORES(e, i)
#endif

proctype coordinator(byte e) {
end:
  do
  LEADS(e, 0, FIRST_TWO) LEADS(e, 0, LAST_TWO)
  :: d_step { GOES_ON(e) && !COMMITTED(epoch[e].issued) && IS_STORED(e) -> epoch[e].issued = epoch[e].issued + 4 }
#ifdef SHRINK
  SHRINKS(e, 0) SHRINKS(e, ONE(2))
#endif
#ifdef CLIENT
  LEADS(e, 1, FIRST_TWO) LEADS(e, 1, LAST_TWO)
  :: d_step { epoch[e].announced && witnessed < epoch[e].iteration -> witnessed = epoch[e].iteration }
#endif
  od
}

#ifdef SPLIT
#define REACHES(e, i) (e != 2 || i % 2 == 0)
#else
#define REACHES(e, i) true
#endif
#define ACTS(e, i) \
  :: d_step { REACHES(e, i) && epoch[e].issued == 0 && node[i].promised < e && !node[i].erased -> promise(e, i) } \
  :: d_step { epoch[e].issued > epoch[e].accepted[i] && (GOES_ON(e) || epoch[e].issued == VERSION(e, 0, 0)) && \
              OBEYS(e, i) -> accept(e, i); advance(e) } \
  STORES(e, i)

inline restart(i) {
  printf("node %d restarts\n", i);
  restarts++;
  node[i].listens = 0; node[i].current = 0; node[i].holder = 0; node[i].halted = 0
}

/* The disk is as it was at some time in epoch `e`, or just after its next promise. */
#define ROLLS_BACK(i, e, v, promise) \
  :: d_step { restarts < RESTARTS && epoch[e].accepted[i] >= v && promise <= node[i].promised -> \
              restart(i); disks_lost++; node[i].record = v; node[i].promised = promise; \
              node[i].copies = node[i].copies & (ONE(e + COMMITTED(v)) - 1) }
#define ROLLS_BACK_TO(i, e) \
  ROLLS_BACK(i, e, VERSION(e, 0, 1), e) ROLLS_BACK(i, e, VERSION(e, 0, 1), e + 1) \
  ROLLS_BACK(i, e, VERSION(e, 1, 1), e)

proctype machine(byte i) {
end:
  do
  ACTS(1, i) ACTS(2, i)
#if EPOCHS == 3
  ACTS(3, i)
#endif
#ifdef ENDS
  :: d_step { OBEYS(1, i) -> node[i].listens = 0; node[i].halted = 1; halt_answers = halt_answers | ONE(i) }
#endif
#ifdef OLD
  ROLLS_BACK_TO(i, 1) ROLLS_BACK_TO(i, 2)
#else
#ifdef CLIENT
  :: d_step { restarts < RESTARTS -> restart(i) }  /* Without a client that only silences it. */
#endif
  /* An empty disk gets a new name, so the old one falls silent, and a newcomer stands for the new. */
  :: d_step { restarts < RESTARTS -> restart(i); disks_lost++;
              node[i].promised = 0; node[i].record = 0; node[i].copies = 0; node[i].current = 1;
              node[i].erased = BUG != EMPTY_DISK_KEEPS_ITS_NAME }
#endif
  od
}

init {
  byte i;
  atomic {
    if
    :: N > 3 -> epoch[1].voters = ONE(N - 1) - 1  /* The last is a newcomer. */
    :: epoch[1].voters = ONE(N) - 1
    fi;
    d_step {
      epoch[1].holders = 3;
      epoch[1].iteration = 1;
      epoch[1].issued = VERSION(1, 0, 1);
      for (k : 0 .. N - 1) {
        node[k].current = 1;
        if
        :: HAS(epoch[1].voters, k) -> node[k].promised = 1; node[k].listens = 1; accept(1, k)
        :: else
        fi
      }
      skip
    };
    for (i : 1 .. EPOCHS) { run coordinator(i) }
    for (i : 0 .. N - 1) { run machine(i) }
  }
}
