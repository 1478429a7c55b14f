/* The rules by which workers agree on the iterations to save, and holders on when to write them.
 * test_model.py runs it.
 *
 * It follows Pacer::next_gate, Board::post_gate, WorkerHost::end_iteration and HeldCopy::add. Each
 * worker, and the holder of a copy, hears of a gate at a time of its own. The pacer may want any
 * interval and any lead, and may name the following save or not.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define MOST_LOST 4
#define LAST 12

#define NAMES_A_SAVE_BEFORE_THE_LAST_LIMIT 1
#define LEAD_EXCEEDS_THE_PROMISE 2
#define IGNORES_THE_LIMIT 3
#define MOVES_THE_FOLLOWING_SAVE 4
#define WRITES_ONCE_THE_LAST_IS_SYNCED 5
#ifndef BUG
#define BUG 0
#endif
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, iteration) (((set) >> (iteration)) & 1)

byte saved, next_save = 1, limit = 2, following_save;
short staged[2];       /* By worker: a bit for each iteration that the holder has yet to write. */
byte older, newer;     /* The two checkpoints in the copy. */

#define IS_NAMED (done > last_staged && (done == own_next || done == own_following))

active [2] proctype worker() {
  byte done, last_staged, own_saved, own_next = 1, own_limit = 2, own_following;
end:
  do
  :: d_step { own_saved = saved; own_next = next_save; own_limit = limit; own_following = following_save;
              assert(done <= own_next || last_staged >= own_next);
              /* So each snapshot is used, and at most two are under way. */
              assert(last_staged <= saved || last_staged == own_next || last_staged == own_following) }
  :: d_step { IS_NAMED -> staged[_pid] = staged[_pid] | 1 << done; last_staged = done }
  :: d_step { done < LAST && !IS_NAMED &&
              done < (BUG == IGNORES_THE_LIMIT -> own_saved + MOST_LOST : own_limit) ->
              done++; assert(done <= saved + MOST_LOST) }
  od
}

active proctype holder() {
  byte own_saved, first;
end:
  do
  :: own_saved = saved
  :: d_step { (staged[0] & staged[1]) && (own_saved == newer || BUG == WRITES_ONCE_THE_LAST_IS_SYNCED) ->
              do
              :: HAS(staged[0] & staged[1], first) -> break
              :: else -> first++
              od;
              staged[0] = staged[0] ^ 1 << first; staged[1] = staged[1] ^ 1 << first;
              older = newer; newer = first; first = 0;
              assert(older == saved) }
  od
}

active proctype leader() {
  byte interval, lead;
end:
  do
  :: atomic { newer == next_save ->
              select(interval : 1 .. MOST_LOST);
              select(lead : 0 .. MOST_LOST);
              saved = next_save;
              next_save = (following_save > 0 && BUG != MOVES_THE_FOLLOWING_SAVE -> following_save :
                           MAX(saved + interval, (BUG == NAMES_A_SAVE_BEFORE_THE_LAST_LIMIT -> 0 : limit)));
              limit = MIN(next_save + lead, (BUG == LEAD_EXCEEDS_THE_PROMISE -> 255 : saved + MOST_LOST));
              if
              :: limit > next_save -> following_save = limit
              :: following_save = 0
              fi;
              interval = 0; lead = 0 }
  od
}
