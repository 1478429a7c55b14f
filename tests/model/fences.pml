/* The rule by which a job's workers replace an output, and are shut out. test_model.py runs it.
 *
 * It follows fences.cpp, Sender::claim, WrittenFiles::before_publishing and Client::shut_out. Each
 * step is one call to the file system, and a writer may freeze between any two for as long as it
 * likes. A writer's number is its tenure.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define WRITERS 3

#define NEVER_GIVES_WAY 1
#define LOOKS_BEFORE_ITS_FENCE_IS_UP 2
#define KEEPS_EARLIER_FENCES 3
#define KEEPS_EARLIER_DRAFTS 4
#define REMOVES_DRAFTS_FIRST 5
#define CHECKS_ITS_FENCE_BEFORE_THE_DRAFT 6
#define MISSES_THE_END 7
#define CLEARS_BEFORE_THE_MARK 8
#ifndef BUG
#define BUG 0
#endif

bit fence[WRITERS], draft[WRITERS];
byte output;  /* Whose it is. */
bit marked;   /* The job's directory has the mark of its end. */
bit told;     /* And the user has been told. */

#define remove(files, count) for (i : 0 .. count - 1) { files[i] = 0 }

active [WRITERS] proctype writer() {
  short i;
  bit has_later, is_fenced;
  if :: marked -> goto gone :: else fi;
  fence[_pid] = BUG != LOOKS_BEFORE_ITS_FENCE_IS_UP;
  for (i : _pid + 1 .. WRITERS - 1) { has_later = has_later || fence[i] }
  if :: BUG == LOOKS_BEFORE_ITS_FENCE_IS_UP -> fence[_pid] = 1 :: else fi;
  if :: has_later && BUG != NEVER_GIVES_WAY -> goto gone :: else fi;

  if :: BUG == REMOVES_DRAFTS_FIRST -> remove(draft, WRITERS) :: else fi;
  if :: BUG != KEEPS_EARLIER_FENCES -> remove(fence, _pid) :: else fi;
  if :: BUG != KEEPS_EARLIER_DRAFTS && BUG != REMOVES_DRAFTS_FIRST -> remove(draft, WRITERS) :: else fi;
  if :: marked && BUG != MISSES_THE_END -> goto gone :: else fi;

  is_fenced = BUG == CHECKS_ITS_FENCE_BEFORE_THE_DRAFT && fence[_pid];
  draft[_pid] = 1;
  atomic { is_fenced = is_fenced || fence[_pid]; i = 0; has_later = 0 }
  atomic {  /* The rename. */
    if
    :: is_fenced && draft[_pid] -> assert(output <= _pid && !told); output = _pid
    :: else
    fi;
    draft[_pid] = 0; is_fenced = 0;
    goto done
  }
gone:
  atomic { fence[_pid] = 0; i = 0; has_later = 0 }
done:
}

active proctype submitter() {
  byte i;
  marked = BUG != CLEARS_BEFORE_THE_MARK;
  remove(fence, WRITERS);
  remove(draft, WRITERS);
  marked = 1;
  told = 1
}
