/* The rules for a coordinator's note of the saves that no client hears. test_model.py runs it.
 *
 * It follows Coordinator::unheard, Unheard::include and Watcher::heed_notes. epochs.pml shows that
 * the voters act as one, so here they are one disk. Each epoch has a coordinator of its own, which
 * may write its note at any later time. The disks may be put back, and an epoch then needs the
 * client, which may have been running out of touch all along.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define EPOCHS 3
#define LAST 3   /* The job's last save. */

#define OLD_NOTE_REPLACES_A_LATER 1
#define READS_THE_NOTE_ONLY_AT_ITS_START 2
#define NOTES_BEFORE_THE_SAVE 3
#define NOTE_HAS_NO_GENERATION 4
#ifndef BUG
#define BUG 0
#endif

/* A `Witness` is a number, and the greater of two includes the other. */
#define SAVE(generation, iteration) (4 * (generation) + (iteration))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte epoch = 1, generation = 1, disks;
bit running = 1;
byte known[EPOCHS + 1];  /* To each epoch's coordinator. */
byte note, memory;
byte saved;              /* The furthest that there has really been. */
byte owed;               /* The furthest that the directory or the client has ever had. */

inline write_note(e) {
  note = (BUG == OLD_NOTE_REPLACES_A_LATER -> known[e] : MAX(note, known[e]));
  note = (BUG == NOTE_HAS_NO_GENERATION -> SAVE(generation, note % 4) : note);
  owed = MAX(owed, known[e])
}

inline begin() { epoch++; running = 1; known[epoch] = SAVE(generation, disks) }

active proctype machines() {
end:
  do
  :: d_step { running && disks < LAST && BUG == NOTES_BEFORE_THE_SAVE -> known[epoch] = SAVE(generation, disks + 1) }
  :: d_step { running && disks < LAST ->
              disks++; known[epoch] = SAVE(generation, disks); saved = MAX(saved, known[epoch]) }
  :: d_step { running && epoch < EPOCHS -> begin() }
  :: d_step { write_note(1) }
  :: d_step { write_note(2) }
  :: d_step { write_note(3) }
  :: d_step { running = 0 }
  :: d_step { !running && disks > 0 -> disks-- }
  od
}

active proctype client() {
end:
  do
  :: d_step { running -> memory = MAX(memory, SAVE(generation, disks)); owed = MAX(owed, memory) }
  :: d_step { memory = MAX(memory, note) }  /* Another client takes its place. */
  /* Its vote. The job must not go back, nor pause for a save that never was or was given up. */
  :: d_step { !running && epoch < EPOCHS ->
              memory = (BUG == READS_THE_NOTE_ONLY_AT_ITS_START -> memory : MAX(memory, note));
              if
              :: SAVE(generation, disks) >= memory -> assert(SAVE(generation, disks) >= owed); begin()
              :: else -> assert(memory <= saved)
              fi }
  /* The user's consent. */
  :: d_step { !running && epoch < EPOCHS -> generation++; begin(); memory = known[epoch]; saved = memory }
  od
}
