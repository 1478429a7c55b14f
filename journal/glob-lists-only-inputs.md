# `glob` lists only inputs

**Problem.** A program that sums `glob("*.npy")` into `stack.npy` gave 11, 22 and 33 in three runs, with status 0. 0.3.0 tried to remember which files were [a job's own results](own-results.md) and to hide those.
That needs a job's directory, and a guess at whether the pattern is meant for inputs or for results. Five rounds of fixes left four open wrong answers, and three more were seen after the release:
a daily program that numbers its results overwrote the day before's; a trial that read no match made later runs stack their own result; and a `glob` that was used only for names counted its own output.

**The rule.** A program never writes where its `glob` looks. `exists` tells what was on the disk at the job's first look, or what this run has written since. Neither hides anything.
`files::Footprint` holds the rule for the launch, the interpreter and the workers. A job still records its first look, so a recovery sees the same, and a resumed job rebuilds its patterns from those records. No stored format changed.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| What to do about a result among the inputs | Hide it, or refuse the write | Refuse. Nothing on the disk tells a result from an input, and a run without `--job` remembers nothing |
| What the launch refuses | Any write whose path *could* overlap a pattern, or one that is sure to | Sure to. In `write x to path` the path could be anything, so the first would refuse most programs that use `glob`. An unknown value is spelt `{string}` or `{number}`, which only `*` matches; the run checks the rest |
| A write inside a matched folder, as in `for day in glob("day*/")` | Refuse all, or only if the folder is new | Only if it is new, since nothing else changes the list. If the write comes before the look, whether the disk shows its folder depends on when it is published. So a folder counts as the user's only once a look has found it |
| `glob("parts/*")` after writing parts under another `--output` | List them, list nothing, or refuse | 0.3.0 listed them. An empty list would turn that program's sum into 0, just after its user had obeyed "give another --output". So a pattern that finds no input, but would match such a write, is refused. A trial showed that one stale part in `--input` defeated that, so a match that the program has written anew is no input either |
| `glob` without a wildcard | A pattern, or `exists` | `exists`. The record of a look does not say which of the two asked, so any other choice would differ after a recovery |
| A look inside an `each` | Check when the member asks, or when its turn comes | At its turn. Otherwise the refusal would depend on which members had been applied |

A list used to carry the count of writes at which it was made, for the job and for each enclosing member. That is gone, with `WrittenNames`, `launch/own_results` and `matches_added`.

**A wrong guess.** It seemed that all tracking of written names could go. But `exists` must find a write that is not published yet, by any link, so a map of real paths stays.

**What the rule cannot see.** A link that leads nowhere yet, or to a folder without a match, is not followed for a wildcard. The first run may then write behind it. The next finds the match, and is refused.
An input whose HDF5 external link leads to an output is that output, as it would be to any reader. Another program's results are inputs like any others.

## Telling Tessel's folders from the user's
A second trial found that wildcards dropped the user's own folders in two ways, with status 0. Both were guesses from what a folder held.

| The guess | What it dropped | Now |
|---|---|---|
| A job's directory is Tessel's | `run2/model.npy`, after `--job run2 --output run2` | Only a job's own names are passed over, and its directory if it holds nothing else |
| A folder with only staged files was made for them | The user's empty folder, once a write was staged in it | Whoever makes a folder for a stage leaves a hidden mark in it, which publishing removes |

Staging in the nearest folder that exists would need no mark. But two workers could then choose different stages for one file, while an earlier write was being published.
A mark inside the stage would have kept the stage from ever being empty.

The trial also noted that a program that numbers its results with `exists` writes over yesterday's under another `--output`, since `exists` looks in `--input`. Refusing that would break every rerun of a program that
reads an optional `mask.npy` and writes one. So it stays, and the refusal that sends users to `--output` now says where `exists` looks.

## Reproducers that the rule breaks

| Case | Its replacement |
|---|---|
| `kept_old_files_are_stacked_as_more_shots` adds a dataset to each file that it found | It is refused: `test_the_rest_is_refused_when_the_paths_are_known`. That wildcards skip `*.replaced-*`: `test_glob_passes_over_tessels_own_files_unless_it_names_them` |
| `resident_glob_lists_files_that_are_gone` writes among its matches | `test_a_resident_job_sees_that_its_caller_has_removed_an_output`, for `exists` and for a caller's file |
| `exists_misses_the_jobs_own_file` also asks `glob` for its own write | `test_exists_finds_a_written_file_by_any_way_to_it`, and `test_gathering_parts_from_the_output_folder_is_refused_and_not_empty` |

The new tests are in `tests/files/test_glob_lists_only_inputs.py`, and the others in `test_what_a_path_means.py` beside it.
