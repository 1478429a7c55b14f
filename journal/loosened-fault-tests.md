# Eleven fault tests that had been loosened

**Problem.** A review of 074b70fd listed eleven checks that had become looser since 3fed95f2. Each was to be put back, or shown wrong and replaced by one as strict.

To try the old checks, 16 seeds of `cleaned` weather and 16 of `preempted` ran on two machines and a spare (9, 24 and 100 to 129), at a load of about 70. That is too few to find a rare race.

| | What had been loosened | Outcome | Why |
|---|---|---|---|
| 1 | `test_workers_that_start_after_the_end_touch_no_output` took any output from 80 to 129, and not just 129 | Replaced | The old check is wrong since [outputs wait for a save](write-once.md): in four runs the output was that of the last save, 96 or 98, and 129 lay in the stage. The test demands that |
| 2 | `no_needless_pause` excused pauses after a cleaner's blackout | Narrowed | Only `cleaned` weather has the excuse, so the five weathers of 3fed95f2 are judged as they were. A blackout takes every machine, which is no single fault. The excuse now ends at `resumed`, and not at the next save. 16 of 16 passed |
| 3 | `cleaned` waited for the copies before the next fault | Put back for one machine | It fails 0.1 s after the cleaner, as in seed 720016. 16 of 16 passed. A blackout still waits: with every file removed and every process dead, no copy exists. That seed itself was not run again |
| 4 | Lost outputs gave a notice and 0, and not 75 | Replaced | The system was wrong for a real backup, which [now gives 75, and has a test](bugs/restored_output_directory_ends_with_zero.md). The old cases still give 0, and 75 would be wrong there: their "backup" is the present folder less one file, and their emptied folder was moved away whole. Those are, byte for byte, what a user leaves who removes a file or moves the outputs, as the manual allows |
| 5 | Tests of errors at skipped zeros took the value or the error | Put back in part | [A formula that strays at a corner](bugs/stray_key_or_store_at_a_zero_goes_unreported.md) is an error again, and so is a key from an array. Under a mask the old check fails, and is a strict expected failure. The deleted tests of stray keys in vast arrays are not back |
| 6 | `stays_finished` allowed a start after the end if a tunable was changed | Narrowed | The old check is wrong there, since a change makes a finished job go on. But one change excused all earlier ends, and now excuses only the end just before it |
| 7 | `Pacer.ButSkips...` wanted an early save only at the second failure | Replaced | The test is later than 3fed95f2. Its first form demanded a save that [stood for 50 s](across-machines.md) to keep one iteration, which no promise asks for. It had also lost its check that no doubling follows, which is back, and it checks the limit of 50. The old figure, 51, failed: two failures shorten the interval, to give 17 |
| 8 | In `test_all_that_a_cleaner_took_is_back_before_the_next_save` a slow save could hide a missing repair | Put back | The very record that was taken must return. If a save came between, that one is cleaned too |
| 9 | A node could die of SIGTERM after it had reported its stop | Put back | No node did in the 32 runs. Nothing was changed for a node that is leaving, so a campaign may find it again |
| | So could a command | Accepted | The old check is wrong. Nothing promises that a command outlives SIGTERM, and a script that requeues on 75 would then requeue a job that was cancelled. With that check 12 of 16 `preempted` runs failed. The command dies of SIGTERM as a rule, and the job's stop does not rest on it: those runs had no other finding. That weather is later than 3fed95f2 |
| | A job that had just finished was not run again on empty disks | Put back | Its disks are erased, with no excuse, since a finished job computes nothing again. Only a job that has failed keeps them: it archives nothing, so both copies would be gone |
| 10 | `fences.pml` and the referee's rule for writers are gone | Replaced | They modelled fences, which no longer exist, and `publisher.pml` has both their rules. It still has one file and no HDF5 merge, but [the simulated histories](one-history.md) now run the real publisher |
| 11 | Seed 50899649 passes without its fix | Replaced | A seed names a schedule only for one simulator. `AWokenCoordinatorListsNoMachines` scripts the case, and [was found to fail without the fix](checking-the-promises.md). It was seen to fail so again at d32bb35f |

An independent reading of all that the fault tests have lost since 074b70fd found rows 4, 5 and 9 incomplete, and two excuses of the simulated histories too wide. The table shows them as they were then mended. A second reader upheld the arguments for 4 and 9. It noted that a restore which leaves the hidden count alone, as `cp backup/* out` does, passes for a removal, and that the histories' new excuse `is_in_doubt` is a little wider than it need be.

## Three more, after 0.3.0
[A later reader](checking-the-promises-after-0.3.0.md#are-the-changed-tests-as-strict) found these looser than what they had replaced.

| What had been loosened | Outcome | Why |
|---|---|---|
| `AHiccupIsIgnored` waited 40 s between hiccups, and not 5 | Replaced by two | The old check is wrong since [the accounts](sick-machines.md): it spared a machine that wastes 19% of the job's time, and one that wastes 17% must now be replaced. One test has the old workload, and demands silence until a swap's price is lost, and then exactly one swap. The other has the thickest hiccups that the 5% allowance covers, one in 30 s, and 60 of them on each seat |
| A simulated disk counted as slow once its chance stalls came to 3 s in its whole life, and its machine could then be named for anything | Narrowed | The stalls must now outrun the allowance, and excuse only a naming for the disk. The figures are the referee's own, and no longer the product's constant. Counting only a stall's excess over the usual time failed seed 618. Demanding the right resource of every naming failed one seed in 20,000 (15025), where a machine with a slow network was named for a disk that had stalled too; the old check never asked that |
| A stray file might have been named at any earlier end | Put back, and the product mended | The last end must name it. 18 of 20,000 histories then failed, as did three raises of a limit on real machines: each end knew only the results of the one before. A job now keeps them all, in `results.earlier` |
