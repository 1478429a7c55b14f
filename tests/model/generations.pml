/* The rules for the client's memory, for beginning without a record's voters, and for the end.
 * test_model.py runs it.
 *
 * It follows choice.cpp (proof or consent), watcher.cpp, diary.cpp and memory.cpp. epochs.pml shows
 * that the voters of one record act as one, so here they are one "side". The sides never meet, and
 * the client may be with either at any time. Its power may be cut between any two steps.
 *
 *   -DOLD       a side's disks may all be rolled back, which excuses only saves that were not announced
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define EPOCHS 3
#define LAST 2   /* The job's last save. */
#define NONE 9   /* For a ceiling. */

#define FIRST_EPOCH_NEEDS_NO_CLIENT 1
#define SUCCESSOR_NEEDS_NO_CLIENT 2
#define VOTES_BEFORE_THE_SYNC 3
#define ANNOUNCES_BEFORE_THE_SYNC 4
#define WITNESS_IS_TAKEN_FOR_A_CEILING 5
#define CEILING_OUTLIVES_AN_EPOCH 6
#define HEEDS_AN_OLD_END 7
#define REUSES_A_GENERATION 8
#define CLEARS_BEFORE_THE_SYNC 9
#define PRUNES_FOR_AN_UNREAD_ORIGIN 10
#ifndef BUG
#define BUG 0
#endif

typedef Memory { byte accepted, generation, witnessed, ceiling; bit finished }
typedef Side {
  byte epoch, generation, iteration;  /* Its record, if `epoch` is not 0. */
  byte copies;                        /* The iteration that its disks hold. */
  bit awaits_client, begun, halted, has_saved
}
typedef End { byte epoch, generation, ceiling }  /* The last that a coordinator has left. */

Memory latest, synced;
Side side[2];
End left;
byte epochs, promised, archived, announced;
byte saved;        /* The furthest save that nobody has given up. */
byte current;      /* The latest generation that has begun. */
byte founder;      /* And its side. */
byte consented;    /* The generation that may go back. */

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

hidden byte watched;

inline copy(to, from) {
  to.accepted = from.accepted; to.generation = from.generation; to.witnessed = from.witnessed;
  to.ceiling = from.ceiling; to.finished = from.finished
}

inline propose() {
  epochs++;
  promised = (watched -> epochs : promised);
  side[s].epoch = epochs; side[s].awaits_client = watched; side[s].begun = 0; side[s].halted = 0
}

inline found_anew() {
  side[s].generation = (BUG == REUSES_A_GENERATION -> 1 : MAX(latest.generation, side[s].generation) + 1);
  watched = BUG != FIRST_EPOCH_NEEDS_NO_CLIENT || epochs > 0;
  propose()
}

#define CEILING (BUG == WITNESS_IS_TAKEN_FOR_A_CEILING -> latest.witnessed : latest.ceiling)
#define MAY_HELP (epochs < EPOCHS && !latest.finished)
#define IS_ACCEPTED ((BUG == VOTES_BEFORE_THE_SYNC -> latest.accepted : synced.accepted) == side[s].epoch)

proctype machines(bit s) {
end:
  do
  /* A recovery, alone or beside the client. */
  :: d_step { epochs < EPOCHS && side[s].epoch > 0 && !side[s].halted && (!side[s].awaits_client || BUG == SUCCESSOR_NEEDS_NO_CLIENT) ->
              watched = 0; propose() }
  :: d_step { MAY_HELP && side[s].epoch > 0 && side[s].epoch >= latest.accepted && side[s].generation >= latest.generation &&
              side[s].iteration >= latest.witnessed -> watched = 1; propose() }
  /* A new generation, by proof or by consent. */
  :: d_step { MAY_HELP && CEILING >= latest.witnessed && (CEILING == 0 || CEILING == archived) ->
              side[s].iteration = CEILING; found_anew() }
  :: d_step { MAY_HELP && consented == 0 ->
              side[s].iteration = MAX(archived, side[s].copies); found_anew(); consented = side[s].generation }

  :: d_step { side[s].awaits_client && side[s].epoch == promised && side[s].generation >= latest.generation && !latest.finished &&
              latest.accepted != side[s].epoch && (side[s].generation > latest.generation || side[s].iteration >= latest.witnessed) ->
              latest.accepted = side[s].epoch;
              latest.ceiling = (BUG == CEILING_OUTLIVES_AN_EPOCH && latest.ceiling > 0 -> latest.ceiling : NONE);
              latest.witnessed = MIN(latest.witnessed, side[s].iteration);
              latest.generation = side[s].generation }
  :: d_step { side[s].epoch > 0 && !side[s].begun && !side[s].halted && (!side[s].awaits_client || IS_ACCEPTED) ->
              assert(side[s].generation != current || founder == s || side[s].epoch < synced.accepted);
              assert(side[s].generation < synced.generation || side[s].epoch < synced.accepted || side[s].iteration >= MAX(saved, announced));
              founder = (side[s].generation > current -> s : founder);
              current = MAX(current, side[s].generation);
              side[s].begun = 1; side[s].awaits_client = 0;
              side[s].copies = (BUG == PRUNES_FOR_AN_UNREAD_ORIGIN && side[s].copies != side[s].iteration -> 0 : side[s].copies) }
  /* Its origin is in the archive, and proves to be damaged. What the side had saved must be left. */
  :: d_step { side[s].begun && side[s].iteration > side[s].copies && !synced.finished -> assert(side[s].copies > 0 || !side[s].has_saved) }

  :: d_step { side[s].begun && !side[s].halted && side[s].iteration < LAST ->
              side[s].iteration++; side[s].copies = side[s].iteration; side[s].has_saved = 1;
              saved = (side[s].generation >= consented || synced.generation < consented -> MAX(saved, side[s].iteration) : saved) }
  :: d_step { side[s].begun && side[s].copies == side[s].iteration -> archived = MAX(archived, side[s].iteration) }
  :: d_step { side[s].begun && side[s].copies == side[s].iteration && side[s].generation == latest.generation ->
              latest.witnessed = MAX(latest.witnessed, side[s].iteration) }

  /* The end. The client may hear of it at any later time. */
  :: d_step { side[s].begun && !side[s].halted ->
              side[s].halted = 1; left.epoch = side[s].epoch; left.generation = side[s].generation; left.ceiling = side[s].iteration }
  :: d_step { side[s].halted && side[s].iteration == LAST && side[s].generation == latest.generation && side[s].epoch >= promised ->
              latest.finished = 1 }
  :: d_step { side[s].halted && (BUG == CLEARS_BEFORE_THE_SYNC -> latest.finished : synced.finished) ->
              side[s].copies = 0; assert(synced.finished) }
#ifdef OLD
  :: d_step { side[s].begun && side[s].iteration > 0 -> side[s].iteration--; side[s].copies = side[s].iteration; side[s].has_saved = 0; side[s].halted = 1; saved = 0 }
#endif
  od
}

active proctype client() {
  run machines(0); run machines(1);
end:
  do
  :: d_step { if
              :: consented > 0 && latest.generation >= consented && synced.generation < consented -> saved = 0; announced = 0
              :: else
              fi;
              copy(synced, latest) }
  :: d_step { copy(latest, synced) }
  :: d_step { latest.generation == synced.generation ->
              announced = MAX(announced, (BUG == ANNOUNCES_BEFORE_THE_SYNC -> latest.witnessed : synced.witnessed)) }
  :: d_step { left.epoch > 0 && ((left.generation == latest.generation && left.epoch >= latest.accepted) || BUG == HEEDS_AN_OLD_END) ->
              latest.ceiling = left.ceiling }
  od
}
