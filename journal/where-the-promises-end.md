# Where the promises end

**Problem.** A review of 074b70fd listed twenty places where the manual promised less than the brief. A caveat is no fix. So each needed a fix, or a reason why none is possible or needed. Two rows were about speed alone (untuned programs, and the largest run), and are left out.

## Fixed
| The manual of 0.2.0 said | Now |
|---|---|
| A member of an `each` can lose all its trips, and a large loop a fifth of its members | [At most 50 of each](interim-saves.md). A loop on more than 50 processes loses one member for each, since the only other way is to leave processes idle |
| Two backups with different tunables give a mixed log, with status 0 | [The job refuses](bugs/restored_histories_splice_the_log.md) |
| A changed command replaces a restart point | [It is refused](one-history.md#restart-points) |
| A restarted node may vote whenever the submitter is attached | [Only if the submitter knows the last save](bugs/one_old_disk_outvotes_a_paused_machine.md) |
| Both copies may lie in one domain, with a warning that can go unheard | [It is heard](bugs/warning_of_one_rack_is_never_heard.md) |
| `ray_lengths.tsl` does not end on eight processes | [It does](bugs/ray_lengths_does_not_end_on_eight_processes.md) |
| Some sparse statements visit every index | [Those four forms no longer do](bugs/some_sparse_statements_visit_every_index.md) |

## No fix is possible
| Limit | Why |
|---|---|
| A save that nobody heard of is forgotten if every disk that knew of it is put back | Two histories [then look the same](bugs/unheard_save_is_forgotten.md), and in one of them the job must resume |
| A restarted node's vote counts before it has caught up, beside a witness of the last save | After a power cut all nodes are restarted, and none has anybody to catch up from. It gets the chosen record before it accepts anything, and the job pauses if that is behind the witness |
| A domain with over half of the machines holds both copies of some tiles | Each machine holds as much as any other. The copies are still on two machines, which is the brief's promise |
| The job waits for `--accept-older` when both copies are gone, or when new machines cannot know what the old ones saved | To go on would give up a save unasked. "Never lose what was saved" comes before "carry on without it" |
| It waits for a submitter that alone has an input, or that must record a change | Nobody else has that data |
| Bits hold only with pure `extern` functions | An impure one has no result to repeat |
| HDF5 values without checksums are not checked for damage | Any bytes are valid numbers |
| Nothing is saved inside one statement, such as a loop that each index runs by itself, or a call of C | Its state is on the processors' stacks. It is a part of one iteration, so at most 50 are still lost |

## No fix is needed
| Limit | Why |
|---|---|
| One machine has only restart points, and a resident job saves nothing | The brief calls only what is on two machines saved. A crash there gives an error, and a resident job's state follows calls that only its caller can repeat |
| `--simulated`, `--allow-memory-scratch`, `--accept-older` and `--pieces` weaken a promise | Each is off unless the user asks for just that |
| The machines keep only the last 4 MB of printed lines | The submitter syncs every line before it shows it. The 4 MB are a second copy, for a directory that is put back. If they do not suffice, the status is 75 and the job says so |
| Workers may be packed onto fewer machines | The processes and tiles stay, and no machine gets more than the busiest began with, or than its `--slots`. The layout and the bits are the same |
| Bits hold on one build, and a job resumes only on its own | So no job mixes two compilers' roundings. [The build is kept](keeping-the-build.md), and later releases hand the job over. Jobs of 0.1.0 have `scripts/resume-0.1.0` |
| An HDF5 file's bytes may differ after a restart point, or after others' additions | Its values do not. The library places datasets by the file's history |
| Whole reductions share one round, and keyed ones another | One is a tree, and the other an exchange between owners. The count does not grow with the number of reductions |
| A large state is spread only if it combines element by element | Any other `combine` may read all of both states |
| The fullest tile has five times the mean nonzeros | It has fewer cells for that. Its work is [within 26% of the mean](../docs/scaling.md#how-a-grid-is-shared-out) |
| A dataset that is added to a large HDF5 file may be refused ten minutes late | That costs time alone, and the file stays whole. What the program's top level names is refused before the work |
| A member of an `each`, or an `extern` function that takes an array, gets a whole copy | That is what the program asks for. `on K tiles` shares a member's arrays out |

The remaining rows are bugs, and have their files: [rounds](bugs/some_neighbouring_reductions_take_a_round_each.md), [whole copies](bugs/some_loops_still_ship_whole_arrays.md), [balance](bugs/some_layouts_stay_unbalanced.md),
[errors at zeros](bugs/stray_key_or_store_at_a_zero_goes_unreported.md) and [a late NaN](bugs/late_nan_in_a_full_column_is_refused.md).
