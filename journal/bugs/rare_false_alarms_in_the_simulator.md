# Two rare false alarms (open)

**Found by.** Two of about 18,000 fresh schedules of the simulator. Neither breaks a promise.

**Showed.** In 77000029 a healthy disk that stalls by chance is named as a straggler. In `uneven 65957109` a job that has lost its coordinator says that both copies of a tile are out of reach, and goes on by itself 3 s later.

**Cause.** Not traced. In the first, the disk's account passes 3 s where the referee counts less.

**Test.** `test_a_rare_schedule_raises_no_false_alarm` in `tests/faults/test_simulator.py` is expected to fail. A change to the protocol may send these seeds another way, and so make them pass without a cure.
