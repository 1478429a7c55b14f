# The security fixes, tried again by somebody who wrote none of them

Tessel ran as one unprivileged user, and another made the traps. The fifteen first cases all gave the right result. These are other cases of the same causes.

| Bug | Also tried | Result |
|---|---|---|
| [`ucx.conf`](bugs/ucx_conf_in_working_directory_runs_code.md); [search paths](bugs/empty_search_path_entry_runs_code.md), [the command's folder](bugs/command_loads_libraries_from_its_folder.md) | Every path that `run` (with a fresh build), `status`, `report`, `verify`, `explain`, `check` and their children use, under `strace` | Nothing in the working directory is opened |
| The command of [the C library](bugs/c_library_runs_a_command_from_outside.md) and of [Python](bugs/python_runs_a_command_from_outside_its_folder.md) | Read, with the launcher and the script that `ssh` runs | Nothing found |
| [The job's directory](bugs/job_directory_of_another_user_is_trusted.md), [links among folders](bugs/strangers_link_among_the_folders_is_followed.md) | His link as the directory and above it, for each command; in a sticky one, his link at each of its 19 names; umask 0 | Refused, or private. But [Python wrote first](bugs/python_saves_through_a_strangers_link.md): **fixed** |
| [Scratch](bugs/store_in_shared_scratch_is_trusted.md), [the archive](bugs/forged_archive_changes_the_answer.md) | His link as either | Not followed |
| [Pieces](bugs/pieces_folder_of_another_user_removes_files.md) | His link at each level, to a folder with a file that is named as a piece is | Refused; nothing is removed |
| [A planted original](bugs/planted_original_replaces_an_input.md) | Links, pipes and a forged record at the names of the record, the sign, a fence and a draft | Never believed. The job ends with an error, as it would if he took the output's own name |
| [An output's mode](bugs/output_ignores_old_files_mode.md), [copies](bugs/output_copy_left_readable_on_machines.md) | Five formats under umask 0, with checkpoints; a failure of each system call in turn; a colleague's file with an ACL | Private, and nothing is left by a run that succeeds. But [he lost his rights](bugs/added_dataset_makes_a_colleagues_file_trusted.md): **fixed** |
| [HDF5 reads private files](bugs/hdf5_input_reads_the_owners_private_files.md), [authors by ACL](bugs/hdf5_author_by_acl_reaches_private_files.md) | `/proc/PID/fd`; a file that he moved; a file that the user has added to | [All](bugs/hdf5_input_reads_memory_through_proc.md) [three](bugs/hdf5_author_hides_in_his_folder.md) [worked](bugs/added_dataset_makes_a_colleagues_file_trusted.md): **fixed** |
| [Short chunks](bugs/hdf5_short_chunk_leaks_memory.md) | Read, filter by filter; sound files with filters combined | Nothing found |
| [A pipe](bugs/hdf5_link_to_a_pipe_hangs.md) | A pipe and a device as the input, in five formats | Refused. A SEG-Y cube was opened twice by its path, between which a pipe could have come; now it is opened once |
| [Damage](bugs/garbled_message_changes_the_answer.md) | 60 jobs, each with a flipped bit at a random place in what its processes received by TCP, often in a header | 60 right answers |
| [Idle connections](bugs/idle_connections_kill_a_node.md) | 500 to each of a job's eight ports, with parts of a greeting, under `ulimit -n 256` | The job went on saving, and no worker failed |

Of the [Security section](../docs/security.md), two sentences were untrue and now hold: that an HDF5 input leads only to what its author could read, and that a job's directory
is not reached through another user's link. Not tried again: RDMA, and [free paths on a machine](bugs/stranger_fills_a_free_path_on_a_machine.md) beyond their test.
The process that parses HDF5 keeps the user's rights, so a flaw in that library itself is not contained.

## Failing calls while a file is replaced
Each call on the output's directory failed in turn with ENOSPC, and each read and write was cut short, in seven formats, interpreted and compiled. The file was always the
old one or the new, whole and with its mode, and the new one whenever the status was 0. A compiled run that failed [could leave an HDF5 draft](bugs/full_disk_keeps_a_draft.md).
