# Write once, then publish

## The problem
Outputs gave 89 of the first 579 bugs, and 9 of the 22 open ones. Workers replaced users' files in mid-job, and seven kinds of hidden file tried to undo or prove that afterwards
([rewritten files](rewritten-files.md)). Files cannot show whether an output was moved or lost, so each fix moved the error to another case.
Each write to an HDF5 file also copied it, and each write listed its directory.

## The design
Workers only add files to the job's stage, and report them. The list of writes is in the checkpoint, in pages, so a save stores only the page that changed. One publisher, in the keeper or in the
command of a run on one machine, replaces the user's files. `src/base/files/publisher.h` has its three steps.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A staged file's name | Its number and its writer | Its number and its hash. Workers must remove a version that no snapshot saw, or a file that is rewritten at each iteration takes 50 times its size. With shared names, workers that were given up would remove their successors' |
| How the publisher hears | Each write travels as printed lines do. The coordinator keeps the last of each series for a keeper that attaches | Listing the stage: its folders may be computed, and NFS caches listings. Only at saves: a crash would hide the writes before it |
| Doing it once | A log in the job's directory, whose last entry counts if its candidate has gone | Comparing hashes: it cannot tell a file that the user has since moved or replaced |
| Reading back | The user gets a copy | A link: his change in place would stop the job |
| On one machine | Rank 0 waits for the command's answer | Publishing in the background: errors would lose their place, and a resident job's caller its files |
| Replacing inputs | After the end is recorded. The next command completes it | Before: a crash in between would resume from replaced inputs |
| Turns at an HDF5 file | A lock on `.NAME.turn` | Drafts as locks, as before: each write listed the directory. A lock on the file itself: on NFS it collides with h5py's readers |
| Old pieces | The publisher removes them on its own disk, if no other job has a stage there | Never removing them: each run would add a whole output. Workers cannot, since they do not know what is published |

### When to merge
The first plan was to merge when the pending bytes reach the file's size. For 80 snapshots that writes files of 2, 4, … 64 and 80 snapshots beside the 80 staged ones: 3.6 times the data.
A factor of 8 gives 2.9, but 3.01 if the first save covers nine. Any merge by size can fall just before the end. So a merge is made at once only if it copies under 1 MB of other datasets,
or is the job's first to that file, and otherwise after ten minutes (and twenty times as long as the last took), at a stop or at the end.

A file's bytes must not depend on the batches. So a write makes an earlier one needless only if it has the same shape and type, and a dataset takes its place in the file at its first write.
That is not shown for a NetCDF variable in chunks that is rewritten with one shape: its values may lie elsewhere in the file.

### Replacing several inputs
A run on one machine that replaced one input and then failed at the next would be run again on a mixture. So each is tried, up to its rename, before the first is replaced.

## Figures
On three cores of a machine with a load of 150 to 250, so only bytes and processor time mean much. Bytes are `write_bytes` of `/proc/PID/io` for the command and its children.

| | 3fed95f2 | Now |
|---|--:|--:|
| 80 snapshots of 8 MB in one HDF5 file, one machine | 25.9 GB (the review's) | 1.28 GB, 2.0 times the data |
| The same on two simulated machines, with their checkpoints | | 1.49 GB, 2.3 times |
| Processor time for each of 500 small files | 2.1 ms | 1.7 ms |
| For each of 4,000 | 3.6 ms | 1.6 ms |
| Lines in `src/` | | 3,100 removed, 3,500 added |

## Wrong guesses
- That `hdf5_objects` and `output_places` could go. Adding to existing files needs the first, and tidying up the second.
- That the source would be 2,500 lines shorter. See the figures: merging, and keeping what others write, cost about as much as the old machinery.
- A file that the job had written was read through another user's link without a test, since the test looked at the published file, which was not there yet. An old test caught that.
- Inputs were first replaced in the order of their writes, and `tessel status` said `finished` before the last rename. Independent tests found both.
- A file that was removed between two merges hid its lost datasets, since the last merge's stamp was in order.
- That a file can be merged anywhere. The library looks for the other end of an external link from the file's own directory.
- A refused dataset first kept out its whole batch.

## Tests that were replaced
`D` is `tests/files/test_deliveries.py`, `C` `test_changed_files.py`, `R` `test_replacing.py`, `P` `test_pieces.py`. Some others only gained a wait for the save that publishes a file, or look in the stage for what they watched.

| Was | Is | What changed |
|---|---|---|
| D `what_was_written_without_the_submitter_is_checked_at_the_end` | `…_is_published_by_the_next` | The staged file is removed. Still 75, and now the rerun is checked |
| D `so_is_what_arrived_before_the_submitters_disk_was_put_back` | `an_output_that_an_old_disk_knows_nothing_of_is_lost` | The words. Still 75 |
| D `so_is_what_was_on_the_submitters_own_disk…`, `also_if_the_keeper_is_then_killed`, `and_also_out_of_a_folder…`, `a_stopped_job_notices…` (two), `a_restore_while_the_job_runs…`, `a_receipt_does_not_vouch…`, `or_if_the_submitter_is_rebooted…` | `a_published_file_is_the_users_and_is_named_if_it_is_gone` | Status 0, and the file must be named |
| D `a_job_does_not_succeed_with_anothers_values…`, `without_checkpoints_it_says_which…`, `a_job_answers_for_its_dataset_in_pieces…`, and three on errors | `a_job_names_an_output_that_has_anothers_values_and_leaves_it`, and the same names | Named, in place of 75 |
| D `a_job_that_has_lost_an_output_keeps_the_input…` | `…_replaces_no_input` | No original is needed |
| D `a_job_reads_its_dataset_back…`, C `a_file_of_the_jobs_own_that_was_changed…` | The same names | Changing the published file does no harm. Changing the staged one is refused |
| D `a_large_file_gets_past_a_disk_that_stalls…` | The same name | A file is read back, since no base is fetched |
| C `a_file_that_was_read_through_a_link_is_not_replaced` | `…_is_replaced_only_at_the_end`, `a_file_that_the_job_has_written_is_not_read_through_a_link` | |
| C `a_new_job_is_told_where…originals`; `tests/launch` `and_the_original_of_an_input…` | `a_job_that_does_not_finish_leaves_its_inputs_untouched`; `one_that_fails_before_a_save_leaves_its_input…` | |
| C `machines_that_were_given_up…`; `tests/faults` `workers_that_start_after_the_end…`, `a_draft_that_a_woken_machine_begins…` | The same names | They watch the stage, not fences |
| R `runs_that_write_one_file_of_another_format…`, `but_one_that_is_frozen…`, `a_run_that_is_frozen_after_its_write…` | The first, and `one_that_is_frozen_in_its_turn_at_an_hdf5_file…` | Only HDF5 has turns, and none is taken away |
| R `an_output_is_never_more_readable…` | The same name | The draft's folder is private, not the draft |
| P three on removing old pieces | `an_old_piece_that_another_run_writes_again_is_not_removed` | The other run waits |
| P `but_not_if_the_file_was_only_touched`; `test_other_users.py` `no_private_file_is_kept_as_an_original…` | None | Nothing is fetched, and there are no originals |
| `test_inputs_by_contents.py` `a_planted_original_is_not_read` | `a_planted_stage_is_not_used` | |
| `tests/model/fences.pml`, the simulator's fence, and three cases of `drafts_test.cpp` | `tests/unit/files/publisher_test.cpp` | Five kinds of fault at every step |
| D `a_recovery_repeats_the_shorter_writes…` (when it reads), `but_drops_no_records…` | The same names | Still refused. The file lacks the writes that had not been published |
| `tests/faults` `a_client_that_dies_at_the_end…` | The same name | It waits for the staged file |
| P `a_dataset_that_is_copied_away…` (expected to fail) | `…_reads_as_any_virtual_one_does` | Shows the limit with h5py alone |

The review's reproducers that can no longer be set up, since each waits for a worker to replace a file:

| Reproducer | Its test |
|---|---|
| `known/dead_client_is_taken_to_have_heard_the_end` | `tests/faults/test_memory.py`: `a_client_that_dies_at_the_end_has_not_heard_it` |
| `known/given_up_machines_overwrite_an_output` | D `machines_that_were_given_up_put_no_old_version_over_an_output`, C `machines_that_were_given_up_and_go_on_after_the_end…` |
| `promises/fence_misses_a_machine_that_shares`, `promises/woken_machine_sends_an_old_output` | D `a_machine_that_wakes_puts_no_old_version_over_an_output`, with a sleeper that shares and one that does not |
| `recovery/job_without_checkpoints_is_run_twice` | `tests/launch/test_silence.py`: `a_job_without_checkpoints_is_never_started_twice`, and `test_publishing.py`: `a_run_on_one_machine_that_ends_early` for the untouched input |

## What an attack found
About 100 random programs under random kills, stops and notices, on shared and unshared folders, and a kill at each of the keeper's last 58 file operations, gave no wrong byte. Plain use did find these.

| Found | Now |
|---|---|
| An input was replaced before another output failed, so a rerun on one machine gave 240 for 120 | Inputs go last, and each is tried first |
| On one machine, a failed last merge deleted the snapshots that had been put off | They are left in sight |
| Without checkpoints, a new file in place of an input was overwritten. The first cure looked only from the first write on | Its stamp is taken at the reading, and it is kept aside |
| A staged file that was damaged in place replaced an input | With a hash at hand, it is read again first. Other outputs are not, since that would read every byte again, and they can be computed again |
| `mv out/* old/` took the pieces of a write that was not yet published, without a word | The file is named at the end |
