/* The rules for what rides along with the printed lines, and for the notes that a coordinator leaves
 * in the job's directory. test_model.py runs it.
 *
 * It follows clients.cpp (news of inputs), LedgerWriter::sync_log, Watcher::saw_last_word and
 * Machine::saw_dismissal. Two epochs run from the job's start, each under a coordinator of its own,
 * and each reads whatever the input then is. Either may be stopped, and may leave its notes at any
 * later time. The client may attach to either at any time, and may lose power.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define LINES 2

#define LINES_COME_BEFORE_THE_NEWS 1
#define ATTACHING_REPEATS_NO_NEWS 2
#define LOG_IS_SYNCED_BEFORE_THE_NEWS 3
#define LAST_WORD_HAS_NO_NEWS 4
#define LAST_WORD_HAS_NO_LINES 5
#define HEEDS_AN_OLD_LAST_WORD 6
#define HEEDS_AN_OLD_DISMISSAL 7
#ifndef BUG
#define BUG 0
#endif

typedef Epoch { byte input, printed; bit halted }  /* An input is 1 or 2, and 0 until it is read. */
typedef Stored { byte input, lines }

Epoch epoch[3];
Stored latest, synced;
byte log_input;        /* What the log's lines really rest on. */
byte begun;            /* The latest epoch. The one node that is modelled is in it. */
byte accepted;         /* The latest that the client has voted for. */
byte attached;         /* To whom. */
byte note;             /* Whose last word and dismissal the directory has. */
bit has_news, refused, over;

inline hear_news(e) {
  refused = refused || (latest.input > 0 && latest.input != epoch[e].input);
  latest.input = (latest.input > 0 -> latest.input : epoch[e].input)
}

inline log_up_to(e, count) {
  if
  :: !refused && latest.lines < count ->
     assert(latest.lines == 0 || log_input == epoch[e].input);
     log_input = epoch[e].input; latest.lines = count
  :: else
  fi
}

active proctype machines() {
end:
  do
  /* After a halt, an epoch needs the client. */
  :: d_step { begun < 2 && !(over && epoch[begun].halted) ->
              accepted = (epoch[begun].halted -> begun + 1 : accepted); begun++ }
  :: d_step { begun > 0 && epoch[begun].input == 0 && !epoch[begun].halted -> epoch[begun].input = 1 }
  :: d_step { begun > 0 && epoch[begun].input == 0 && !epoch[begun].halted -> epoch[begun].input = 2 }
  :: d_step { epoch[begun].input > 0 && epoch[begun].printed < LINES && !epoch[begun].halted -> epoch[begun].printed++ }
  :: d_step { begun > 0 -> epoch[begun].halted = 1 }
  :: d_step { epoch[1].halted -> note = 1 }
  :: d_step { epoch[2].halted -> note = 2 }
  /* The node leaves. */
  :: d_step { note > 0 && (note >= begun || BUG == HEEDS_AN_OLD_DISMISSAL) -> assert(epoch[begun].halted) }
  od
}

active proctype client() {
end:
  do
  :: d_step { !over && begun > 0 -> attached = begun; has_news = BUG == ATTACHING_REPEATS_NO_NEWS && epoch[begun].input > 0 }
  :: d_step { attached = 0 }
  :: d_step { attached > 0 && epoch[attached].input > 0 && !has_news -> hear_news(attached); has_news = 1 }
  :: d_step { attached > 0 && (has_news || BUG == LINES_COME_BEFORE_THE_NEWS) && latest.lines < epoch[attached].printed ->
              log_up_to(attached, latest.lines + 1) }

  :: d_step { synced.input = latest.input }
  :: d_step { synced.input == latest.input || BUG == LOG_IS_SYNCED_BEFORE_THE_NEWS -> synced.lines = latest.lines }
  :: d_step { !over -> latest.input = synced.input; latest.lines = synced.lines; attached = 0; refused = 0 }

  :: d_step { !over && attached == 0 && note > 0 && (note >= accepted || BUG == HEEDS_AN_OLD_LAST_WORD) ->
              if :: epoch[note].input > 0 && BUG != LAST_WORD_HAS_NO_NEWS -> hear_news(note) :: else fi;
              if :: BUG != LAST_WORD_HAS_NO_LINES -> log_up_to(note, epoch[note].printed) :: else fi;
              assert(epoch[begun].halted && (refused || latest.lines >= epoch[note].printed));
              over = 1 }
  od
}
