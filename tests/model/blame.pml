/* The rules that tell a job's crash from a machine's. test_model.py runs it.
 *
 * It follows Coordinator::handle, CrashLoopDetector and Pacer::note_failure, for two working machines
 * and a spare. One machine may be sick, the program may crash in one iteration, and workers may be
 * killed at any time after an epoch's first iteration.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define LAST 8
#define MOST_CRASHES 3
#define MOST_KILLS 3

#define CRASHES_BLAME_NO_MACHINE 1
#define NO_SAVE_SOON_AFTER_A_FAILURE 2
#define SAVES_DO_NOT_EXCUSE_KILLS 3
#ifndef BUG
#define BUG 0
#endif

byte suspicion[3], spare = 2, sick, bad_iteration;
byte done, saved, origin, interval = 4, crashes, kills;

inline recover() {
  done = saved; origin = saved;
  interval = (BUG == NO_SAVE_SOON_AFTER_A_FAILURE -> 4 : 1);
  if
  :: suspicion[0] > suspicion[spare] -> spare = 0
  :: suspicion[1] > suspicion[spare] -> spare = 1
  :: suspicion[2] > suspicion[spare] -> spare = 2
  :: else
  fi
}

inline crash(machine) {
  suspicion[machine] = suspicion[machine] + (BUG != CRASHES_BLAME_NO_MACHINE);
  crashes++;
  recover()
}

active proctype job() {
  select(sick : 0 .. 3);                  /* 3 is none. */
  select(bad_iteration : 1 .. LAST + 1);  /* So is the last. */
  do
  :: crashes < MOST_CRASHES && sick < 3 && sick != spare -> crash(sick)
  :: crashes < MOST_CRASHES && done + 1 == bad_iteration && done < LAST -> crash((spare + 1) % 3)
  :: done + 1 != bad_iteration && done < LAST && (sick == 3 || sick == spare) ->
     done++;
     if
     :: done == saved + interval ->
        saved = done; interval = (interval < 4 -> 2 * interval : 4);
        kills = (BUG == SAVES_DO_NOT_EXCUSE_KILLS -> kills : 0)
     :: else
     fi
  :: done > origin -> kills++; assert(kills < MOST_KILLS); recover()
  :: crashes >= MOST_CRASHES -> assert(bad_iteration <= LAST); break
  :: done == LAST -> break
  od
}
