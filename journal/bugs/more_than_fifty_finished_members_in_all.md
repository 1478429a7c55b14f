# A failure cost more than 50 finished members in all

**Showed.** A plain `each` repeated up to 54 members that had come to their last statement. With an `each` inside each member, it repeated up to 100 inner ones. The answers were right.

**Cause.** The dealer stopped at 50 unsaved members, but the one that each team was running could then finish too. And each outer member had a dealer of its own, with its own 50.

**Fix.** One allowance (`members/allowance.h`) covers a member from its deal until its result is saved. A loop whose members have loops of their own shares it out among them, and ends with a save.
The shares are fixed. Dealing them from rank 0 on demand would suit uneven loops better, but takes a message for each inner member, and was not built.

**What no fix can do.** Running members may all end in one instant, so a bound of 50 on 1,000 processes would leave 950 idle. Such a loop now has exactly one member at risk for each process, as an iteration has one trip for each.

**Cost.** A process of a loop with 50 or more of them, or with inner loops, waits for a save after each member. [The figures](../interim-saves.md#cost).

**Test.** The first and the last in `tests/faults/test_members_trips.py`; `Allowance` in `tests/unit/runtime/dealer_test.cpp`.

**Found by** a check of a fix.
