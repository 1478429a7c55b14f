/* The rules for saves that get no record. test_model.py runs it.
 *
 * It follows protocol/unrecorded_saves.cpp, for two machines that both hold both tiles. The record
 * names save 1, and says that later ones may follow. A save's data and its superblock reach a disk
 * in either order, and the power may fail at any moment. Recoveries then follow one another, each
 * with either machine or both, and each may fail before it has saved. epochs.pml shows that the
 * voters act as one, so here they have one record.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define LAST 4

#define TRUSTS_THE_RECORD 1
#define WANTS_BOTH_COPIES 2
#define FORGETS_THE_DOUBT 3
#define OVERWRITES_THE_ONE_BEFORE 4
#define ONE_MACHINE_SUFFICES 5
#ifndef BUG
#define BUG 0
#endif

mtype = { this_one, maybe_later, maybe_earlier };

/* Copy c is machine c / 2's, of tile c % 2. Save k lies in its slot k % 2. */
#define SLOT(c, k) (2 * (c) + (k) % 2)
byte superblock[8], data[8];
byte saved = 1, witnessed, recorded = 1, damaged, present;
mtype last_save = maybe_later;

#define IS_PRESENT(c) ((present >> ((c) / 2)) & 1)
#define LISTS(c, k) (IS_PRESENT(c) && superblock[SLOT(c, k)] == (k))
#define HAS(c, k) (superblock[SLOT(c, k)] == (k) && data[SLOT(c, k)] == (k))
#define READS(c, k) (IS_PRESENT(c) && HAS(c, k))
#define ANY(test, k) (test(0, k) || test(1, k) || test(2, k) || test(3, k))
#define ALL(test, k) (test(0, k) && test(1, k) && test(2, k) && test(3, k))
#define EACH_TILE(test, k) ((test(0, k) || test(2, k)) && (test(1, k) || test(3, k)))

#define WRITES(c) \
  :: d_step { saved < LAST && data[SLOT(c, saved + 1)] != saved + 1 -> data[SLOT(c, saved + 1)] = 0 } \
  :: d_step { saved < LAST -> data[SLOT(c, saved + 1)] = saved + 1 } \
  :: d_step { saved < LAST -> superblock[SLOT(c, saved + 1)] = saved + 1 }

/* An epoch's first save goes to the other slot of a file that it has adopted. */
#define SAVES_AGAIN(c) \
  :: d_step { READS(c, recorded) && (last_save == this_one || BUG == OVERWRITES_THE_ONE_BEFORE) -> \
              superblock[SLOT(c, recorded + 1)] = 0 }

hidden byte latest, k;

inline with_last_save() {
  latest = recorded;
  for (k : recorded + 1 .. LAST) {
    latest = (last_save == maybe_later && BUG != TRUSTS_THE_RECORD && ANY(LISTS, k) -> k : latest)
  }
  if
  :: last_save == this_one || latest == witnessed || (last_save == maybe_later && latest == recorded) ->
     recorded = latest; last_save = this_one
  :: else ->
     if
     :: latest != damaged && (BUG == WANTS_BOTH_COPIES -> ALL(LISTS, latest) : EACH_TILE(LISTS, latest)) ->
        recorded = latest; last_save = (BUG == FORGETS_THE_DOUBT -> this_one : maybe_earlier)
     :: else -> recorded = latest - 1; last_save = this_one
     fi
  fi
}

init {
  d_step { for (k : 0 .. 3) { superblock[SLOT(k, 1)] = 1; data[SLOT(k, 1)] = 1 } skip };
  do
  WRITES(0) WRITES(1) WRITES(2) WRITES(3)
  :: d_step { (BUG == ONE_MACHINE_SUFFICES -> HAS(0, saved + 1) && HAS(1, saved + 1) : ALL(HAS, saved + 1)) -> saved++ }
  :: witnessed = saved
  :: break
  od;
  do
  :: select(present : 1 .. 3);
     d_step {
       with_last_save();
       assert(recorded >= saved);
       assert(EACH_TILE(READS, recorded) || last_save == maybe_earlier);
       damaged = (EACH_TILE(READS, recorded) -> 0 : recorded)
     };
     do
     SAVES_AGAIN(0) SAVES_AGAIN(1) SAVES_AGAIN(2) SAVES_AGAIN(3)
     :: break
     od
  od
}
