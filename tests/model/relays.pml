/* Messages that go by relays arrive in order and once, unless their sender is told of a loss.
 * test_model.py runs it.
 *
 * It follows protocol/relays.cpp, in one direction. Each message goes plainly or in an envelope, and
 * an envelope by any way. The relays delay, drop and reorder as they like. The direct connection
 * keeps the order, and may break once.
 *
 *   -DBUG=...   one rule is broken, and Spin must notice
 */
#define MESSAGES 4

#define PLAIN_OVERTAKES 1
#define ENVELOPE_OVERTAKES 2
#define AN_EMPTY_ENVELOPE_IS_A_MARK 3
#define ACKNOWLEDGES_BEYOND_A_GAP 4
#define GIVES_UP_WITHOUT_A_WORD 5
#define WAITS_FOR_WHAT_WAS_GIVEN_UP 6
#ifndef BUG
#define BUG 0
#endif

#define PLAIN 255
#define BIT(number) (1 << (number))

chan direct = [2 * MESSAGES + 2] of { byte, byte };  /* A number and a message, or 0 if empty. */
byte relayed;                                        /* Sets of numbers are bits. */
byte content[MESSAGES + 1];

byte said, sent, unacknowledged, excused;
bool must_go_directly, owes_a_word, has_broken, has_probed;
byte heard, early, delivered;
byte i, number, message;

inline deliver(what) {
  assert(what > delivered && (what == delivered + 1 || what <= excused + 1));
  delivered = what
}

inline take_those_in_order() {
  do
  :: early & BIT(heard + 1) -> heard++; deliver(content[heard])
  :: else -> break
  od
}

inline resend_directly() {
  if :: owes_a_word -> direct!sent, 0; owes_a_word = false :: else fi;
  for (i : 1 .. MESSAGES) {
    if :: unacknowledged & BIT(i) -> direct!i, content[i] :: else fi
  }
  unacknowledged = 0
}

active proctype line() {
  do
  :: atomic { said < MESSAGES ->
      said++;
      if :: BUG != PLAIN_OVERTAKES -> resend_directly() :: else fi;
      must_go_directly = BUG != ENVELOPE_OVERTAKES;
      direct!PLAIN, said }
  :: atomic { said < MESSAGES ->
      said++;
      if
      :: resend_directly(); sent++; direct!sent, said
      :: !must_go_directly -> sent++; relayed = relayed | BIT(sent); unacknowledged = unacknowledged | BIT(sent)
      fi;
      content[sent] = said; must_go_directly = false }
  :: atomic { unacknowledged -> resend_directly() }
  :: atomic { !has_probed ->
      has_probed = true; resend_directly(); direct!sent, 0;
      if :: BUG == AN_EMPTY_ENVELOPE_IS_A_MARK -> must_go_directly = false :: else fi }
  :: atomic { !has_broken ->
      has_broken = true;
      do :: direct?_, _ :: empty(direct) -> break od;
      owes_a_word = BUG != GIVES_UP_WITHOUT_A_WORD;
      unacknowledged = 0; excused = said; must_go_directly = true }
  :: atomic { nempty(direct) ->
      direct?number, message;
      if
      :: number == PLAIN -> deliver(message)
      :: else ->
         if :: BUG != WAITS_FOR_WHAT_WAS_GIVEN_UP && number - (message > 0) > heard -> heard = number - (message > 0) :: else fi;
         if :: message -> early = early | BIT(number) :: else fi;
         take_those_in_order()
      fi }
  :: atomic { relayed ->
      select (i : 1 .. MESSAGES);
      if :: relayed & BIT(i) -> early = early | BIT(i); take_those_in_order() :: true fi;
      relayed = relayed & ~BIT(i) }
  :: atomic { unacknowledged ->
      unacknowledged = unacknowledged & ~(BIT(heard + 1) - 1);
      if :: BUG == ACKNOWLEDGES_BEYOND_A_GAP && early & BIT(sent) -> unacknowledged = 0 :: else fi }
  :: atomic { empty(direct) && !unacknowledged -> assert(delivered == said || excused == said) }
  od
}
