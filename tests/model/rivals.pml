/* The numbers of rival epochs, as choice.cpp gives them. epochs.pml has single machines, and room for one leap.
 * Here a **side** is a majority of its own, which acts as one. Old disks can make a second side and a third.
 *
 * When sides meet with no client, the latest record wins. So that record must have every save that was announced,
 * or else wait for a client. An old record's side needs a client to vouch for it, and so does any restarted one.
 *
 * A leap must be over twice the epochs that begin between two leaps. Here those are at most STEPS.
 */
#define NO_LEAP 1
#define NO_LEAP_ON_CHANGING_SIDES 2
#define LEAPS_FROM_ITS_OWN_RECORD 3
#define FOLLOWS_A_LEAP_ALONE 4
#ifndef BUG
#define BUG 0
#endif

#define SIDES 3
#ifndef STEPS
#define STEPS 4
#endif
#define SAVES 2
#define LEAP (2 * STEPS + 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Side {
  byte epoch, iteration;  /* Its record. Epoch 0 is a side that does not exist. */
  byte promised;
  bit awaits_client, restarted
}

Side side[SIDES];
byte backup_epoch, backup_iteration, steps;
byte client_promised, client_accepted, witnessed_epoch, witnessed;
hidden byte k, top, least, number;

#define IS_FAR(i, number) ((number) > side[i].epoch + LEAP / 2 && BUG != FOLLOWS_A_LEAP_ALONE)
#define VOUCHES(i) (side[i].epoch >= MAX(client_accepted, witnessed_epoch))
#define IS_FREE(i) (side[i].epoch > 0 && !side[i].awaits_client && !side[i].restarted)
#define WORKS(i) (IS_FREE(i) && side[i].promised == side[i].epoch)

/* Equal numbers are told apart by random tags, so either may win. */
inline check() {
  top = 0;
  for (k : 0 .. SIDES - 1) { top = MAX(top, side[k].epoch) }
  for (k : 0 .. SIDES - 1) { assert(side[k].epoch < top || !IS_FREE(k) || side[k].iteration >= witnessed) }
  skip
}

inline begin(i) {
  printf("side %d begins epoch %d\n", i, number);
  steps++;
  side[i].epoch = number; side[i].promised = number; side[i].restarted = 0;
  check()
}

inline begin_with_client(i) {
  least = 0;
  if
  :: (side[i].restarted && BUG != NO_LEAP) || (client_accepted > side[i].epoch && BUG != NO_LEAP_ON_CHANGING_SIDES) ->
     least = (BUG == LEAPS_FROM_ITS_OWN_RECORD -> side[i].epoch : MAX(side[i].epoch, client_accepted)) + LEAP
  :: else
  fi;
  number = MAX(MAX(side[i].promised, client_promised), witnessed_epoch) + 1;
  number = MAX(number, least);
  side[i].awaits_client = !IS_FREE(i) || number > side[i].epoch + LEAP / 2;
  client_promised = (side[i].awaits_client -> number : client_promised);
  begin(i)
}

proctype acts(byte i) {
end:
  do
  :: d_step { IS_FREE(i) && steps < STEPS && !IS_FAR(i, side[i].promised + 1) -> number = side[i].promised + 1; begin(i) }
  :: d_step { side[i].epoch > 0 && steps < STEPS && side[i].iteration >= witnessed && (IS_FREE(i) || VOUCHES(i)) ->
              begin_with_client(i) }
  :: d_step { side[i].awaits_client && client_promised == side[i].epoch && side[i].iteration >= witnessed ->
              printf("the client accepts side %d\n", i);
              client_accepted = side[i].epoch; side[i].awaits_client = 0; check() }
  :: d_step { WORKS(i) && side[i].iteration < SAVES -> side[i].iteration++ }
  /* Coordinator::is_overtaken: a leader whose client has accepted a later epoch prepares anew. */
  :: d_step { WORKS(i) && side[i].iteration > witnessed && side[i].epoch >= client_accepted ->
              printf("side %d announces %d\n", i, side[i].iteration);
              witnessed = side[i].iteration; witnessed_epoch = MAX(witnessed_epoch, side[i].epoch); check() }
  /* A node of another side joins for a moment, and leaves only its number behind. */
  :: d_step { side[i].epoch > 0 -> side[i].promised = MAX(side[i].promised, side[(i + 1) % SIDES].promised) }
  :: d_step { side[i].epoch > 0 -> side[i].promised = MAX(side[i].promised, side[(i + 2) % SIDES].promised) }
  :: d_step { IS_FREE(i) && side[SIDES - 1].epoch == 0 -> backup_epoch = side[i].epoch; backup_iteration = side[i].iteration }
  :: d_step { side[i].epoch == 0 && side[i - 1].epoch > 0 && backup_epoch > 0 ->
              printf("side %d has the disks of epoch %d, iteration %d\n", i, backup_epoch, backup_iteration);
              side[i].epoch = backup_epoch; side[i].promised = backup_epoch; side[i].iteration = backup_iteration;
              side[i].restarted = 1 }
  od
}

init {
  atomic { side[0].epoch = 1; side[0].promised = 1; run acts(0); run acts(1); run acts(2) }
}
