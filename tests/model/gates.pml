/* The rules by which workers agree on the iteration to save. test_model.py runs it.
 *
 * It follows Pacer::next_gate, Board::post_gate and WorkerHost::end_iteration. Each worker hears of
 * a gate at a time of its own. The pacer may want any interval and any lead.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define MOST_LOST 4
#define LAST 12

#define NAMES_A_SAVE_BEFORE_THE_LAST_LIMIT 1
#define LEAD_EXCEEDS_THE_PROMISE 2
#define IGNORES_THE_LIMIT 3
#ifndef BUG
#define BUG 0
#endif
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte saved, next_save = 1, limit = 2;
byte staged[2];

active [2] proctype worker() {
  byte done, own_saved, own_next = 1, own_limit = 2;
end:
  do
  :: d_step { own_saved = saved; own_next = next_save; own_limit = limit;
              assert(done <= own_next || staged[_pid] == own_next) }
  :: d_step { done == own_next -> staged[_pid] = done }
  :: d_step { done < LAST && (done != own_next || staged[_pid] == done) &&
              done < (BUG == IGNORES_THE_LIMIT -> own_saved + MOST_LOST : own_limit) ->
              done++; assert(done <= saved + MOST_LOST) }
  od
}

active proctype leader() {
  byte interval, lead;
end:
  do
  :: atomic { staged[0] == next_save && staged[1] == next_save ->
              select(interval : 1 .. MOST_LOST);
              select(lead : 0 .. MOST_LOST);
              saved = next_save;
              next_save = MAX(saved + interval, (BUG == NAMES_A_SAVE_BEFORE_THE_LAST_LIMIT -> 0 : limit));
              limit = MIN(next_save + lead, (BUG == LEAD_EXCEEDS_THE_PROMISE -> 255 : saved + MOST_LOST));
              interval = 0; lead = 0 }
  od
}
