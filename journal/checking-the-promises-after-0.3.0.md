# Checking the promises after 0.3.0

**Problem.** The changes after 0.3.0 rewrote a job's life, the care of sick machines, the archive, the handshake and the reading of files, all at once. Each author tested their own part.
A model that wrote none of that code listed the promises, recorded jobs under faults, and held each record against the list. It also read the new code for ways to break a promise, and read the changed fault tests.

**Result.** At 187a3fda, 124 fresh seeds gave no wrong output and no wrong line. Two were flagged, and both are explained below. Before that, reading the code found two wrong answers with status 0, and random faults found one loss. All three are mended.

## The promises, and how each is judged

| Promise | The record must show |
|---|---|
| Each element counts once, in index order, and reruns have the same bits | Outputs have NumPy's values and an undisturbed run's bytes, also after a power cut. The programs feed a non-commutative reduction into each next step |
| Each printed line is in the log once | Every command printed the right lines, or a start of them if it did not finish |
| A save is on two machines, and is never forgotten | No worker starts before what an event, `status` or a stop has confirmed. One kind of run cuts all power and spoils a disk just after a save |
| At most 50 iterations are lost | The workers' own trace of their steps, and the job's events |
| No smaller layout without `--allow-resize` | Each step was done by all processes. With the option, and after a fault, by at least as many as were announced |
| A file is whole, is published only once a save covers it, and never goes back | Each version that was ever seen is one of the program's. No worker later starts from before its write, except to repeat the end |
| A failed job's late writes are in `unpublished-*` | The outputs hold exactly the last version that its last save covers |
| A finished job never starts again | A removed output is written again from the last save, or is named with status 1. It is named only if it is older than the save, or the save is cleared, and nothing is then computed |
| A change of a tunable is one assignment, made once | Its place never moves, follows what was saved when it was asked for, and explains the outputs |
| A stop or an end is final; `status` and `export` are never behind | No step follows the announcement. An export is one state that the program had |
| A lost mount is waited for | The job finishes, and no file lies under the mount point |
| A fault only costs time | The job finishes without `--accept-older`, unless both copies were spoilt or cleared. Each request ends, with a status that the manual gives |

Not judged by these records: how soon a failure is noticed, failure domains, RDMA, a real file server, the choice among several networks, and the language. No run had more than 6 machines or 9 processes. Flipped bits were tried only by the probes below.

## Method

The harness is the one that was used for 0.3.0. It shares no code with `tests/promises`, and is not in the repository. Each machine has its own network, host name and ext4 disk, and a power cut drops what was not written.
Jobs start by `node --join`, sshd or Slurm. Four ran at once on four cores, and the host's load was between 30 and 300 on 32 cores.

- **New faults:** silences of 0.4 to 2 s; a machine that runs a quarter of the time, with a second fault at its swap; mounts that leave for up to 12 s; an archive that hangs or is full; losses without a spare under `--allow-resize`.
- **Stricter:** it used to excuse any step backwards once a job had finished. That excuse is gone. The checks of covered writes, removed outputs and mount points are new.
- **Allowed, as the manual does:** an announced smaller layout; status 1 for a removed output; `unpublished-*` and the hidden folder of a failed job; a pause of a finished job whose save is cleared, if its machines join by themselves or it has an archive.

| Build | Seeds | Runs | Faults | Flagged |
|---|---|---|---|---|
| 63b82224 | From 8200000 | 50 | 286 | 6 |
| ab64229a | From 8300000 (no spare) and 8300100 (short silences) | 24 | 163 | 1 |
| 90f2c379 | From 8400000 (mounts) and 8400200 (archive); from 8500000 on one machine | 24, and 8 | 175, on several machines | 1 |
| 2f2b069f | From 8600000, and 8600100 (slow machines); 8200019 and 8200047 again | 13 | 67 | 1 |
| **187a3fda** | **From 8700000; from 8800000 on one machine** | **100, and 24** | **607, and 51** | **2** |
| 3b49197e | From 8900000; 8200019 again | 13 | | 0 |

The 100 runs at 187a3fda had 370 `run` commands, 1,785 answers of `status`, 36 stops, 77 changes of tunables, 238 resumptions and 18 named stragglers. Eight shrank. All finished.
A seed fixes the choices and not their timing, so a rerun that passes is weaker evidence than the cause that was found.

## Every flag

| Seed | What was seen | Why |
|---|---|---|
| 8200047 | The submitter's mount was away for 7 s. Saved outputs were called lost, and the next command ended with status 1 | **A loss.** The keeper looked for staged files under the mount point. Mended in f4f699ac |
| 8200019, twice | Status 1 when a program read its own file back | Another machine than the first had lost the mount, and did not wait. No value was wrong. It is still so at 187a3fda, and mended in 3b49197e |
| 8200021, 8200026, 8200042, 8300107, 8400003 | A finished job with a removed output paused, and recommended `--accept-older` | Its save was cleared, which it cannot know with an archive or with machines that join by themselves. The manual promised status 1, and now describes the pause |
| 8200037 | A failed job left its hidden folder | It can be resumed, and the manual says that only a finish removes the folder |
| 8700016 | Files under a mount point | The harness began a command 9 ms before it took the mount away. That command saw no job, made a new one there, and ended with 75. The real job's results were right |
| 8700066 | 52 iterations were repeated | The submitter lost power, and within half a second every disk was put back to an earlier state. The trace shows the workers waiting at 198 and going on, as for a save of 197 that nobody outside heard of. The job resumed from 148, the last save announced. This is the case [that has no cure](../docs/guarantees.md#disks-that-are-put-back-to-an-earlier-state). That save is inferred, since its disks are gone |

The checker's own mistakes: eight first runs with the untaught harness flagged the new status 1. One run hung, since the harness filled a disk that it had frozen, and was thawed from outside. Sixteen more runs on one machine were void, since their binary was deleted under them.

## What reading found

| Guess | Outcome |
|---|---|
| A job that now outlives an unmount goes on looking for files | **Wrong answer.** `exists` said no and `glob` was empty, with status 0, and outputs went under the mount point. 0.3.0 ended with 75 if the job's directory was on that mount, and was as wrong otherwise. After f4f699ac all 16 cases are right. A mount that another hides is not covered |
| Checks of memory are spaced out, so a stop's save may have none | **Wrong answer,** with no failure anywhere: flip, stop, resume. After f791d19c it ends with 74 |
| A hash is dropped unchecked when its array changes | An array that only the inner loop leaves alone is not checked, and a flip there gave status 0. The manual was narrowed to the outermost loop; the code is the same |
| Shrinking meets a stop, a new keeper or another `-n` | Six stories, and none ran smaller unasked. A resumed job did not shrink, which is mended. **Still so:** a paused job's command with `--allow-resize` added is ignored without a word. Stop the job first |
| An `.npz` is now trusted by the checksums that it lists | 70 damaged files were all refused, before a job or its resumption. Outputs' hashes were right at six sizes |
| Fetched rows or early halos go stale over a recovery | Five programs with 14 kills gave one process's results |
| A late copy to the archive removes a stop's | It removes only older checkpoints. This was read, and the runs with a bad archive showed nothing |

## Are the changed tests as strict?

| Change | Verdict |
|---|---|
| A simulated disk whose chance stalls total 3 s counts as slow | A wider excuse for naming a machine, but a true one. It has no bearing on safety |
| `AHiccupIsIgnored` waits 40 s between hiccups, and not 5 | **Looser,** by design: a machine that is slow for 3 s in every 8 is now replaced. `TwoShortSpellsInARowAreIgnored` was added for what remains |
| `PacketsForADeadMachine...` gave way to a test on real networks | It first lost the dead coordinator, and real losses after a death. Both were added, so it is as strict. The test of switched-off spares later grew, and no longer compares outputs |
| The referee lets a job shrink | It first took any count from 1 up. It now ties the count to the machines seated. It still does not check that no spare was free |
| `finish(may_shrink)`, `_take_the_leave_back`, and the long kernel that computes and no longer sleeps | As strict. A sleeper has its own test, since the promise changed |
| The referee of histories | Stricter on saved work, on writes that no save covers and on refusals that change the job. **Looser** in four ways: a story may end with named missing results; after a change a removed file need only be named; a stray file may have been named at any earlier end; and no file is checked for being taken back. The rules imply all but the third, which would pass a job that names a stray once and never again. The excuse for missing results is still wide after a restore |
| `test_moments.py`, `test_saves_in_every_loop.py`, `test_changed_files.py`, `test_histories.py`, `test_deliveries.py` | They expect the refusal where a job used to start again. As strict as the rule allows. The new workloads still reach their fault, but no test now restores a directory from before a new job in it |
| `test_random_lives.py` | Stricter on shown lines. **Slightly looser** on files: it now passes over anything that is not `.npy`, where `unpublished-*` would have been enough |
| `test_folders_and_faults.py` | As strict: the new match is still refused. A program's own output among its matches is now refused earlier, and has its own tests |
| `test_flipped_bits.py` | The write at 1499 is as strict. The stop's test may now be passed by a regular check, so on a rare run it does not try the stop |
| The two tests of wrong keys | Stricter: a caller without a key, a server that takes anyone, and broken key files are new |
| `tests/model` | Unchanged, so Spin knows nothing of shrinking |
