# A job only moves forward

**Problem.** A job made 30 passes of `u += weight`. `--set passes=40 --set weight=10` then gave 400 on one machine and 130 on two, each with status 0.
That was one symptom. About 110 of the last round's 560 bugs were about reruns and tunables, and their fixes made new ones. Nearly all lay in two mechanisms:

- **Running from the start again,** for a lost output or a change that came too late. It had to guess which earlier changes should hold from the start (`is_plain`, `is_a_weight`), and which files were the job's own.
- **Taking files back.** A failed job published what no save covered, and a job on one machine published everything at once. So a retry had to undo that (`saved_outputs`, `attic`, `Leftover`, `Version`).

**Decision.** Both are deleted, and [the manual](../docs/operating.md#what-the-command-may-change) has five rules instead. The commit took 2,395 lines out of `src/` and put 885 in. The publisher went from 1,061 lines to 861, and has its first three checks.
`life::take_up` no longer knows how many machines there are. Writing 2,000 small files or 40 large ones under `--job` took as long as with 0.3.0, as far as a crowded disk could tell: 24 to 43 s against 16 to 48, and 3 to 5 s against 4 to 6.

## The choices

### What a finished job can make again

| Option | Verdict |
|---|---|
| Nothing: always name the missing output | Simplest. But a job with tunables or pieces needs its last save anyway, and a staged file that is lost just before the end would cost the whole job |
| Only what it wrote after its last iteration | It does not depend on timing. But a short job on one machine whose end cannot be published has lost every write, so that needs a second rule |
| **What it wrote after its last save, or what that save keeps** | Chosen. One rule, `LastSave::can_repeat`. A job that never saved has its start for a save, so a short job behaves as under `make` |

So whether a missing output is written again or named may depend on when the job saved. Its values never do.
A finished job used to give itself `--accept-older`. It no longer does: if its machines have lost the checkpoint it pauses, as an unfinished job would.

An early output that is gone does not stop a change. Users move snapshots away and then raise a limit, so the job goes on and names them at its end, as an unfinished job does.

### A change on one machine

The plan was to force a last restart point at the finish. That proved needless. A job on many machines does not save at its last iteration either: it replays from its last save, or from the start if it has none, and makes the change at its place.
One machine now does the same, which costs at most one `--save-period`, and spares every short job a write of its state.

Only the command's new values can be refused. A change that a running job accepted, and that came after its last iteration, is made there. To refuse it afterwards would refuse every later command too.

### When a directory is taken for life

| Option | Verdict |
|---|---|
| Once it has finished | One machine and many would always agree. But a notebook edits a short program and runs it again, all day |
| Once it has saved | A short job that was steered would be replaced by the next command with another option. That was a known loss |
| **Once it has saved or taken a change** | Chosen. It also deleted the code that folded old changes into a new job's first values |

Three more cases count as saved, since nothing says otherwise: a job on many machines that has not ended, a job whose outputs wait, and a job that another build finished. The last is why a finished job of 0.2.0 is no longer run again.
A job that has replaced an input keeps its directory until that is put back. At first that held only against the same program. A tester showed that a mistyped parameter between two runs then applied the program twice.

A restart point of format 1 is no longer handed to its kept build, which removed it for any mistyped command.

### Publishing on one machine

`LocalOutputs` queues writes until a point covers them, and the point keeps a second name of each staged file. Two traps came with that:

- A second name of a *published* file shares its inode, so a user who edited the file would have damaged the point. The point is recorded again without those, after publishing.
- Workers on one machine do not sync their staged files. The finish is now recorded before they are published, so the command syncs them first.

A failed job's unsaved writes get second names in `unpublished-*`. They are not moved there, since on many machines a save that was under way may list them.

### Recalling changes

A restored directory takes its changes back from the checkpoint. That took one fact for each, and a kill in between lost a `--set`.

| Option | Verdict |
|---|---|
| One fact whose text is the whole list | Everything else counts changes by the facts' names alone |
| An intent that the next command completes | Two commands could complete it at once, and the slower would undo a later revision |
| **A new list of `Tuned`, which one fact `Recalled` makes the job's** | Chosen. The list's number is in the revision, so stored names keep their form |

## What went wrong on the way

| Mistake | Found by |
|---|---|
| A second change, after a kill, was refused for a "missing log": the first had shortened it on purpose | The simulator, 49 times in 10,000 |
| A dataset was lost if a run was killed between logging its candidate and renaming it, and its stage was then cleared away. The publisher took the missing candidate for published. It now also looks whether the old file is still there | The simulator, 50 times in 10,000, since its stage went too early. Another run in the same folder can really do that |
| `exists("shot0")` found the folder that had been made for an unpublished write, and the retry skipped that shot | An old test. A folder that holds only Tessel's own files is now not found by its name either |
| A user's real data in place of an output was written over by the repeated end | An old test. It counts as a new match |
| One machine wrote a removed file again that it had kept to read back, and two did not | The generator that compares them, which another model wrote |

## The simulator

Its referee lost the excuses for runs from the start, so "saved work was thrown away" now has no exception. It gained two rules: no write is published before a save covers it, and a job that could go on is not refused.
It lost "a retry took back what it has not made again", since no file is taken back. Three rules are looser, as the manual is: a story may end with named missing results, if a write from before the last save is gone; after a change, a removed file need only be named; and a file of an earlier end need be named only once.
Five planted bugs went with their code, and four are new. A model that had not written the change read these, and had three objections. Two were met, by a tighter excuse after a restore and one of those planted bugs. Naming a file only once stays, since the product does that.

Fresh seeds first broke one rule about once in 10,000: the referee took a closing line that a repeated end had shown again for one that must stand. It now knows where a finish's lines begin. After that, 400,000 seeds (100,000 each from 80,000,000, 80,250,000, 80,500,000 and 80,750,000) broke none.

## Reproducers that the rule breaks

Of the earlier rounds' reproducers, the 199 that mention a job, a rerun or a tunable were run. Three no longer hold as written, and none shows a wrong value. Four of the seven that need the NFS guest gave no verdict, as it did not finish on the crowded host. Two of those were tried with 0.3.0, and did not finish either.

| Reproducer | Why | Its replacement |
|---|---|---|
| `promises/error_cuts_off_an_earlier_output` | The file of a failed job is now in `unpublished-*` | `test_no_worker_goes_on_before_an_output_has_arrived` in `tests/files/test_deliveries.py` |
| `files/python_job_hides_changed_inputs` | Its job of 20 iterations never saves, so a changed input makes a new job | `test_a_job_remembers_its_inputs_and_can_be_repeated` in `tests/python/test_exact_results.py`, with 60 |
| `promises/finished_job_vouches_for_anothers_output` | Its machines have cleared the checkpoint, so the job pauses, and does not start again | `test_if_it_is_gone_the_job_starts_again_only_when_told_to` in `tests/launch/test_reruns.py`, and `test_a_finished_job_vouches_only_for_what_it_wrote` in `tests/files/test_deliveries.py` |

Of the project's own tests, `test_steered_histories.py` went whole. Those that expected a run from the start now expect the refusal, mostly in `test_late_changes.py`. The rules' own are in `tests/launch/test_only_forward.py`.

## What still differs, or is left

- After a failure, one machine takes a mended input although a printed line followed it. Many refuse, since only a job with tunables knows which lines to take back.
- A job that is killed before any save gives its directory to an edited program on one machine. On many, nothing says that it has not saved.
- Both are refusals on many machines where one machine goes on, and change no value. Ending them would add a case to the code that these rules were meant to shrink, so they stay.
- A failed job's change follows its last save, so that it can mend what blew up. That place depends on when the job saved, as a running job's change depends on when it was asked for.
- If the first version of a file is cleared away with its stage in the moment between the log's entry and the rename, it is only named as gone.
- `LocalOutputs` and `Publishing` are still two. One lasting stage for a job on one machine, named as on many, would let the keeper's class serve both, and spare restart points their second names. Most of the 20 uses of `keeps_points()` would go with that.
