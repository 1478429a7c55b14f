# The bugs up to 0.2.0, by cause

One file for each: how it showed, its cause, the fix, what that cost, and the test. A review reproduced 238 at 7604032; the rest were found
while those were fixed, or by trying to break the fixes. The open ones are also in the [known issues](../../README.md#known-issues).

Later bugs have their files here too, but are not in these tables. [Three](../searching-0.2.0.md) [journal](../searching-the-restructured-code.md) [entries](../a-third-search.md) tell how they were found.

## Saves, and a job's life
**Why the old tests missed them.** The fault tests killed, froze and cut machines in mid-run, and that held. They seldom touched the submitter, the job's
directory or the command line, and their checkers excused what the manual admitted.

| Cause | The rule's home | Bugs |
|---|---|---|
| Something was announced, acknowledged or removed before what it rests on was synced | `cluster/protocol/watcher`, `cluster/launch/desk` | [checkpoint is cleared before the end is recorded](checkpoint_is_cleared_before_the_end_is_recorded.md), [dead client is taken to have heard the end](dead_client_is_taken_to_have_heard_the_end.md), [early stop says nothing is saved](early_stop_says_nothing_is_saved.md), [end is lost while out of touch](end_is_lost_while_out_of_touch.md), [failed sync of the log is trusted](failed_sync_of_the_log_is_trusted.md), [failed unnamed job deletes the originals](failed_unnamed_job_deletes_the_originals.md), [full job directory forgets saves](full_job_directory_forgets_saves.md), [given up iteration is still called saved](given_up_iteration_is_still_called_saved.md), [heard addresses are not synced](heard_addresses_are_not_synced.md), [lost output cannot be computed again](lost_output_cannot_be_computed_again.md), [mended log is not synced](mended_log_is_not_synced.md), [old job directory leaves a hole in the log](old_job_directory_leaves_a_hole_in_the_log.md), [power cut forgets announced saves](power_cut_forgets_announced_saves.md), [save shown by status is forgotten](save_shown_by_status_is_forgotten.md), [saved checkpoint is pruned for an unread archive](saved_checkpoint_is_pruned_for_an_unread_archive.md), [status of an old directory](status_of_an_old_directory.md), [status says nothing is saved](status_says_nothing_is_saved.md), [status shows a save that it cannot note](status_shows_a_save_that_it_cannot_note.md), [unnamed job deletes lines that never got out](unnamed_job_deletes_lines_that_never_got_out.md) |
| An epoch began from the wrong checkpoint | `cluster/protocol/choice` | [accept older ignores the archive](accept_older_ignores_the_archive.md), [archive is taken for the latest save](archive_is_taken_for_the_latest_save.md), [finished job disowns its last checkpoint](finished_job_disowns_its_last_checkpoint.md), [living keeper ignores noted saves](living_keeper_ignores_noted_saves.md), [lost witness restarts the job](lost_witness_restarts_the_job.md), [old disk begins a rival epoch](old_disk_begins_a_rival_epoch.md), [older archived checkpoint is passed over](older_archived_checkpoint_is_passed_over.md), [partition before first save makes two jobs](partition_before_first_save_makes_two_jobs.md), [proof of a stop is forgotten](proof_of_a_stop_is_forgotten.md), [repeated end without an input destroys the result](repeated_end_without_an_input_destroys_the_result.md), [rerun pauses for an absent spare](rerun_pauses_for_an_absent_spare.md), [rerun without an input destroys the result](rerun_without_an_input_destroys_the_result.md), [run from the start resumes instead](run_from_the_start_resumes_instead.md), [shared directory misses unheard saves](shared_directory_misses_unheard_saves.md), [straggler runs a finished job again](straggler_runs_a_finished_job_again.md), [unheard save is forgotten](unheard_save_is_forgotten.md) **(open)** |
| Nothing said whose it was | `cluster/launch/identity`, `base/job/tenure.h` | [attaching ignores output and archive](attaching_ignores_output_and_archive.md), [attaching ignores periods and machines](attaching_ignores_periods_and_machines.md), [checkpoint of other parameters is resumed](checkpoint_of_other_parameters_is_resumed.md), [copy of keys dies without checkpoints](copy_of_keys_dies_without_checkpoints.md), [dead keeper undoes a nodes stop](dead_keeper_undoes_a_nodes_stop.md), [dead keeper undoes a stop](dead_keeper_undoes_a_stop.md), [dead keeper undoes an unshared nodes stop](dead_keeper_undoes_an_unshared_nodes_stop.md), [fence misses a machine that shares](fence_misses_a_machine_that_shares.md), [given up machines overwrite an output](given_up_machines_overwrite_an_output.md), [interrupted rerun unfinishes a job](interrupted_rerun_unfinishes_a_job.md), [job directory overwrites user files](job_directory_overwrites_user_files.md), [job without checkpoints is run twice](job_without_checkpoints_is_run_twice.md), [joined nodes ignore the jobs ports](joined_nodes_ignore_the_jobs_ports.md), [killed resize locks the job](killed_resize_locks_the_job.md), [last word of a stop ends the next run](last_word_of_a_stop_ends_the_next_run.md), [lingering stop ends the next run](lingering_stop_ends_the_next_run.md), [new build says an old job saved nothing](new_build_says_an_old_job_saved_nothing.md), [old coordinator ends a later run](old_coordinator_ends_a_later_run.md), [old coordinator overwrites the note](old_coordinator_overwrites_the_note.md), [old directory misses a restart](old_directory_misses_a_restart.md), [other hosts are silently ignored](other_hosts_are_silently_ignored.md), [read only keys cannot follow a restart](read_only_keys_cannot_follow_a_restart.md), [removed job goes on and spoils the new one](removed_job_goes_on_and_spoils_the_new_one.md), [rerun ignores pieces](rerun_ignores_pieces.md), [rerun leaves a sign](rerun_leaves_a_sign.md), [resized job keeps its old layout](resized_job_keeps_its_old_layout.md), [resume with another output directory splits the results](resume_with_another_output_directory_splits_the_results.md), [running job runs the newly installed build](running_job_runs_the_newly_installed_build.md), [sign outlasts the keys](sign_outlasts_the_keys.md), [sleeper delivers to a new run](sleeper_delivers_to_a_new_run.md), [slow viewer shows the next jobs answer](slow_viewer_shows_the_next_jobs_answer.md), [two commands after a crash end one](two_commands_after_a_crash_end_one.md), [waiting nodes run another builds job](waiting_nodes_run_another_builds_job.md), [woken machine leaves a draft of a piece](woken_machine_leaves_a_draft_of_a_piece.md), [woken machine sends an old output](woken_machine_sends_an_old_output.md) |
| Silence was taken for death, or an error for absence | `cluster/launch/keeper`, `base/own_folder.h` | [attaching hides a pause](attaching_hides_a_pause.md), [clean takes a moved job for gone](clean_takes_a_moved_job_for_gone.md), [moved running job loses its saves](moved_running_job_loses_its_saves.md), [closed terminal ends a local job](closed_terminal_ends_a_local_job.md), [command waits for ever on a frozen keeper](command_waits_for_ever_on_a_frozen_keeper.md), [cut off submitter ends a healthy job](cut_off_submitter_ends_a_healthy_job.md), [disk error is called a mistake](disk_error_is_called_a_mistake.md), [earlier save cancels the restart of hosts](earlier_save_cancels_the_restart_of_hosts.md), [erased machines confirm a stop](erased_machines_confirm_a_stop.md), [error cuts off an earlier output](error_cuts_off_an_earlier_output.md), [failed look at a link reads the input](failed_look_at_a_link_reads_the_input.md), [failed look removes a copys pieces](failed_look_removes_a_copys_pieces.md), [job that takes long to send never starts](job_that_takes_long_to_send_never_starts.md), [keeper misses a confirmed stop](keeper_misses_a_confirmed_stop.md), [leads ruled out](leads_ruled_out.md), [lines before an error are lost](lines_before_an_error_are_lost.md), [long exchange is taken for a dead network](long_exchange_is_taken_for_a_dead_network.md), [machines left behind confirm a stop](machines_left_behind_confirm_a_stop.md), [minority confirms a stop](minority_confirms_a_stop.md), [new machines confirm a stop](new_machines_confirm_a_stop.md), [one failed open forgets the job](one_failed_open_forgets_the_job.md), [power cut before any node called keeps loopback](power_cut_before_any_node_called_keeps_loopback.md), [power cut defeats the wait for the network](power_cut_defeats_the_wait_for_the_network.md), [rebooted ssh host is not restarted](rebooted_ssh_host_is_not_restarted.md), [root cannot verify its own job](root_cannot_verify_its_own_job.md), [second command kills a job it cannot reach](second_command_kills_a_job_it_cannot_reach.md), [silent node is called a mistake](silent_node_is_called_a_mistake.md), [stalling disk restarts a delivery](stalling_disk_restarts_a_delivery.md), [start before the network keeps loopback](start_before_the_network_keeps_loopback.md), [stop abandons a slow save](stop_abandons_a_slow_save.md), [stop is dropped by a command that awaits the network](stop_is_dropped_by_a_command_that_awaits_the_network.md), [stop is lost with the coordinator](stop_is_lost_with_the_coordinator.md), [stop waits for a stuck save](stop_waits_for_a_stuck_save.md), [stopped job runs on](stopped_job_runs_on.md), [unanswered stop succeeds](unanswered_stop_succeeds.md), [unnamed job is deleted over a missing file](unnamed_job_is_deleted_over_a_missing_file.md), [verify overlooks saved checkpoints](verify_overlooks_saved_checkpoints.md), [woken coordinator lists every machine](woken_coordinator_lists_every_machine.md) |
| Status 0 did not mean that the submitter had the outputs and the lines | `cluster/launch/reception`, `cluster/launch/job_files` | [copied directory is taken for shared](copied_directory_is_taken_for_shared.md), [killed run loses put off datasets](killed_run_loses_put_off_datasets.md), [crash cuts off earlier lines](crash_cuts_off_earlier_lines.md), [dataset added beside pieces fails the job](dataset_added_beside_pieces_fails_the_job.md), [dataset with two names is called overwritten](dataset_with_two_names_is_called_overwritten.md), [deleted datasets come back](deleted_datasets_come_back.md), [delivered file lacks the inputs datasets](delivered_file_lacks_the_inputs_datasets.md), [delivery misses a write of the same bytes](delivery_misses_a_write_of_the_same_bytes.md), [error hides an overwritten output](error_hides_an_overwritten_output.md), [events and printed lines overwrite each other](events_and_printed_lines_overwrite_each_other.md), [events are appended through a strangers link](events_are_appended_through_a_strangers_link.md), [events to stdout vanish](events_to_stdout_vanish.md), [finished job vouches for anothers output](finished_job_vouches_for_anothers_output.md), [folder made anew is taken for a backup](folder_made_anew_is_taken_for_a_backup.md), [killed check fails a finished job](killed_check_fails_a_finished_job.md), [long printed line crashes](long_printed_line_crashes.md), [lost piece is not written again](lost_piece_is_not_written_again.md), [moved log swallows the printed lines](moved_log_swallows_the_printed_lines.md), [moved output directory is read from the start](moved_output_directory_is_read_from_the_start.md), [moved output directory is taken for a backup](moved_output_directory_is_taken_for_a_backup.md), [moved output is taken for lost](moved_output_is_taken_for_lost.md), [new submitter inherits the proof of sharing](new_submitter_inherits_the_proof_of_sharing.md), [old submitter disk loses an output](old_submitter_disk_loses_an_output.md), [output left on a machine](output_left_on_a_machine.md), [output moved from a computed folder](output_moved_from_a_computed_folder.md), [outputs go to the submitters old address](outputs_go_to_the_submitters_old_address.md), [outputs restored during a stop are trusted](outputs_restored_during_a_stop_are_trusted.md), [outputs restored on a file server are trusted](outputs_restored_on_a_file_server_are_trusted.md), [overwritten output is not noticed](overwritten_output_is_not_noticed.md), [receipt vouches for a replaced folder](receipt_vouches_for_a_replaced_folder.md), [slow delivery never finishes](slow_delivery_never_finishes.md), [slow rank loses lines to a crash](slow_rank_loses_lines_to_a_crash.md), [touched file is never delivered](touched_file_is_never_delivered.md), [unsaved job takes an old file for its output](unsaved_job_takes_an_old_file_for_its_output.md) |
| An input was known by less than its contents | `base/files/fingerprint` | [attaching ignores a changed input](attaching_ignores_a_changed_input.md), [attaching to an unsaved job misjudges inputs](attaching_to_an_unsaved_job_misjudges_inputs.md), [changed input mixes two answers](changed_input_mixes_two_answers.md), [chmod makes the job forget its originals](chmod_makes_the_job_forget_its_originals.md), [differing copies of an input are mixed](differing_copies_of_an_input_are_mixed.md), [input changed through a mapping](input_changed_through_a_mapping.md), [libraries with one file name](libraries_with_one_file_name.md), [mapped write between small readings](mapped_write_between_small_readings.md), [new file over a replaced input is ignored](new_file_over_a_replaced_input_is_ignored.md), [new input in another format is ignored](new_input_in_another_format_is_ignored.md), [new job is not told of a replaced input](new_job_is_not_told_of_a_replaced_input.md), [resume is refused when a file comes or goes](resume_is_refused_when_a_file_comes_or_goes.md), [small readings from memory hash the whole file](small_readings_from_memory_hash_the_whole_file.md), [submitter without an input is refused](submitter_without_an_input_is_refused.md), [old copies of an input are used](old_copies_of_an_input_are_used.md) |
| A save was not two sound copies on two disks | `cluster/checkpoint/medium`, `cluster/checkpoint/store` | [archive on local disks is called complete](archive_on_local_disks_is_called_complete.md), [cleaned copy is lost with its epoch](cleaned_copy_is_lost_with_its_epoch.md), [copied archive passes for shared](copied_archive_passes_for_shared.md), [copied scratch deletes the originals stripes](copied_scratch_deletes_the_originals_stripes.md), [leaving a disk out damages the checkpoint](leaving_a_disk_out_damages_the_checkpoint.md), [memory under an overlay passes for a disk](memory_under_an_overlay_passes_for_a_disk.md), [nan makes a checkpoint unreadable elsewhere](nan_makes_a_checkpoint_unreadable_elsewhere.md), [scratch on a file server counts twice](scratch_on_a_file_server_counts_twice.md), [shared scratch holds one copy](shared_scratch_holds_one_copy.md), [verify calls a ruined copy undamaged](verify_calls_a_ruined_copy_undamaged.md) |
| One machine's trouble, or the archive's, cost the job | `cluster/protocol`, `examples/slurm` | [changing coordinators outlast the pause limit](changing_coordinators_outlast_the_pause_limit.md), [coordinator with a wrong mtu drops healthy machines](coordinator_with_a_wrong_mtu_drops_healthy_machines.md), [emptied archive is never used again](emptied_archive_is_never_used_again.md), [firewalled machine pauses the job](firewalled_machine_pauses_the_job.md), [hung archive holds a resume for ever](hung_archive_holds_a_resume_for_ever.md), [hung archive stops the job for good](hung_archive_stops_the_job_for_good.md), [hung disk under an output is never noticed](hung_disk_under_an_output_is_never_noticed.md), [later input missing on one machine ends the job](later_input_missing_on_one_machine_ends_the_job.md), [machine that drops incoming packets is never named](machine_that_drops_incoming_packets_is_never_named.md), [node dies of its last message](node_dies_of_its_last_message.md), [one bad disk prevents every resume](one_bad_disk_prevents_every_resume.md), [one machine that kills workers ends the job](one_machine_that_kills_workers_ends_the_job.md), [one machine without the input pauses the job](one_machine_without_the_input_pauses_the_job.md), [read only disk is called a mistake](read_only_disk_is_called_a_mistake.md), [recoveries put off the archive](recoveries_put_off_the_archive.md), [returning machines cost a retry](returning_machines_cost_a_retry.md), [sbatch overrides job and archive](sbatch_overrides_job_and_archive.md), [sbatch repeats consent](sbatch_repeats_consent.md), [sbatch requeues an unsaved job for ever](sbatch_requeues_an_unsaved_job_for_ever.md), [second warning ends sbatch in mid save](second_warning_ends_sbatch_in_mid_save.md), [small spare ends the job as a mistake](small_spare_ends_the_job_as_a_mistake.md), [status hangs nodes whose directory hangs](status_hangs_nodes_whose_directory_hangs.md) |
| A loop was not counted | `compiler/lower/statements` | [loop of reads and writes is never saved](loop_of_reads_and_writes_is_never_saved.md), [recurrence in one pass is never saved](recurrence_in_one_pass_is_never_saved.md), [trip left by return is no iteration](trip_left_by_return_is_no_iteration.md), [finished members are run again](finished_members_are_run_again.md), [each loses more than fifty trips](each_loses_more_than_fifty_trips.md) **(open)** |
| Two features were never tried together | `base/files/lists`, `runtime/executor`, `tools/cli/export_command` | [change after a last each is not made](change_after_a_last_each_is_not_made.md), [export replaces a result](export_replaces_a_result.md), [lists change under a loop](lists_change_under_a_loop.md) |

## Files and callers
**Why the old tests missed them.** The tests read back what Tessel or NumPy had just written, in a new directory. They had no older file to ruin, no second
writer, and none of the formats' rarer features.

| Cause | The rule's home | Bugs |
|---|---|---|
| A file was replaced carelessly | `base/files/temporary` | [acl in a container blocks the write](acl_in_a_container_blocks_the_write.md), [added dataset stops a job that reads](added_dataset_stops_a_job_that_reads.md), [base is fetched while h5py writes](base_is_fetched_while_h5py_writes.md), [full disk keeps a draft](full_disk_keeps_a_draft.md), [full disk under hdf5 ends the job](full_disk_under_hdf5_ends_the_job.md), [h5py addition is lost at the rename](h5py_addition_is_lost_at_the_rename.md), [hdf5 through a link differs after a recovery](hdf5_through_a_link_differs_after_a_recovery.md), [hdf5 writer without locks loses its work](hdf5_writer_without_locks_loses_its_work.md), [job removes a living jobs draft of a piece](job_removes_a_living_jobs_draft_of_a_piece.md), [lent input is replaced in mid-job](lent_input_is_replaced_in_mid_job.md), [output ignores old files mode](output_ignores_old_files_mode.md), [output named partial loses its pieces](output_named_partial_loses_its_pieces.md), [output replaces symbolic link](output_replaces_symbolic_link.md), [piece is rewritten just before its removal](piece_is_rewritten_just_before_its_removal.md), [protected output is refused at the end](protected_output_is_refused_at_the_end.md), [removed output folder ends the job](removed_output_folder_ends_the_job.md), [renamed output loses its pieces](renamed_output_loses_its_pieces.md), [report ignores the file it replaces](report_ignores_the_file_it_replaces.md), [run removes a living runs draft](run_removes_a_living_runs_draft.md), [run removes the pieces of the next](run_removes_the_pieces_of_the_next.md), [runs lose each others datasets](runs_lose_each_others_datasets.md), [saving job drops newer datasets](saving_job_drops_newer_datasets.md), [sign is left by a power cut](sign_is_left_by_a_power_cut.md), [stranger keeps the turn in a sticky folder](stranger_keeps_the_turn_in_a_sticky_folder.md), [unsynced output destroys the old file](unsynced_output_destroys_the_old_file.md) |
| A write changed more, or less, than its dataset | `base/files/hdf5_write` | [copy without its folder of pieces is nan](copy_without_its_folder_of_pieces_is_nan.md), [dataset copied out of its pieces file is nan](dataset_copied_out_of_its_pieces_file_is_nan.md), [dataset takes the compilers name](dataset_takes_the_compilers_name.md), [h5py reads fill for a piece it cannot open](h5py_reads_fill_for_a_piece_it_cannot_open.md), [hdf5 output is dated](hdf5_output_is_dated.md), [hdf5 user block destroys file](hdf5_user_block_destroys_file.md), [hdf5 write through linked group](hdf5_write_through_linked_group.md), [linked dataset loses its attributes](linked_dataset_loses_its_attributes.md), [many pieces read as fill values](many_pieces_read_as_fill_values.md), [nested record ruins a netcdf file](nested_record_ruins_a_netcdf_file.md), [netcdf missing integers become data](netcdf_missing_integers_become_data.md), [netcdf output is scaled twice](netcdf_output_is_scaled_twice.md), [netcdf scalar gets a dimension](netcdf_scalar_gets_a_dimension.md), [netcdf variable named as a dimension](netcdf_variable_named_as_a_dimension.md), [pieces of a kept dataset are removed](pieces_of_a_kept_dataset_are_removed.md), [recovery drops appended netcdf records](recovery_drops_appended_netcdf_records.md), [recovery refuses a grown netcdf variable](recovery_refuses_a_grown_netcdf_variable.md), [repeated writes move values in a shared file](repeated_writes_move_values_in_a_shared_file.md), [replaced variable ruins netcdf file](replaced_variable_ruins_netcdf_file.md), [values share one dataset](values_share_one_dataset.md) |
| A reader guessed, cropped or filled in | `base/files` | [appended npz member is ignored](appended_npz_member_is_ignored.md), [extern library with hdf5 zeroes a read](extern_library_with_hdf5_zeroes_a_read.md), [fortran markers are read as data](fortran_markers_are_read_as_data.md), [hdf5 array type and lzf are not read](hdf5_array_type_and_lzf_are_not_read.md), [hdf5 clips numbers of unusual types](hdf5_clips_numbers_of_unusual_types.md), [hdf5 source on a failing disk read as fill](hdf5_source_on_a_failing_disk_read_as_fill.md), [hdf5 source that gained rows is refused](hdf5_source_that_gained_rows_is_refused.md), [input bound to an own file is refused](input_bound_to_an_own_file_is_refused.md), [interpreter reads input for own file](interpreter_reads_input_for_own_file.md), [long fortran record misread](long_fortran_record_misread.md), [missing hdf5 parts read as fill](missing_hdf5_parts_read_as_fill.md), [netcdf coordinate with two unlimited dimensions](netcdf_coordinate_with_two_unlimited_dimensions.md), [netcdf does not see a complex output](netcdf_does_not_see_a_complex_output.md), [netcdf fill value rounds large integers](netcdf_fill_value_rounds_large_integers.md), [netcdf masks differ from library](netcdf_masks_differ_from_library.md), [netcdf short record variable](netcdf_short_record_variable.md), [netcdf small array of integers is unpacked](netcdf_small_array_of_integers_is_unpacked.md), [npy fields with titles lose their names](npy_fields_with_titles_lose_their_names.md), [raw fortran order skips small arrays](raw_fortran_order_skips_small_arrays.md), [record field is cropped](record_field_is_cropped.md), [repeated integers of a file wrap](repeated_integers_of_a_file_wrap.md), [segy irregular survey read as cube](segy_irregular_survey_read_as_cube.md), [segy layout fields ignored](segy_layout_fields_ignored.md), [segy refused for two regions](segy_refused_for_two_regions.md), [segy single line mixes its gathers](segy_single_line_mixes_its_gathers.md), [segy writes large samples as infinity](segy_writes_large_samples_as_infinity.md), [unfit format is refused after the work](unfit_format_is_refused_after_the_work.md) |
| A caller got other than this call's results | `python/tessel`, `tools/resident` | [c caller gets a record as another](c_caller_gets_a_record_as_another.md), [c caller gets changed numbers](c_caller_gets_changed_numbers.md), [c gets another calls result](c_gets_another_calls_result.md), [c records are read without their padding](c_records_are_read_without_their_padding.md), [callers output goes into the jobs socket](callers_output_goes_into_the_jobs_socket.md), [copy of a job uses freed memory](copy_of_a_job_uses_freed_memory.md), [ctrl c in python leaves the job running](ctrl_c_in_python_leaves_the_job_running.md), [ctrl c leaves half a replace](ctrl_c_leaves_half_a_replace.md), [fortran associate passes other elements](fortran_associate_passes_other_elements.md), [fortran assumed size array is put as empty](fortran_assumed_size_array_is_put_as_empty.md), [fortran empty array is refused](fortran_empty_array_is_refused.md), [fortran empty expression is refused](fortran_empty_expression_is_refused.md), [generic region after a grid is refused](generic_region_after_a_grid_is_refused.md), [magic misses parameters](magic_misses_parameters.md), [misfit argument ends resident job](misfit_argument_ends_resident_job.md), [operator changes its vector](operator_changes_its_vector.md), [output named like an inout is dropped](output_named_like_an_inout_is_dropped.md), [python deletes what it cannot load](python_deletes_what_it_cannot_load.md), [python discards written files](python_discards_written_files.md), [python does not sync a jobs inputs](python_does_not_sync_a_jobs_inputs.md), [python fails on a nested record](python_fails_on_a_nested_record.md), [python inout checked too late](python_inout_checked_too_late.md), [python inout small array is not changed](python_inout_small_array_is_not_changed.md), [python inout twice loses an update](python_inout_twice_loses_an_update.md), [python job hides changed inputs](python_job_hides_changed_inputs.md), [python keeps two files under one name](python_keeps_two_files_under_one_name.md), [python lists lose names masks and digits](python_lists_lose_names_masks_and_digits.md), [python misses failure without sigchld](python_misses_failure_without_sigchld.md), [python overwrites input file](python_overwrites_input_file.md), [python reads another file past a link](python_reads_another_file_past_a_link.md), [python record parameter by position](python_record_parameter_by_position.md), [python record with lambda cannot come back](python_record_with_lambda_cannot_come_back.md), [python refuses named tuples as rows](python_refuses_named_tuples_as_rows.md), [python returns stale outputs](python_returns_stale_outputs.md), [python unmasks a list of rows](python_unmasks_a_list_of_rows.md), [python writes through links in the jobs directory](python_writes_through_links_in_the_jobs_directory.md), [refused replace changes an input](refused_replace_changes_an_input.md), [resident array default is a copy](resident_array_default_is_a_copy.md), [resident call gives some of many defaults](resident_call_gives_some_of_many_defaults.md), [resident converted default loses its marks](resident_converted_default_loses_its_marks.md), [resident default changed by a later one](resident_default_changed_by_a_later_one.md), [resident default hidden by parameter](resident_default_hidden_by_parameter.md), [resident default is converted late](resident_default_is_converted_late.md), [resident default is spelt twice](resident_default_is_spelt_twice.md), [resident default sees a later parameter](resident_default_sees_a_later_parameter.md), [resident ignores given input](resident_ignores_given_input.md), [resident index hides a default](resident_index_hides_a_default.md), [resident job refuses imported inputs](resident_job_refuses_imported_inputs.md) |
| An `extern` library was not the one meant, or changed something else | `base/running_externs.h` | [cached plan calls another directorys library](cached_plan_calls_another_directorys_library.md), [changed library past a link is not noticed](changed_library_past_a_link_is_not_noticed.md), [extern fn is taken from the system](extern_fn_is_taken_from_the_system.md), [extern function leaves its mode behind](extern_function_leaves_its_mode_behind.md), [extern library gets the systems namesake](extern_library_gets_the_systems_namesake.md), [fast math library flushes subnormals](fast_math_library_flushes_subnormals.md), [interpreter exits with extern](interpreter_exits_with_extern.md), [relative library is found in each nodes directory](relative_library_is_found_in_each_nodes_directory.md) |

## Other users, and the wire
**Why the old tests missed them.** Every test ran as one user, in a private directory, on a network that damaged nothing.

| Cause | The rule's home | Bugs |
|---|---|---|
| A path was believed, whoever had made it | `base/own_folder.h` | [chmod of the project ends a job at its next recovery](chmod_of_the_project_ends_a_job_at_its_next_recovery.md), [events are appended through a strangers link](events_are_appended_through_a_strangers_link.md), [failed build leaves a public report](failed_build_leaves_a_public_report.md), [forged archive changes the answer](forged_archive_changes_the_answer.md), [input is a strangers link to a private file](input_is_a_strangers_link_to_a_private_file.md), [job directory of another user is trusted](job_directory_of_another_user_is_trusted.md), [kept files evade the test of links](kept_files_evade_the_test_of_links.md), [output copy left readable on machines](output_copy_left_readable_on_machines.md), [own file that a colleague can write is believed](own_file_that_a_colleague_can_write_is_believed.md), [pieces folder of another user removes files](pieces_folder_of_another_user_removes_files.md), [pieces on machines are more readable](pieces_on_machines_are_more_readable.md), [planted original replaces an input](planted_original_replaces_an_input.md), [python saves through a strangers link](python_saves_through_a_strangers_link.md), [store in shared scratch is trusted](store_in_shared_scratch_is_trusted.md), [stranger fills a free path on a machine](stranger_fills_a_free_path_on_a_machine.md), [stranger fills a path that a parameter names](stranger_fills_a_path_that_a_parameter_names.md), [stranger takes the name of a record](stranger_takes_the_name_of_a_record.md), [strangers link among the folders is followed](strangers_link_among_the_folders_is_followed.md) |
| Code or settings came from a guessed place | `comm/transport/ucx`, `python/tessel/command.py` | [c library runs a command from outside](c_library_runs_a_command_from_outside.md), [command loads libraries from its folder](command_loads_libraries_from_its_folder.md), [compiler is taken from a guessed place](compiler_is_taken_from_a_guessed_place.md), [empty search path entry runs code](empty_search_path_entry_runs_code.md), [python runs a command from outside its folder](python_runs_a_command_from_outside_its_folder.md), [ucx conf in working directory runs code](ucx_conf_in_working_directory_runs_code.md) |
| A data file was trusted | `base/files/hdf5_gate` | [added dataset makes a colleagues file trusted](added_dataset_makes_a_colleagues_file_trusted.md), [hdf5 author by acl reaches private files](hdf5_author_by_acl_reaches_private_files.md), [hdf5 author hides in his folder](hdf5_author_hides_in_his_folder.md), [hdf5 input reads memory through proc](hdf5_input_reads_memory_through_proc.md), [hdf5 input reads the owners private files](hdf5_input_reads_the_owners_private_files.md), [hdf5 link to a pipe hangs](hdf5_link_to_a_pipe_hangs.md), [hdf5 short chunk behind a plugin](hdf5_short_chunk_behind_a_plugin.md), [hdf5 short chunk leaks memory](hdf5_short_chunk_leaks_memory.md), [hdf5 short chunk of packed bits](hdf5_short_chunk_of_packed_bits.md), [strangers file reaches the hdf5 library](strangers_file_reaches_the_hdf5_library.md) |
| Damage or strangers got through | `comm/transport/frames`, `cluster/checkpoint/bulk` | [dock never proves itself](dock_never_proves_itself.md), [garbled header spoils a saved copy](garbled_header_spoils_a_saved_copy.md), [garbled message changes the answer](garbled_message_changes_the_answer.md), [idle connections kill a node](idle_connections_kill_a_node.md) |

## The language and its library
**Why the old tests missed them.** The interpreter and the compiler share the checker and the library, so comparing them showed nothing. The NumPy oracle wrote
every subscript out, and the solvers met only well-posed problems.

| Cause | The rule's home | Bugs |
|---|---|---|
| An array without subscripts took the wrong index | `front/check/implicit_index` | [block hides the second reading](block_hides_the_second_reading.md), [blocks let stands still in a functions short sum](blocks_let_stands_still_in_a_functions_short_sum.md), [blocks let stands still in a nested reduction](blocks_let_stands_still_in_a_nested_reduction.md), [inlined function matches the callers names](inlined_function_matches_the_callers_names.md), [keys in a reduction take its index](keys_in_a_reduction_take_its_index.md), [keys of a region as large](keys_of_a_region_as_large.md), [one reading under a part is refused](one_reading_under_a_part_is_refused.md), [order of factors changes a reductions region](order_of_factors_changes_a_reductions_region.md), [part of a region hides the second reading](part_of_a_region_hides_the_second_reading.md), [reduction over part of a row reads one element](reduction_over_part_of_a_row_reads_one_element.md), [scan beyond its statement reads past a small array](scan_beyond_its_statement_reads_past_a_small_array.md), [scan in a reduction along rows is refused](scan_in_a_reduction_along_rows_is_refused.md), [state field hides the elements index](state_field_hides_the_elements_index.md), [statements array is read at the reductions index](statements_array_is_read_at_the_reductions_index.md), [transposed array is not refused](transposed_array_is_not_refused.md), [transposed array passes under plain ranges](transposed_array_passes_under_plain_ranges.md), [two parts of one region are confused](two_parts_of_one_region_are_confused.md), [weights stand still in a sum along an index](weights_stand_still_in_a_sum_along_an_index.md), [window inside a reduction is around the wrong index](window_inside_a_reduction_is_around_the_wrong_index.md) |
| A call meant something else for each element, or narrowed | `front/check/binding`, `front/check/inlining` | [array default sees a later parameter](array_default_sees_a_later_parameter.md), [blocks var of a call is a whole array](blocks_var_of_a_call_is_a_whole_array.md), [branch with a call crashes the checker](branch_with_a_call_crashes_the_checker.md), [branch with a call escapes the test around it](branch_with_a_call_escapes_the_test_around_it.md), [chain of widening results is refused](chain_of_widening_results_is_refused.md), [default of a set parameter runs](default_of_a_set_parameter_runs.md), [default reads the global not the parameter](default_reads_the_global_not_the_parameter.md), [first return narrows the others](first_return_narrows_the_others.md), [function reads two values of one name](function_reads_two_values_of_one_name.md), [generic type follows the first array](generic_type_follows_the_first_array.md), [import through a link reads another file](import_through_a_link_reads_another_file.md), [inlined let is read after a later call](inlined_let_is_read_after_a_later_call.md), [int argument is narrowed to i32](int_argument_is_narrowed_to_i32.md), [let of a region stops a call for each element](let_of_a_region_stops_a_call_for_each_element.md), [lets that share a value are not inlined](lets_that_share_a_value_are_not_inlined.md), [library hides the users imported function](library_hides_the_users_imported_function.md), [long function of lets is refused](long_function_of_lets_is_refused.md), [named scale widens a generic function](named_scale_widens_a_generic_function.md), [outlined loop misses a store outside](outlined_loop_misses_a_store_outside.md), [passed zero of a sparse array stays special](passed_zero_of_a_sparse_array_stays_special.md), [power and shift of an i32 do not widen](power_and_shift_of_an_i32_do_not_widen.md), [result keeps a locals border and sparseness](result_keeps_a_locals_border_and_sparseness.md), [scatter rounds each term](scatter_rounds_each_term.md), [scatter to vectors uses the values type](scatter_to_vectors_uses_the_values_type.md), [shared first value is computed for each name](shared_first_value_is_computed_for_each_name.md), [unused argument is not evaluated](unused_argument_is_not_evaluated.md), [whole reduction inside a functions loop crashes](whole_reduction_inside_a_functions_loop_crashes.md), [copied formula prints again](copied_formula_prints_again.md) |
| A prefix was not obeyed, an array had two names, or a store was lost | `front/check/parallel`, `front/check/places` | [computed border is lost in a copy](computed_border_is_lost_in_a_copy.md), [declaration crops a larger array](declaration_crops_a_larger_array.md), [inout changes the variable in an expression](inout_changes_the_variable_in_an_expression.md), [inout default changes a plain argument](inout_default_changes_a_plain_argument.md), [inout element with two names loses a store](inout_element_with_two_names_loses_a_store.md), [inouts that meet at run time lose a store](inouts_that_meet_at_run_time_lose_a_store.md), [loop of lookups retests its mask](loop_of_lookups_retests_its_mask.md), [mask of a block is not fixed](mask_of_a_block_is_not_fixed.md), [masked block value cannot be stored to](masked_block_value_cannot_be_stored_to.md), [prefix is ignored by write and read](prefix_is_ignored_by_write_and_read.md), [prefix mask is ignored by break and return](prefix_mask_is_ignored_by_break_and_return.md), [print under a masked prefix is refused](print_under_a_masked_prefix_is_refused.md), [shifted block value reads a zero](shifted_block_value_reads_a_zero.md), [shifted value of indices is refused](shifted_value_of_indices_is_refused.md), [store to a reshaped field is lost](store_to_a_reshaped_field_is_lost.md), [tuple store reads a subscript after writing it](tuple_store_reads_a_subscript_after_writing_it.md), [unchanged gives an array two names](unchanged_gives_an_array_two_names.md), [unchanged is its argument within an expression](unchanged_is_its_argument_within_an_expression.md), [while under an empty mask never ends](while_under_an_empty_mask_never_ends.md) |
| A solver or a reduction of the library did not tell the truth | `stdlib/` | [bicgstab and cg claim false convergence](bicgstab_and_cg_claim_false_convergence.md), [bicgstab stands still at a small limit](bicgstab_stands_still_at_a_small_limit.md), [bin of is wrong for subnormal widths](bin_of_is_wrong_for_subnormal_widths.md), [complex scatter spoils an untouched infinity](complex_scatter_spoils_an_untouched_infinity.md), [damping sweep example diverges](damping_sweep_example_diverges.md), [eikonal example waits for unreachable cells](eikonal_example_waits_for_unreachable_cells.md), [examples divide zero by zero](examples_divide_zero_by_zero.md), [gmres leaves x worse than its guess](gmres_leaves_x_worse_than_its_guess.md), [laws check makes up impossible values](laws_check_makes_up_impossible_values.md), [laws check overflows the stack](laws_check_overflows_the_stack.md), [laws pass a commutative that needs order](laws_pass_a_commutative_that_needs_order.md), [laws pass a reduction that fails on empty tiles](laws_pass_a_reduction_that_fails_on_empty_tiles.md), [lbfgs converges beside a large constant](lbfgs_converges_beside_a_large_constant.md), [lbfgs converges while x still moves](lbfgs_converges_while_x_still_moves.md), [lbfgs stops far from the minimum](lbfgs_stops_far_from_the_minimum.md), [lerp of i32 wraps](lerp_of_i32_wraps.md), [lsqr runs past the answer and destroys it](lsqr_runs_past_the_answer_and_destroys_it.md), [max abs misses the most negative i32](max_abs_misses_the_most_negative_i32.md), [mean of moments is nan at an infinity](mean_of_moments_is_nan_at_an_infinity.md), [random int is biased](random_int_is_biased.md), [report draws tiny values as zeros](report_draws_tiny_values_as_zeros.md), [sparse inversion example diverges](sparse_inversion_example_diverges.md), [tomography example diverges without damping](tomography_example_diverges_without_damping.md), [variance is lost after a first spike](variance_is_lost_after_a_first_spike.md), [zero right hand side is not solved](zero_right_hand_side_is_not_solved.md) |
| An odd program crashed, hung or was misread | `front` | [endless member hides an error](endless_member_hides_an_error.md), [comment is taken for a division](comment_is_taken_for_a_division.md), [count with a leading zero is octal](count_with_a_leading_zero_is_octal.md), [deep nesting never compiles](deep_nesting_never_compiles.md), [deep parameter file crashes](deep_parameter_file_crashes.md), [deep recursion overflows the stack](deep_recursion_overflows_the_stack.md), [floor division by names from elsewhere](floor_division_by_names_from_elsewhere.md), [floor division in a longer line is dropped](floor_division_in_a_longer_line_is_dropped.md), [grown empty region has two sizes](grown_empty_region_has_two_sizes.md), [grown slice is refused](grown_slice_is_refused.md), [interpreter misses three errors](interpreter_misses_three_errors.md), [pythons floor division is silently dropped](pythons_floor_division_is_silently_dropped.md), [recursive function with int crashes the compiler](recursive_function_with_int_crashes_the_compiler.md), [size of a vast region wraps](size_of_a_vast_region_wraps.md), [slice of a reshape in a function crashes](slice_of_a_reshape_in_a_function_crashes.md) |

## The compiler and sparse storage
**Why the old tests missed them.** The random programs were too small to take the paths of large ones, and drew no FFTs, mixed precisions or guarded loops. See
[low thresholds](../random-tests-with-low-thresholds.md).

| Cause | The rule's home | Bugs |
|---|---|---|
| Code ran outside its guard | `Effects::needs_guard` in `compiler/ir/effects.h` | [assert in finalize ignores the mask](assert_in_finalize_ignores_the_mask.md), [asserting reduction visits every zero](asserting_reduction_visits_every_zero.md), [bound of a reduction leaves its guard](bound_of_a_reduction_leaves_its_guard.md), [finished lanes make one trip too many](finished_lanes_make_one_trip_too_many.md), [guarded call is made without its guard](guarded_call_is_made_without_its_guard.md), [harmless value after an error hangs](harmless_value_after_an_error_hangs.md), [hoisted reduction fails or never ends](hoisted_reduction_fails_or_never_ends.md), [identity runs outside its if](identity_runs_outside_its_if.md), [inner reduction runs outside its if](inner_reduction_runs_outside_its_if.md), [inner reduction strays outside its guard](inner_reduction_strays_outside_its_guard.md), [inner sum at nonzeros ignores its if](inner_sum_at_nonzeros_ignores_its_if.md), [masked reduction that can fail visits zeros](masked_reduction_that_can_fail_visits_zeros.md), [reduction under a mask ignores its if](reduction_under_a_mask_ignores_its_if.md), [reductions test leaves its mask](reductions_test_leaves_its_mask.md), [rotated loop reads a wild subscript](rotated_loop_reads_a_wild_subscript.md), [sparse rows are reduced under a false mask](sparse_rows_are_reduced_under_a_false_mask.md), [sparse sum runs under a false if](sparse_sum_runs_under_a_false_if.md), [statement runs before the assert that guards it](statement_runs_before_the_assert_that_guards_it.md), [sweep overtakes an assert in a function](sweep_overtakes_an_assert_in_a_function.md), [test runs a vast reduction unasked](test_runs_a_vast_reduction_unasked.md), [test takes zeros one by one unasked](test_takes_zeros_one_by_one_unasked.md), [test visits an array that cannot be listed](test_visits_an_array_that_cannot_be_listed.md) |
| A read was checked late, or not at all | `compiler/lower/elements` | [branch not taken reads past a small array](branch_not_taken_reads_past_a_small_array.md), [condition that fails at a zero goes unreported](condition_that_fails_at_a_zero_goes_unreported.md), [empty bordered array is a false error](empty_bordered_array_is_a_false_error.md), [empty statement reads outside an array](empty_statement_reads_outside_an_array.md), [error waits for a vast sweep](error_waits_for_a_vast_sweep.md), [fetched call overtakes an error](fetched_call_overtakes_an_error.md), [mask of rows is read in an empty region](mask_of_rows_is_read_in_an_empty_region.md), [masked out row reads outside an array](masked_out_row_reads_outside_an_array.md), [read outside an array goes unchecked](read_outside_an_array_goes_unchecked.md), [reduction in a condition strays unreported](reduction_in_a_condition_strays_unreported.md), [search for strays takes a second on every trip](search_for_strays_takes_a_second_on_every_trip.md), [shared read in a private loop has no border](shared_read_in_a_private_loop_has_no_border.md), [statement without indices may report an error](statement_without_indices_may_report_an_error.md), [stray key at a zero of a vast array](stray_key_at_a_zero_of_a_vast_array.md), [stray key or store at a zero goes unreported](stray_key_or_store_at_a_zero_goes_unreported.md), [stray read is checked after it is made](stray_read_is_checked_after_it_is_made.md), [whole factor strays unreported](whole_factor_strays_unreported.md), [job is saved after its error](job_is_saved_after_its_error.md) |
| Storage or fusion changed an answer | `compiler/lower`, `data/sparse/updates` | [count by sparse key drops the zeros](count_by_sparse_key_drops_the_zeros.md), [f32 product of sparse matrices adds in f32](f32_product_of_sparse_matrices_adds_in_f32.md), [f32 sum over a chain rounds midway](f32_sum_over_a_chain_rounds_midway.md), [f32 window sum adds in f32](f32_window_sum_adds_in_f32.md), [fading product stops the job](fading_product_stops_the_job.md), [fft of a sparse array loses its zero signs](fft_of_a_sparse_array_loses_its_zero_signs.md), [fusion changes the bits of row sums](fusion_changes_the_bits_of_row_sums.md), [gcc broadcasts a constant that ends in zeros](gcc_broadcasts_a_constant_that_ends_in_zeros.md), [keyed sum of a vast array never ends](keyed_sum_of_a_vast_array_never_ends.md), [masked store wipes an fft or a calls result](masked_store_wipes_an_fft_or_a_calls_result.md), [narrowed sparse entry gives nan in a product](narrowed_sparse_entry_gives_nan_in_a_product.md), [own build for avx meets the broadcast bug](own_build_for_avx_meets_the_broadcast_bug.md), [own sum into sparse result is garbage](own_sum_into_sparse_result_is_garbage.md), [reduction without inputs crashes the compiler](reduction_without_inputs_crashes_the_compiler.md), [regrouped product underflows unseen](regrouped_product_underflows_unseen.md), [repeated f32 entries add in f32](repeated_f32_entries_add_in_f32.md), [save changes how sparse sums round](save_changes_how_sparse_sums_round.md), [scaled product stops at a plain zero](scaled_product_stops_at_a_plain_zero.md), [spread result of nothing is zeros](spread_result_of_nothing_is_zeros.md), [storage changes what plus equals gives](storage_changes_what_plus_equals_gives.md), [vector from entries loses a zeros sign](vector_from_entries_loses_a_zeros_sign.md), [renumbered mesh shows its new numbers](renumbered_mesh_shows_its_new_numbers.md) |
| Indices wrapped, or the compiler took without bound | `base/kernel`, `compiler` | [cached build lacks a regions check](cached_build_lacks_a_regions_check.md), [check with moving bounds crashes the compiler](check_with_moving_bounds_crashes_the_compiler.md), [clamp goes to the wrong end](clamp_goes_to_the_wrong_end.md), [flattened kernel exhausts memory](flattened_kernel_exhausts_memory.md), [grow without limit is empty](grow_without_limit_is_empty.md), [index beyond 2 to 62 is falsely outside](index_beyond_2_to_62_is_falsely_outside.md), [inlining exhausts memory](inlining_exhausts_memory.md), [keyed reduction of sixteen complex numbers crashes](keyed_reduction_of_sixteen_complex_numbers_crashes.md), [masked store at a stride exhausts memory](masked_store_at_a_stride_exhausts_memory.md), [range without limits is empty](range_without_limits_is_empty.md), [recursion on equal regions crashes](recursion_on_equal_regions_crashes.md), [reduction in a products subscript crashes](reduction_in_a_products_subscript_crashes.md), [region moved without limit wraps](region_moved_without_limit_wraps.md), [shrunk range wraps at the least int](shrunk_range_wraps_at_the_least_int.md), [shrunk strided range wraps](shrunk_strided_range_wraps.md), [slice at the greatest int is empty](slice_at_the_greatest_int_is_empty.md) |

## The three failures at scale
**Why the old tests missed them.** The tests counted rounds and bytes only for the spellings that the compiler had been written for.

| Cause | The rule's home | Bugs |
|---|---|---|
| Neighbouring reductions took a round each | `compiler/passes` | [convergence test with and is not fused](convergence_test_with_and_is_not_fused.md), [explain names a reduction twice](explain_names_a_reduction_twice.md), [keyed reductions over nonzeros take a round each](keyed_reductions_over_nonzeros_take_a_round_each.md), [large states take a round each](large_states_take_a_round_each.md), [listed reductions in a test take a round each](listed_reductions_in_a_test_take_a_round_each.md), [reductions with loops wait for each others checks](reductions_with_loops_wait_for_each_others_checks.md), [some neighbouring reductions take a round each](some_neighbouring_reductions_take_a_round_each.md) **(open)**, [sparse reductions never share a round](sparse_reductions_never_share_a_round.md), [sparse rows take an exchange each](sparse_rows_take_an_exchange_each.md) |
| Partial results landed on one process | `data/sparse/updates`, `data/reductions` | [histogram of two keys lands on one process](histogram_of_two_keys_lands_on_one_process.md), [histograms of sparse columns land on one root](histograms_of_sparse_columns_land_on_one_root.md), [hot key sends all elements to one process](hot_key_sends_all_elements_to_one_process.md) |
| Nonzeros were not shared out, or too much was sent | `data/sparse/placing` | [changing chains cost many copies](changing_chains_cost_many_copies.md), [gather from sparse asks once for each reader](gather_from_sparse_asks_once_for_each_reader.md), [loops that need little take whole copies](loops_that_need_little_take_whole_copies.md), [one tile holds all the nonzeros](one_tile_holds_all_the_nonzeros.md), [row loop ships the whole vector](row_loop_ships_the_whole_vector.md), [row loop that calls c ships the whole vector](row_loop_that_calls_c_ships_the_whole_vector.md), [some loops still ship whole arrays](some_loops_still_ship_whole_arrays.md) **(open)**, [stored results outgrow the copy](stored_results_outgrow_the_copy.md) |
| Sparse data was stored densely | `compiler/lower/storage` | [band between arrays visits every index](band_between_arrays_visits_every_index.md), [band by formula visits every index](band_by_formula_visits_every_index.md), [band within a float visits every index](band_within_a_float_visits_every_index.md), [bound of two indices is stored whole](bound_of_two_indices_is_stored_whole.md), [bounds of a diagonal read take for ever](bounds_of_a_diagonal_read_take_for_ever.md), [column of a sparse matrix takes a whole pass](column_of_a_sparse_matrix_takes_a_whole_pass.md), [complex scaling by key makes an array dense](complex_scaling_by_key_makes_an_array_dense.md), [formula on a part makes a vast array dense](formula_on_a_part_makes_a_vast_array_dense.md), [formula that reads its target is refused](formula_that_reads_its_target_is_refused.md), [gathered bound visits every index](gathered_bound_visits_every_index.md), [masked product of three visits every index](masked_product_of_three_visits_every_index.md), [product with a vast sparse vector is refused](product_with_a_vast_sparse_vector_is_refused.md), [row that entries share is refused](row_that_entries_share_is_refused.md), [rows of a large matrix are slow to read](rows_of_a_large_matrix_are_slow_to_read.md), [scattered field declared dense is refused](scattered_field_declared_dense_is_refused.md), [small store makes a declared sparse array dense](small_store_makes_a_declared_sparse_array_dense.md), [some sparse statements visit every index](some_sparse_statements_visit_every_index.md) **(open)**, [sparse data declared dense is refused](sparse_data_declared_dense_is_refused.md), [sparse matrix stored to a layer is refused](sparse_matrix_stored_to_a_layer_is_refused.md), [sparse plus a diagonal or band is refused](sparse_plus_a_diagonal_or_band_is_refused.md), [sparse times exp of a distance is refused](sparse_times_exp_of_a_distance_is_refused.md), [sum in a band between arrays is refused](sum_in_a_band_between_arrays_is_refused.md), [sum that seems to stray visits every index](sum_that_seems_to_stray_visits_every_index.md), [sum under a mask makes a vast array](sum_under_a_mask_makes_a_vast_array.md), [vast update that skips nothing is no longer refused](vast_update_that_skips_nothing_is_no_longer_refused.md), [vast vector from entries refused at plus equals](vast_vector_from_entries_refused_at_plus_equals.md) |

## The tests themselves
**Why the old tests missed them.** They failed only under load.

| Cause | The rule's home | Bugs |
|---|---|---|
| A test raced, or was not built | `tests/` | [copy of addresses races with a draft](copy_of_addresses_races_with_a_draft.md), [fuzzers did not compile](fuzzers_did_not_compile.md), [open files races with a close](open_files_races_with_a_close.md), [verbose tests fail outside the main thread](verbose_tests_fail_outside_the_main_thread.md) |

## Found while new features were tried
[A list changes under its loop](lists_change_under_a_loop.md); [a scan was lost in one version](scan_lost_in_one_version.md); [a halo leaves before a masked store](halo_leaves_before_a_masked_store.md).
[A recovery grows with the inputs read](recovery_grows_with_the_inputs_read.md) **(open)**. [An unkept build is told only in logs](unkept_build_is_told_only_in_logs.md).
