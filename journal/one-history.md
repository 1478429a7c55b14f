# One history

Running from the start and taking files back, which much of this describes, have since been [replaced by rules](only-forward.md).

**Problem.** A search of 074b70fd found no byte changed by plain faults, but 46 bugs in what surrounds them: a tunable, a second command, a copy, a move, an upgrade.
Lines, files and restart points each had their own idea of how far a job had come, and a job on one machine had a second, weaker copy of the keeper's rules.

| Rule | Where it is decided |
|---|---|
| The checkpoint is of the log's history | `job::kinship` |
| A change follows what cannot be taken back | `life::Frontier`, and `life::beyond_all_shown` |
| What is taken back is taken back whole, and no result is computed again unasked | `life::take_up` |
| A superseded run changes nothing | `JobState::is_superseded` |
| Status 0 means that all is published | `Publisher::finish`, with its counts |
| A directory is given to another job only if that loses nothing | `launch/reuse.cpp` |

## One machine is like many

At first a job on one machine had its own record of its changes, in its restart point and then in `job.history`, and its own judge of reruns. Checks of those fixes found four ways to lose a tunable's value, and each fix was one more case.
Now its changes are facts, `job.json` has its first values, and `take_up` serves both. One difference is left on purpose: [which values let a finished job go on](bugs/finished_job_on_one_machine_starts_over.md).

## The files of a failed job

| Option | Verdict |
|---|---|
| Do not publish a tunable job's unsaved writes | Not built. The file that a program writes just before its `assert` fails is the one that its user wants to see |
| Put the change after them | The job would fail again before it came to the change |
| **Publish them, and keep what they replace** | Chosen. It costs a link, or a copy, and a hash of each such file |

The publisher's log is cut back whenever such a job resumes, also without a change. Otherwise it saves an iteration later, fails again, and the kept versions are of the wrong save.
With tunables the unsaved writes are published as copies, since a checkpoint may list a write whose iteration is not below the saved one.

When should the files themselves go?

| Option | Verdict |
|---|---|
| When the command takes the job up | Built first. It [lost results](bugs/refused_retry_deletes_published_results.md) that the job could not make again |
| Only with a change | Not built. The kept versions would be of the wrong save, and a mended input is a change that no command announces |
| All at the retry's first write | Not built. A retry that gets halfway loses the other half |
| **Each when the job has got past it** | Chosen |

Such a file is a **leftover**. A write that only repeats what led to it stays in the stage, so a retry that fails again, or earlier, changes no byte. Any other write replaces it; an HDF5 file is put back first, and so ends with an undisturbed run's bytes. One that is not written again goes once a save, or on one machine a write, lies beyond it, or else at the end. Until then `glob` and `exists` overlook it.
We guessed that such a file must be a bad input's. [It need not be](bugs/retry_deletes_the_results_of_inputs_that_were_cleared_away.md), so it is kept in `taken-back/`. The simulator has no searches, and could not have shown that.

Whenever the log is cut or removed, `published.earlier` gets the hashes of what it had. At its end the job names each of those that is still there and is no result. A result whose file holds one of those instead counts as lost.

After a kill nothing is taken back, because nobody has recorded what the job left, and so a user's edit could not be told from it. The change follows the frontier instead.

## A directory that was put back

The first version took a missing count for one that had fallen. Three tests failed, rightly: the manual lets a user move the whole output directory away.
Now only a lower count is a backup, and the output directory gets its count when the job begins. A backup from before that passes for a removal, unless [it has some of the job's files](bugs/outputs_of_an_earlier_finish_pass_for_the_users.md).

## A limit that comes too late

Finding the iteration at which a loop was left would need the compiler, the snapshot and the summary to carry it, and a checkpoint at or before it. We chose a static test, `limits_of_loops`, and a run from the start.
It is wrong on the slow side: a later loop that never ran costs a run from the start too. It [now follows values and not spellings](bugs/raised_inner_limit_read_into_a_let_adds_no_trips.md).

Two guesses were wrong, and a check of the fix showed both. Placing the change where the previous one fell missed a loop that was over by then. Making the whole change at the start moved its other values too.
A third gave new first values only to the late tunables, and [left another limit at an iteration that no longer came](bugs/lowered_first_limit_prints_a_result_of_old_values.md). Now all limits hold from the start, and every other change keeps its place.

## Restart points

A point that does not fit is refused. At first one with a changed input [was only set aside](bugs/changed_input_sets_a_restart_point_aside.md).

A job on one machine now keeps the publisher's log. That costs a third sync for each write, and a few at its end.

## Checksums

They are in the facts' names, so one listing still reads them all. A name without one is of format 1. Stores did not change, so they keep their number, and the directory has its own.

## The simulator

| Option | Verdict |
|---|---|
| One fact for a history's lines, writes and changes | Not built. Lines and writes come too often for a file each, and the publisher's log is what makes a rename safe |
| Run `Visit::prepare` on a fake file system | Not built. It also compiles, locks and asks machines |
| **Put the decisions and their order in `life/`, behind small interfaces** | Chosen. `tessel-simulator histories` runs them with the real publisher, at about 4 ms a seed |

Its first 20,000 seeds found four bugs:
- [a failure in the first added iteration](bugs/failure_in_the_first_added_iteration_cannot_be_mended.md) could not be mended;
- nor could a job on one machine that was killed between a write and the failure in the same iteration. A change now falls no later than the failure;
- a count was used again after a take-back, so a restored output directory passed;
- a directory that was restored with a change pending could place a second one before its checkpoint.

Later seeds found three ways in which an earlier end's results were believed to stand after they had been replaced or removed.
The million seeds from 2,000,000 on gave nine complaints. One was the last of those three. For eight we changed the referee: four were the first limit below, and in four the user had removed both an output and the restart point.

An independent reading then found the referee's excuses too wide. It now always makes its final check, demands that a finished job makes a removed output again, that whatever stays of another history is named, that a refusal changes no output, and that a retry loses no file of the failed run.
With those rules, about three million seeds found seven more faults. The test keeps a seed of each but the last.
- A write that was only repeated, after its user had removed the file, was taken back. So it was on one machine and on many.
- A write that had been lost passed for one of a leftover's, and so for published.
- The log's count stood still while a directory was put back, so a second, newer backup passed.
- After a restore, a lost write that a leftover happened to hold kept another history's datasets in that file. That took three tries.
- A lost write took a leftover back too soon.
- Only twenty of an earlier history's files were named.
- A restart point's write that had been put off took its file back too soon.

One complaint changed the referee. A file was removed after a kill, and a power cut then undid the unsynced fact that all was published. No command had ended with 0, so that removal counts as before the finish.

A million fresh seeds are [not yet clean](bugs/simulated_histories_that_still_fail.md).

`tests/faults/test_simulated_histories.py` takes 16 fixes out, one at a time, and the simulator must object.

The referee still excuses these.
- An output that the user removed before the job had finished need only be named.
- So need what an earlier end wrote, and the files of a history that a run from the start has given up.
- After a restore that parts the job's directory from its outputs, the files that are there may stay unnamed. The directory may never have known them.
- A count gives away only an output directory that is behind the publisher's present log. One that is ahead of it, or that has no count, may pass for one that its user has changed. The status is then 0, and the referee demands that each wrong file be named.

The run itself is a sketch there, as are the coordinator's placing of a change and the refusal of a copy whose original still exists. `tests/unit/simulator/tuning_test.cpp` and `tests/launch/test_random_lives.py` run the real ones.
