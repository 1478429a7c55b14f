# Names on NFS

## The problem
[The first audit](file-servers.md) took care of a file's bytes, and of absent names in the stage. It missed that a client also believes a name that it has found, for up to a minute, and that opening the file does not test the name.
Five bugs followed with the default mount options. Two lost data.

## The options
| | |
|---|---|
| Ask for `lookupcache=none` | Users do not choose their mounts |
| Open each folder on the path | It is what nfs(5) describes, but needs the right to read each one |
| **`statx` with `AT_STATX_FORCE_SYNC` on each step** | Chosen, and the only one built. One request for each step, and none on a local disk |

`look_afresh` is called by the few routines that all others go through: `open_input`, `stamp_of`, `target_of`, `fresh_status`, `files_named` and the listing of a folder. Calling it once for each statement would cost several times less, but each new caller could forget it. The cost was not measured.

## Locks, renames and late errors
| What | The danger | Now |
|---|---|---|
| A folder's date | It may be too coarse to show a second change | A publisher also forces a lookup, by trying to make the name. That rests on how Linux's client works, as remembered; no test reaches it |
| The lock of a turn | Under `nolock` every waiter gets it | The mount's options are read. Without common locks the turn is its maker's (`O_EXCL`), and is taken as abandoned after a minute |
| An error in locking | A stale handle counted as "no locks here" | The name is tested first |
| `RENAME_NOREPLACE` | NFS has none | A link |
| A full server | It refuses a write later, and tells only descriptors that were open | Copies and finished tables are synced through the descriptor that wrote them, and `copy_range` reports such an error. No test reaches these |
| Access control lists | NFS 4 has its own | They are copied. `audience` still judges other users there by the mode alone |

## The test
`tests/nfs/test_names_on_nfs.py`, on NFS 3 with `nolock` and on 4.2. Four machines add 40 datasets to one file; `TESSEL_ADDITIONS=125` makes that 500. NFS 3 with `lockd` was not run.

The additions alone were run at full size, in that guest, with 125 from each machine:

| | NFS 3, `nolock` | NFS 4.2 |
|---|---|---|
| 16550526 | All 500, and four times status 0, in 32 minutes | The same, in 38 minutes |
| 7a6b1d27 | The same, in 59 minutes on an overloaded host | The same, in 65 minutes |
| 0.2.0 | 127. Three runs ended with a stale handle, and at least 17 datasets that had been published were lost | 127. Likewise three runs ended with 75, and at least 1 was lost |

[The old versions](bugs/replaced_copies_stay_on_nfs.md) are kept for five minutes.
