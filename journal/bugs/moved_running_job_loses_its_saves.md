# A running job that was moved to another file system lost its saves

**Showed.** After `mv runs/job /other/disk/`, the job ended, as it should, but its nodes also cleared the default scratch. The moved directory could then only start again.

**Cause.** Such a `mv` copies and removes. A node took the removal for the user's word that the job was given up.

| Option | Verdict |
|---|---|
| Never clear scratch on a removal | Safe, but every abandoned job then needs `tessel clean` on each machine |
| See by a file's access time whether it was copied | Not built. `noatime` and a reflink leave no trace |
| **Have inotify report any opening of a file that Tessel never opens** | Chosen. `cp`, `mv` and `tar` open it, and `rm` does not. It has one byte, since `tar` opens no empty file |

**Fix.** `cluster/node/move_watch`. A node clears its store only if `nodes/unopened` was removed without having been opened.

**Cost.** The store stays, for `tessel clean`, if a backup or a `grep -r` has read the directory during the run. It also stays if the directory is on a file server, since inotify sees only its own machine.

**Test.** `test_one_that_is_moved_to_another_file_system_resumes_there` in `tests/launch/test_unattended.py`.
