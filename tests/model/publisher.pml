/* How one output reaches its user, as in files/publisher.cpp and launch/publishing.cpp.
 *
 * The program writes the file WRITES times. The workers of two epochs stage those writes, and the
 * first epoch's may wake at any time, also after the end. Each step of the publisher is one call to
 * the file system, and it may be killed or lose its power between any two.
 */
#define WORKERS_RENAME 1
#define PUBLISHES_BEFORE_THE_SAVE 2
#define PUBLISHES_AN_EARLIER_WRITE 3
#define PUBLISHES_A_REPEAT 4
#define CANDIDATE_IS_NOT_SYNCED 5
#define LOG_IS_NOT_SYNCED 6
#define RENAMES_BEFORE_THE_LOG 7
#define DIRECTORY_IS_NOT_SYNCED 8
#define BELIEVES_THE_LAST_ENTRY 9
#define BELIEVES_AN_UNSYNCED_RENAME 10
#define KEEPS_A_FAILED_ENTRY 11
#define REPLACES_AN_INPUT_AT_ONCE 12
#define END_IS_NOT_SYNCED 13
#define MISSES_THE_END 14
#ifndef BUG
#define BUG 0
#endif

#define WRITES 2
#define FAULTS 2

/* Staged files are numbered from 1: first those of epoch 0, and then those of epoch 1. */
#define FILES (2 * WRITES)
#define WRITE_OF(file) ((file - 1) % WRITES + 1)
#define USERS (FILES + 1)  /* What the user has put in the output's place. 0 is the old file. */
#define BIT(file) (1 << (file))
#define IS_STAGED(file) ((staged & BIT(file)) != 0)
#define IS_LAST(file) (file > 0 && file < USERS && WRITE_OF(file) == WRITES)

/* What programs see, and what a power cut is sure to leave. A rename is never half made. */
byte staged, lasting_staged, output, lasting_output;
byte whole;  /* The files whose contents are synced. */
byte entry[FILES + FAULTS], entries, lasting_entries;
byte listed, lasting_listed;  /* The file that the fact `Finished` names. */

byte made, saved;
byte taken;  /* The last write that the user has seen, and put another file in the place of. */
byte faults;
bit is_input, told, dead;
hidden byte k;

inline rename(file) {
  d_step {
    printf("write %d is published\n", WRITE_OF(file));
    assert(!told && WRITE_OF(file) > taken);
    assert(output == 0 || output == USERS || WRITE_OF(output) < WRITE_OF(file));
    assert(lasting_listed || (!is_input && WRITE_OF(file) <= saved));
    output = file; staged = staged & ~BIT(file)
  }
}

inline sync_directory() { d_step { lasting_staged = staged; lasting_output = output } }
inline keep_first(count) {
  entries = count;
  d_step { lasting_entries = entries; for (k : entries .. FILES + FAULTS - 1) { entry[k] = 0 }; skip }
}

#define IS_NEXT(file) ((made & BIT(file)) == 0 && (WRITE_OF(file) == 1 || (made & BIT(file - 1)) != 0))

proctype write(byte file) {
end:
  d_step { IS_NEXT(file) -> staged = staged | BIT(file); made = made | BIT(file) }
end_too:
  do
  :: d_step { WRITE_OF(file) > saved -> saved = WRITE_OF(file) }
  :: BUG == WORKERS_RENAME && IS_STAGED(file) && WRITE_OF(file) <= saved -> whole = whole | BIT(file); rename(file)
  od
}

inline replace(file) {
  if :: BUG != CANDIDATE_IS_NOT_SYNCED -> whole = whole | BIT(file); lasting_staged = lasting_staged | BIT(file) :: else fi;
  if :: BUG == RENAMES_BEFORE_THE_LOG -> rename(file) :: else fi;
  d_step { entry[entries] = file; entries++ }
  if :: BUG != LOG_IS_NOT_SYNCED -> lasting_entries = entries :: else fi;
  if :: BUG != RENAMES_BEFORE_THE_LOG -> rename(file) :: else fi;
  if :: BUG != DIRECTORY_IS_NOT_SYNCED -> sync_directory() :: else fi;
  published = WRITE_OF(file)
}

inline recover() {
  lasting_entries = entries;
  if
  :: entries > 0 ->
     if :: BUG != BELIEVES_AN_UNSYNCED_RENAME -> sync_directory() :: else fi;
     next = entries - (IS_STAGED(entry[entries - 1]) && BUG != BELIEVES_THE_LAST_ENTRY);
     if :: BUG != KEEPS_A_FAILED_ENTRY -> keep_first(next) :: else fi;
     d_step { published = (next > 0 -> WRITE_OF(entry[next - 1]) : 0); next = 0 }
  :: else
  fi
}

#define IS_COVERED(file) ((WRITE_OF(file) <= saved || BUG == PUBLISHES_BEFORE_THE_SAVE) && \
                          (!is_input || BUG == REPLACES_AN_INPUT_AT_ONCE))
#define IS_WANTED(file) (WRITE_OF(file) > published || \
                         BUG == (WRITE_OF(file) == published -> PUBLISHES_A_REPEAT : PUBLISHES_AN_EARLIER_WRITE))
#define HEARS(file) (!listed || BUG == MISSES_THE_END) && IS_STAGED(file) && IS_COVERED(file) && IS_WANTED(file) -> next = file

proctype publisher() {
  byte published, next;
start:
  {
    recover();
end:
    do
    :: /* It hears of any write, in any order. */
       atomic { if :: HEARS(1) :: HEARS(2) :: HEARS(3) :: HEARS(4) fi }
       replace(next);
       next = 0
    :: d_step { !listed && (made & BIT(WRITES)) != 0 -> listed = WRITES }
    :: d_step { !listed && (made & BIT(FILES)) != 0 -> listed = FILES }
    :: listed && !told ->
       if :: BUG != END_IS_NOT_SYNCED -> lasting_listed = listed :: else fi;
       if :: published < WRITES && IS_STAGED(listed) -> replace(listed) :: else fi;
       if
       :: published == WRITES ->
          d_step { told = 1; assert(IS_LAST(lasting_output) || taken == WRITES) }
          staged = 0;
          keep_first(0)
       :: else  /* The staged file was lost, and the status is 75. */
       fi
    od
  } unless { d_step { dead -> dead = 0; published = 0; next = 0 } };
  skip;
  goto start
}

proctype world() {
end:
  do
  :: d_step { output > 0 && output < USERS && output == lasting_output ->
              printf("the user takes the file\n");
              taken = WRITE_OF(output); output = USERS; lasting_output = USERS }
  :: d_step { faults < FAULTS && !dead -> printf("a kill\n"); faults++; dead = 1 }
  :: atomic { faults < FAULTS && !dead -> printf("a power cut\n"); faults++; dead = 1;
              if :: sync_directory() :: staged = lasting_staged; output = lasting_output fi;
              if :: lasting_entries = entries :: entries = lasting_entries fi;
              if :: lasting_listed = listed :: listed = lasting_listed fi;
              assert(output == 0 || output == USERS || (whole & BIT(output)) != 0) }
  od
}

init {
  atomic {
    if :: is_input = BUG != WORKERS_RENAME :: skip fi;
    run write(1); run write(2); run write(3); run write(4); run publisher(); run world()
  }
}
