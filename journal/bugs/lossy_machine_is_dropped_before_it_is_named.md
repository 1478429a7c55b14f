# A machine that loses packets was dropped before it was named

**Showed.** `test_a_machine_that_loses_incoming_packets_is_named` failed now and then. We ran it 508 times, 8 to 14 at once on four cores of a host with a load of 20 to 90; the first 200 were of 0.2.0, and some of the last 108 ran beside 40 or more programs that spin. One failed.

**Cause.** We had expected starved nodes, whose lateness the detector ignores. But that run's events show the machine given up as dead, 10 s into the epoch. With retries a second apart, seven losses in a row are enough. It came back as a spare, and spares are never named.

**Fix.** A working machine that falls silent while there is evidence against its network is named as it is dropped. So is one whose link fails a probe.

That first fix missed a machine that fell silent at once. Its readings came only in answer to heartbeats, and those were what it lost. A node that hears none for a second now sends its health unasked. That does not count as an answer, so a one-way cut is noticed as soon as before.

**Cost.** A machine that is late for one second by chance, and then loses power, is named too.

**Test.** `tests/unit/simulator/silenced_test.cpp`. The flaky test is unchanged. It passed 200 runs of 200 after each fix, the second time six at once beside another campaign, on four cores of a host with a load of 60 or more. That says little: before it, 1 run in 508 failed.

**Found by** CI.
