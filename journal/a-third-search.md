# A third search

Three testers, all models, searched bee01f0a for about 50 minutes each. Others then each had up to half an hour to break a group of fixes. None came back empty.

| Who | Where | Finds |
|---|---|--:|
| A search | The language. All were in the checker's handling of records | 12 |
| A search | Clients and formats | 19 |
| A search | The cluster and the operator's tools, mostly on machines that share no directory | 12 |
| Two checks | Fixes of formats | 7 and 4 |
| Three checks | Fixes of retries, reruns and tunables | 8, 4 and 4 |
| Two checks | Fixes of the language, and of requeues | 5 and 9 |

**What held.** Faults alone again changed no answer: 118 runs with 576 faults, and 210 random sequences of an operator's commands against a NumPy twin. So did sparse products, and keyed and ordered reductions, in 146 runs against NumPy.

**What kept failing.** About half of what the checks found was made by the fix that they checked. Three rules did most of that, and each is a guess at what the user means.

| Guess | How each fix broke another case |
|---|---|
| Which files are a job's own, for a rerun's `glob` and `exists` | To hide a file overwrote or removed results. To show it sums it twice. The rule that held best is to destroy nothing that is not written again |
| Whether a call that is given a field's index means one field or all | Each new condition moved the wrong answer to another spelling. Two attempts were undone |
| What a doubtful line of a table is | Each new doubt refused an ordinary file, and narrowing it brought back a part of the misreading |

## The promise check
300 fresh seeds from 610000 on ran at e056f17f, none of them at 1,000 processes. One was flagged, 610126: a second command never ended. It was started 28 ms before the program's planned error.
So it resumed a failed job, as it should, and waited for machines that nobody joined again. We read that from its record, and did not repeat it.

## Sanitizers
Both ran on bee01f0a, on a machine with three to twelve times as many busy processes as cores.

| Run | Passed | Reports | Failures |
|---|---|---|---|
| TSan, all the threaded parts, in 112 minutes | 1,865 | No race. Three nodes ended without joining a thread that had finished | Nine tests lacked a program that `scripts/sanitize` had not built, and it now builds all. One was our own option to pytest. Four ran past 300 s; `test_an_interrupt_before_the_job_begins_is_answered` does little work, so it may have hung. One unit test takes the sanitizer's counting for work, and that half of it is now left out there |
| ASan and UBSan, **stopped at 76%** after two hours | 5,774, and the unit tests | None | One test cannot start under its limit on memory, and one was that option. Two passed when run again, and two ran past 300 s again. Three were not examined: one of `tests/nfs/test_names_on_nfs.py`, and the two of `test_a_loop_whose_work_is_underrated`, which ran past 300 s under TSan |

## Leads that nobody has followed
- On machines that share no directory, a file that is written under two linked names is called changed, and a member `on K tiles` cannot read back its own file. A `glob` or a SEG-Y write there now asks the submitter, and may stall while that is away.
- `tessel stop` once said that a job had finished as it stopped a rerun.
- The check for hidden inputs misses computed output paths. `--params` turns `null` in a list into "null". `job.operator` calls `forward` once unasked.
- One column of decimal commas, read as `[?, ?]`, gives two. A first row `A,,wt` is dropped as units if that column is empty below. A pandas index of floats becomes a column. A tuple exchanges named columns if the job also reads the table as a matrix.
- `lbfgs` refuses a record with a border. A top-level `fn g(i) = m[i]` gives a false error of bounds.
