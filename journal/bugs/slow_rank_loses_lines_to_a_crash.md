# Lines before a crash were still lost if rank 0 was slow

**Showed.** Rank 3 crashed while rank 0 had 8 s of work left before an earlier `print`. The line never appeared.

**Cause.** The wait for it ended after 5 s, whatever rank 0 was doing. And on a cluster a worker beside rank 0 that missed the dead one reported trouble, with which its node ended rank 0 too.

**Fix.** Only time in which every living worker waits counts towards the 5 s. Heartbeats say that a crash is pending, and a node then leaves its workers alone. A stop ends the wait.

**Cost.** A crash is reported only when rank 0 has done the work that comes before it, as a mistake is. One flag in each heartbeat.

**Test.** `test_however_long_rank_0_takes_and_whoever_misses_the_dead_worker_meanwhile` in `tests/launch/test_crashes.py`.

**Found by** work on the review's bugs: a fix, an attack on one, or a further search. Which was not recorded.
