/* The rules for scratch that is emptied under a running job. test_model.py runs it.
 *
 * It follows CopyWriter::mend, Member::send_fault and Coordinator::fail_if_copies_are_kept, for the
 * two holders of one tile. A cleaner takes the files of either or both at one moment, and perhaps
 * their disks then refuse writes. A node keeps its files open until its epoch ends.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define A_FAULT_ENDS_THE_CREW 1
#define A_FAULT_ENDS_THE_EPOCH 2
#define TRUSTS_AN_OLD_LOOK 3
#define SAVES_TO_A_REMOVED_FILE 4
#ifndef BUG
#define BUG 0
#endif

bit on_disk[2] = 1, is_open[2] = 1, refuses[2];
bit lacks[2];    /* As the coordinator has last heard. */
bit is_news[2];  /* It has heard that since the fault. */
bit fault, ended;

inline mend(m) { on_disk[m] = on_disk[m] || (is_open[m] && !refuses[m]) }

active proctype cleaner() {
end:
  atomic {
    !fault;
    if :: on_disk[0] = 0 :: on_disk[1] = 0 :: on_disk[0] = 0; on_disk[1] = 0 fi;
    if :: refuses[0] = 1 :: skip fi;
    if :: refuses[1] = 1 :: skip fi
  }
}

active [2] proctype node() {
  bit me = _pid - 1;
end:
  do
  :: d_step { !ended -> mend(me); lacks[me] = !on_disk[me]; is_news[me] = fault }
  :: d_step { refuses[me] = 0 }
  /* A save. */
  :: d_step { !ended && !refuses[me] && is_open[me] ->
              if :: BUG != SAVES_TO_A_REMOVED_FILE -> mend(me) :: else fi;
              assert(on_disk[me]) }
  :: d_step { !ended && refuses[me] -> fault = 1; is_open[me] = (BUG != A_FAULT_ENDS_THE_CREW);
              assert(on_disk[0] || on_disk[1] || is_open[0] || is_open[1]) }
  od
}

active proctype coordinator() {
end:
  d_step {
    fault && (BUG == A_FAULT_ENDS_THE_EPOCH ||
              ((BUG == TRUSTS_AN_OLD_LOOK || (is_news[0] && is_news[1])) && !(lacks[0] && lacks[1])));
    ended = 1;
    assert(on_disk[0] || on_disk[1])
  }
}
