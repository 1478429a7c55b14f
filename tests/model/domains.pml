/* The rule for machines that come back, for the model checker Spin. test_model.py runs it.
 *
 * It follows newcomers.cpp and failure_domains.cpp. Machines stand in a line. Whenever `status` lists
 * them all, any contiguous third may be lost, and later come back, one machine at a time, as
 * newcomers. The job must then still have a majority of its voters and a copy of every tile.
 * epochs.pml checks that an epoch begins safely, so here that is one step.
 *
 *   -DN=n -DHOLDERS=n   there are so many machines, at most nine, and so many hold tiles
 *   -DBUG=...           one rule is broken, and Spin must notice
 */
#define NEVER_RESEATS 1
#define IGNORES_VOTES 2
#define LISTS_NEWCOMERS_AT_ONCE 3
#ifndef BUG
#define BUG 0
#endif

/* A set of machines is a mask. */
#define ONE(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE3(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define SIZE(set) (SIZE3(set) + SIZE3((set) >> 3) + SIZE3((set) >> 6))
#define ALL (ONE(N) - 1)
#define THIRD(first) ((ONE(N / 3) - 1) << (first))

short up = ALL, voters, holders;
short saved;  /* The holders of the last checkpoint, who may be those of an earlier epoch. */
bit reviewed, reseating;

/* Scratch, which is no part of the state. */
hidden short candidate, least, best[128];
hidden byte i, count, near, place[N], seat[N], options, outvoted, pairs_lost;

/* The holders in their order, and how far along the line of living machines each is. */
inline line_up(set) {
  count = 0;
  for (i : 0 .. N - 1) {
    seat[count] = i;
    place[count] = SIZE(up & (ONE(i) - 1));
    count = count + HAS(set, i)
  }
}
#define PARTNER(k) (((k) + HOLDERS / 2) % HOLDERS)
#define APART(a, b) ((a) > (b) -> (a) - (b) : (b) - (a))

/* How many holders share a third of the line with their partner. */
inline count_near(set) {
  line_up(set);
  near = 0;
  for (i : 0 .. HOLDERS - 1) { near = near + (3 * APART(place[i], place[PARTNER(i)]) < SIZE(up)) }
}

/* choose_holders takes one of these, and the model tries each. */
inline find_the_safest_holders() {
  least = N + 1;
  for (candidate : 1 .. ALL) {
    if
    :: (candidate & ~up) == 0 && SIZE(candidate) == HOLDERS ->
       count_near(candidate);
       if :: near < least -> least = near; options = 0 :: else fi;
       if :: near == least -> best[options] = candidate; options++ :: else fi
    :: else
    fi
  }
  skip
}

inline begin_an_epoch() {
  d_step { find_the_safest_holders(); choice = options };
  do :: choice > 1 -> choice-- :: break od;
  voters = up;
  d_step { find_the_safest_holders(); holders = best[choice - 1]; choice = 0 };
  reseating = 0; reviewed = 0
}

/* is_safer_with. */
inline review() {
  count = 0;
  for (i : 0 .. N - 1) { seat[count] = i; count = count + HAS(up, i) }
  outvoted = 0;
  for (i : 0 .. count - count / 3) {
    outvoted = outvoted || (count >= 3 &&
               2 * SIZE(voters & (ONE(seat[i + count / 3 - 1] + 1) - ONE(seat[i]))) >= SIZE(voters))
  }
  find_the_safest_holders();
  count_near(holders);
  reseating = up != voters && BUG != NEVER_RESEATS &&
              ((outvoted && BUG != IGNORES_VOTES) || least < near);
  reviewed = 1
}

#define ALL_ARE_LISTED (up == ALL && ((reviewed && !reseating && saved == holders) || BUG == LISTS_NEWCOMERS_AT_ONCE))

inline lose(third) {
  line_up(saved);
  pairs_lost = 0;
  for (i : 0 .. HOLDERS - 1) { pairs_lost = pairs_lost + (HAS(third, seat[i]) && HAS(third, seat[PARTNER(i)])) }
  assert(pairs_lost == 0);
  assert(2 * SIZE(voters & ~third) > SIZE(voters));
  up = up & ~third;
  voters = voters & up
}

active proctype job() {
  byte choice;
  atomic { begin_an_epoch(); saved = holders };
  do
  :: saved != holders -> saved = holders
  :: d_step { !reviewed && saved == holders -> review() }
  :: atomic { reseating -> begin_an_epoch() }
  :: atomic { up != ALL -> begin_an_epoch() }  /* A worker has died. */
  :: atomic { ALL_ARE_LISTED ->
       select(choice : 0 .. N - N / 3);
       printf("the third from machine %d is lost\n", choice);
       d_step { lose(THIRD(choice)); choice = 0 };
       if :: holders & ~up -> begin_an_epoch() :: else fi;
       saved = holders }
  :: atomic { up != ALL ->
       select(choice : 0 .. N - 1);
       up = up | ONE(choice); choice = 0; reviewed = 0 }
  od
}
